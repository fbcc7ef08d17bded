<?php
// The oracle of PHP's tokenizer, for names.
const NOT_CODE = [
    T_COMMENT, T_DOC_COMMENT, T_INLINE_HTML, T_OPEN_TAG, T_CONSTANT_ENCAPSED_STRING, T_ENCAPSED_AND_WHITESPACE,
    T_START_HEREDOC, T_END_HEREDOC, T_LNUMBER, T_DNUMBER, T_NUM_STRING,
];

while ($line = fgets(STDIN)) {
    $names = [];
    foreach (PhpToken::tokenize(json_decode($line)->Text) as $token) {
        if ($token->is(NOT_CODE)) {
            continue;
        }
        // One token may be a name with its namespace, or a cast.
        preg_match_all('/\$?[a-zA-Z_\x80-\xff][\w\x80-\xff]*/', $token->text, $words);
        foreach ($words[0] as $word) {
            $names[] = ['Name' => $word, 'Line' => $token->line];
        }
    }
    echo json_encode(['Names' => $names]), "\n";
}

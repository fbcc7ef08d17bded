# GitHub's API misread lines of YAML, escapes and repeated qualifiers

**Found by** a model that tested access and the clients.

**How it showed.** `gh search code 'uses: actions/checkout'`, the phrase `"error: %s\n"` from any other client, and `repo:a/x repo:a/y alpha OR beta` each gave a complete answer that lacked their matches.

**Cause.** `gh` quotes all after an argument's first colon, which made a qualifier of the key. Every phrase was read as a string of Go's. Only the qualifiers that were lifted to the query's end were joined by `OR`.

**Fix.** Spur's own lexer finds the terms. A quoted value that begins with a space is text again. Go's escapes are read only from `gh search`, which is known by its headers. Qualifiers are joined within each alternative of each group. A model that tested this found three more: the second of two quoted regexes stayed quoted, `x AND in:file` left its `AND` behind, and `NOT lang:go` wasn't treated as `-lang:go`.

**Test.** `TestTranslations`, `TestOnlyGhWritesGosEscapes` and `TestGhSearchesCode`.

**Cost.** Behind a proxy that replaces `User-Agent`, a tab in an argument of `gh` is read as `\t`. `gh api` is taken for `gh search` if it sends the header for text matches, `page` and `per_page`, since nothing then tells them apart.

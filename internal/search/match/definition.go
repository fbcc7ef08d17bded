package match

import (
	"bytes"
	"regexp/syntax"
	"unicode/utf8"
)

// coversDefinition reports whether one of a line's ranges covers the name that it defines.
func coversDefinition(line []byte, ranges []uint32) bool {
	name := definedName(line)
	for i := 0; i < len(ranges) && name.start < name.end; i += 2 {
		if int(ranges[i]) <= name.start && name.end <= int(ranges[i+1]) {
			return true
		}
	}
	return false
}

// definedName guesses which name a line defines, in any common language, or returns an
// empty span. It only orders a page, so it looks at no more than the line's first words:
// a keyword and then the name, or else a C-like function heading.
func definedName(line []byte) span {
	at := skipBlanks(line, 0)
	indented := at > 0
	if at < len(line) && line[at] == '#' {
		at = skipBlanks(line, at+1)
		if !bytes.HasPrefix(line[at:], []byte("define")) {
			return span{}
		}
	}
	var keyword, word span
	for words := 0; ; words++ {
		if word = wordAt(line, at); word.start == word.end {
			return span{}
		}
		at = skipBlanks(line, word.end)
		text, rest := line[word.start:word.end], line[at:]
		switch {
		case startsStatement(text):
			return span{}
		case string(text) == "func" && bytes.HasPrefix(rest, []byte("(")), string(text) == "pub":
			at = skipBracketed(line, at, '(', ')') // Go's receiver, and Rust's pub(crate)
			if string(text) == "func" {
				keyword = word
			}
		case introducesName(text):
			keyword = word
		case keyword.end > 0 && !isFollowedByName(line, keyword, at):
			return word
		case bytes.HasPrefix(rest, []byte("(")):
			if (words > 0 || !indented) && opensBody(line, words) {
				return word
			}
			return span{}
		default:
			keyword, at = span{}, skipTypeMarks(line, at)
		}
	}
}

func introducesName(word []byte) bool {
	switch string(word) {
	case "func", "def", "fn", "fun", "function", "sub", "class", "interface", "struct", "enum", "union", "trait", "type",
		"record", "object", "module", "mod", "message", "service", "protocol", "const", "let", "var", "val", "define":
		return true
	}
	return false
}

func startsStatement(word []byte) bool {
	switch string(word) {
	case "return", "if", "else", "for", "while", "switch", "case", "new", "throw", "raise", "await", "yield", "go", "defer",
		"import", "from", "use", "using", "assert", "with", "catch", "elif", "match":
		return true
	}
	return false
}

// isFollowedByName tells C's "struct stat *buf" and "const char *s", which use the word
// after the keyword as a type, from a definition of that word.
func isFollowedByName(line []byte, keyword span, at int) bool {
	switch string(line[keyword.start:keyword.end]) {
	case "struct", "union", "const":
		next := wordAt(line, skipTypeMarks(line, at))
		return next.start < next.end
	}
	return false
}

// opensBody tells a function's heading from a call or a prototype. A heading with no
// type before the name may have its brace on the next line only if it ends here.
func opensBody(line []byte, wordsBefore int) bool {
	line = bytes.TrimRight(line, " \t")
	last := line[len(line)-1]
	return last == '{' || last == '}' || last == ')' || last == ',' && wordsBefore > 0
}

func wordAt(line []byte, start int) span {
	end := start
	for end < len(line) && (syntax.IsWordChar(rune(line[end])) || line[end] >= utf8.RuneSelf) {
		end++
	}
	return span{start, end}
}

func skipBlanks(line []byte, at int) int {
	for at < len(line) && (line[at] == ' ' || line[at] == '\t') {
		at++
	}
	return at
}

// skipTypeMarks skips what may stand between a type and a name, as in List<T> *Owner::name.
func skipTypeMarks(line []byte, at int) int {
	at = skipBracketed(line, skipBracketed(line, at, '<', '>'), '[', ']')
	if bytes.HasPrefix(line[at:], []byte("::")) {
		return at + 2
	}
	for at < len(line) && (line[at] == '*' || line[at] == '&') {
		at++
	}
	return skipBlanks(line, at)
}

// skipBracketed skips a bracketed stretch, if one starts at the offset, and the blanks after it.
func skipBracketed(line []byte, at int, opening, closing byte) int {
	if at == len(line) || line[at] != opening {
		return at
	}
	for depth := 0; at < len(line); at++ {
		switch line[at] {
		case opening:
			depth++
		case closing:
			if depth--; depth == 0 {
				return skipBlanks(line, at+1)
			}
		}
	}
	return at
}

package symbols

import "bytes"

// A token's kind is one of these, or else the punctuation character itself.
const (
	endOfText byte = 0
	word      byte = 'a'
	literal   byte = '0'
)

type token struct {
	start, end int
	kind       byte
	startsLine bool
}

type lexer struct {
	token
	grammar Grammar
	text    []byte
	found   []Definition
}

func isWordByte(c byte) bool {
	return c == '_' || c >= 0x80 || c|0x20 >= 'a' && c|0x20 <= 'z' || c >= '0' && c <= '9'
}

func (l *lexer) is(s string) bool { return string(l.text[l.start:l.end]) == s }

func (l *lexer) define(t token, kind Kind) {
	if t.kind == word {
		l.found = append(l.found, Definition{t.start, t.end, kind})
	}
}

func (l *lexer) past(i int, closer string) int {
	n := bytes.Index(l.text[i:], []byte(closer))
	if n < 0 {
		return len(l.text)
	}
	return i + n + len(closer)
}

func (l *lexer) next() {
	text := l.text
	for i := l.end; i < len(text); {
		c := text[i]
		l.token = token{start: i, end: i + 1, kind: c, startsLine: i == 0 || text[i-1] == '\n'}
		switch {
		case c <= ' ':
			i++
			continue
		case bytes.HasPrefix(text[i:], []byte("//")):
			i = l.past(i, "\n")
			continue
		case bytes.HasPrefix(text[i:], []byte("/*")):
			i = l.past(i+2, "*/")
			continue
		case c == '`':
			l.kind, l.end = literal, l.past(i+1, "`")
		case isWordByte(c):
			l.kind = word
			for l.end < len(text) && isWordByte(text[l.end]) {
				l.end++
			}
		}
		return
	}
	l.token = token{start: len(text), end: len(text)}
}

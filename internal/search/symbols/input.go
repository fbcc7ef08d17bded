package symbols

import (
	"bytes"
	"slices"
	"unicode"
	"unicode/utf8"
)

// input is a text, with the rules by which its bytes are read. Its methods take offsets, and know nothing of tokens that came before.
type input struct {
	text    []byte
	grammar Grammar
	classes *[256]byteClass
}

func newInput(g Grammar, text []byte) input {
	return input{text: text, grammar: g, classes: &byteClasses[g]}
}

// at returns the byte at an offset, or 0 outside the text.
func (in *input) at(i int) byte {
	if i < 0 || i >= len(in.text) {
		return 0
	}
	return in.text[i]
}

func (in *input) hasAt(i int, s string) bool {
	return i+len(s) <= len(in.text) && string(in.text[i:i+len(s)]) == s
}

func (in *input) bytesOf(t token) []byte { return in.text[t.start:t.end] }

func (in *input) isWordAt(i int) bool { return in.classes[in.at(i)] <= digit }

// followsWord reports whether one of some whole words ends at an offset.
func (in *input) followsWord(i int, words ...string) bool {
	for _, word := range words {
		if start := i - len(word); start >= 0 && in.hasAt(start, word) && !in.isWordAt(start-1) {
			return true
		}
	}
	return false
}

// past returns the offset after the next closer, or the text's end.
func (in *input) past(i int, closer string) int {
	n := bytes.Index(in.text[i:], []byte(closer))
	if n < 0 {
		return len(in.text)
	}
	return i + n + len(closer)
}

// lineEnd returns the offset of the next newline, or the text's end.
func (in *input) lineEnd(i int) int {
	n := bytes.IndexByte(in.text[i:], '\n')
	if n < 0 {
		return len(in.text)
	}
	return i + n
}

func (in *input) pastBlanks(i int) int {
	for {
		switch c := in.at(i); {
		case c == ' ' || c == '\t':
			i++
		case (c == '\f' || c == '\v' || c >= utf8.RuneSelf) && in.rareBlankAt(i) > 0:
			i += in.rareBlankAt(i)
		default:
			return i
		}
	}
}

func (in *input) wordEnd(i int) int {
	text, classes := in.text, in.classes
	for i < len(text) && classes[text[i]] <= digit {
		if text[i] >= utf8.RuneSelf && in.rareBlankAt(i) > 0 {
			break
		}
		i++
	}
	return i
}

// rareBlankAt returns the size of a blank other than a space or a tab at an offset, such as a no-break space, or else 0.
// Those outside ASCII are letters in PHP, Ruby and shell. Every other language takes them for blanks or refuses them.
func (in *input) rareBlankAt(i int) int {
	c, size := utf8.DecodeRune(in.text[i:])
	isBlank := c == '\f' || c == '\v'
	if c >= utf8.RuneSelf && in.grammar != PHP && in.grammar != Ruby && in.grammar != Shell {
		const byteOrderMark, leftToRightMark, rightToLeftMark = '\ufeff', '\u200e', '\u200f'
		isBlank = unicode.IsSpace(c) || c == byteOrderMark || c == leftToRightMark || c == rightToLeftMark
	}
	if isBlank {
		return size
	}
	return 0
}

func (in *input) operatorAt(i int) (kind byte, end int) {
	first, second := in.text[i], in.at(i+1)
	switch {
	case first == ':' && second == ':':
		return scope, i + 2
	case first != ':' && second == '>':
		return arrow, i + 2
	case first == '=' && (second == '=' || second == '~'):
		return compare, i + 2
	}
	return first, i + 1
}

// isCapitalAt reports whether a capital begins at an offset.
func (in *input) isCapitalAt(i int) bool {
	c, _ := utf8.DecodeRune(in.text[i:])
	return unicode.IsUpper(c)
}

// isCapitalized reports whether a name begins with a capital, after any underscores.
func (in *input) isCapitalized(t token) bool {
	name := bytes.TrimLeft(in.bytesOf(t), "_")
	return len(name) > 0 && in.isCapitalAt(t.end-len(name))
}

// isAllCaps reports whether a name is written as macros and constants usually are.
func (in *input) isAllCaps(t token) bool {
	if t.end-t.start > maxName {
		return false
	}
	name := in.bytesOf(t)
	if slices.ContainsFunc(name, isLower) || !in.isCapitalized(t) {
		return false
	}
	return !bytes.ContainsFunc(name, unicode.IsLower)
}

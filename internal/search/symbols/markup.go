package symbols

import (
	"bytes"
	"strings"
)

// eachScript has read go through each script of a Vue or Svelte component, as if the text ended with it.
func eachScript(l *lexer, read func(*lexer)) {
	const opening, closing = "<script", "</script"
	whole := l.text
	for start := l.past(0, opening); start < len(whole); start = l.past(start, opening) {
		if l.isWordAt(start) || l.at(start) == '-' { // another element, such as <script-editor>
			continue
		}
		start = l.pastTag(start)
		length := bytes.Index(whole[start:], []byte(closing))
		if length < 0 {
			length = len(whole) - start
		}
		l.text, l.depth = whole[:start+length], 0
		l.token = token{start: start, end: start, kind: ';'}
		read(l)
		l.text = whole
		start += length
	}
}

// pastTag returns the offset after the > that ends a tag. An attribute may hold another.
func (l *lexer) pastTag(i int) int {
	for i < len(l.text) && l.text[i] != '>' {
		if l.text[i] == '"' {
			i = l.past(i+1, `"`)
		} else {
			i++
		}
	}
	return min(i+1, len(l.text))
}

// isJSXText reports whether the /* or the backquote at i is prose between two tags, where it opens nothing.
func (l *lexer) isJSXText(i int) bool {
	// Prose is short and has none of these. They also keep one text from being scanned for each of its marks.
	const longestText, codeMarks = 400, "<>;=`*"
	before := i - 1
	for i-before < longestText && before > 0 && strings.IndexByte(codeMarks, l.text[before]) < 0 {
		before--
	}
	endsTag := l.at(before) == '>' && l.at(before-1) != '=' && (l.at(before-1) != ' ' || l.at(before-2) == ' ')
	if !endsTag || bytes.Count(l.text[before:i], []byte("{")) != bytes.Count(l.text[before:i], []byte("}")) {
		return false
	}
	after := l.pastBackquotes(i)
	// A glob may go on with more stars, as src/**/*.js does.
	isGlob := l.text[i] == '/' && l.isWordAt(i-1)
	// All the prose after a /* is passed over, so a backquote in it needs no answer of its own.
	allowed := ""
	if l.text[i] == '/' {
		after, allowed = i+2, "`"
	}
	if isGlob {
		allowed = "`*"
	}
	for after-i < longestText && after < len(l.text) && (strings.IndexByte(codeMarks, l.text[after]) < 0 || strings.IndexByte(allowed, l.text[after]) >= 0) {
		after++
	}
	return l.hasAt(after, "</")
}

// pastBackquotes returns the end of the one at i, or of the three that fence code in Markdown.
func (l *lexer) pastBackquotes(i int) int {
	const fence = "```"
	if l.hasAt(i, fence) {
		return i + len(fence)
	}
	return i + 1
}

package symbols

import "bytes"

// eachScript has read go through each script of a Vue or Svelte component, as if the text ended with it.
func eachScript(l *lexer, read func(*lexer)) {
	const closing = "</script"
	whole := l.text
	for start := l.pastScriptName(0); start < len(whole); start = l.pastScriptName(start) {
		if l.isWordAt(start) || l.at(start) == '-' { // another element, such as <script-editor>
			continue
		}
		start = l.pastTag(start)
		if l.at(start-2) == '/' { // It has no contents.
			continue
		}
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

// pastScriptName returns the offset after the next <script that is in no comment, or the text's end.
func (in *input) pastScriptName(i int) int {
	for i < len(in.text) {
		i = in.past(i, "<")
		if in.hasAt(i, "script") {
			return i + len("script")
		}
		if in.hasAt(i, "!--") {
			i = in.past(i, "-->")
		}
	}
	return i
}

// pastTag returns the offset after the > that ends a tag. An attribute may hold another.
func (in *input) pastTag(i int) int {
	for i < len(in.text) && in.text[i] != '>' {
		if in.text[i] == '"' || in.text[i] == '\'' && in.at(i-1) == '=' {
			i = in.past(i+1, delimiter(in.text[i]))
		} else {
			i++
		}
	}
	return min(i+1, len(in.text))
}

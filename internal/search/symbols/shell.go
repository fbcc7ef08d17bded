package symbols

import "bytes"

// findShell finds functions, aliases, read-only variables, and the variables that are set outside any function.
func findShell(l *lexer) {
	var body shellBody
	for l.next() {
		body.follow(l)
		if l.kind != word || !startsCommand(l) {
			continue
		}
		switch {
		case l.is("function"):
			l.next()
			defineShellName(l, Function)
			body.isDue = true
		case l.is("alias"):
			defineShellAssignment(l, Macro)
		case l.is("readonly"), l.is("declare") && l.hasAt(l.end, " -r"):
			defineShellAssignment(l, Constant)
		case body.open == 0 && (l.is("export") || l.is("declare") || l.is("typeset")):
			for defineShellAssignment(l, Variable) {
				skipShellValue(l)
			}
		case body.open == 0 && l.at(l.end) == '=':
			defineShellGlobals(l)
		case l.peek() == '(' && l.at(l.pastBlanks(l.pastBlanks(l.end)+1)) == ')':
			defineShellName(l, Function)
			body.isDue = true
		}
	}
}

// shellBody follows the braces, or the parentheses, around the body of an outermost function.
type shellBody struct {
	isDue  bool
	opener byte
	open   int
}

func (b *shellBody) follow(l *lexer) {
	switch {
	case b.open > 0 && l.kind == b.opener:
		b.open++
	case b.open > 0 && l.kind == closingBracket(b.opener):
		b.open--
		b.isDue = false
	case b.open == 0 && b.isDue && (l.kind == '{' || l.kind == '(' && l.peek() != ')'):
		*b = shellBody{opener: l.kind, open: 1}
	}
}

// pastShellBraces returns the end of ${name:-word}, given the offset after its brace. No sign in it opens a comment or a group.
func (l *lexer) pastShellBraces(i int) int {
	if l.nesting == maxNesting {
		return i
	}
	if l.names != nil {
		i = l.names.pastShellParameter(i)
	}
	l.nesting++
	for i < len(l.text) && l.text[i] != '}' {
		const longestQuoted = 256 // In some shells, a lone quote is text here.
		line, _, _ := bytes.Cut(l.text[i+1:min(len(l.text), i+longestQuoted)], []byte("\n"))
		switch c := l.text[i]; {
		case c == '\\':
			i += 2
		case c == '"', c == '`', c == '\'' && bytes.IndexByte(line, c) >= 0:
			_, i = l.openAt(i)
		case l.hasAt(i, "${"):
			i = l.pastShellBraces(i + 2)
		case l.hasAt(i, "$("):
			i = l.pastInterpolation(i + 2)
		case c == '$' && l.names != nil:
			i = l.names.pastShellExpansion(i)
		default:
			i++
		}
	}
	l.nesting--
	return min(i+1, len(l.text))
}

func startsCommand(l *lexer) bool {
	switch l.previous.kind {
	case ';', '&', '|', '{', '(', ')':
		return true
	}
	return l.startsLine || l.follows("then") || l.follows("else") || l.follows("do")
}

func defineShellName(l *lexer, kind Kind) {
	if l.kind == word && l.text[l.start] != '$' {
		l.define(l.token, kind)
	}
}

// defineShellAssignment records the next name in "command -options name=value", and reports whether there is one.
func defineShellAssignment(l *lexer, kind Kind) bool {
	for l.peek() == '-' {
		l.next()
	}
	isAssigned := l.classes[l.peek()] == letter && l.next() && l.at(l.end) == '='
	if isAssigned {
		defineShellName(l, kind)
	}
	return isAssigned
}

// defineShellGlobals records the names in "name=value name=value". If a command follows, they are set for that alone.
func defineShellGlobals(l *lexer) {
	earlier := len(l.found)
	for l.plainNameEnd(l.start) == l.end && l.at(l.end) == '=' {
		l.define(l.token, Variable)
		skipShellValue(l)
		if isAnyOf(l.peek(), 0, '\n', '\r', ';', '#', '&', '|') {
			return
		}
		l.next()
	}
	l.found = l.found[:earlier]
}

// skipShellValue moves from an assigned name to the last token of its value.
func skipShellValue(l *lexer) {
	open := 0
	for (open > 0 || l.at(l.end) > ' ' && !isAnyOf(l.at(l.end), ';', '&', '|', ')')) && l.next() {
		switch l.kind {
		case '(':
			open++
		case ')':
			open--
		}
	}
}

func (l *lexer) shellOpenerAt(i int) (kind byte, end int) {
	switch {
	case l.text[i] == '\\':
		return literal, min(i+2, len(l.text))
	case l.text[i] == '{' && l.at(i-1) == '$' && !isAnyOf(l.at(i-2), '\\', '$'):
		return literal, l.pastShellBraces(i + 1)
	case l.text[i] == '{':
		l.countBrace('{')
	case l.hasAt(i, "((") && l.isArithmetic(i+1), i >= 2 && l.hasAt(i-2, "$((") && l.isArithmetic(i): // There, << is a shift.
		end = l.pastString(i+1, quoting{closer: ")", nests: '('})
		if l.names != nil {
			l.names.readArithmetic(i+1, end)
		}
		return literal, end
	case l.hasAt(i, "<<<"):
		return '<', i + 3
	case l.hasAt(i, "<<"):
		name := i + 2
		if l.at(name) == '-' {
			name++
		}
		name = l.pastBlanks(name)
		isShift := l.classes[l.at(name)] == digit && (name > i+2 || l.at(i-1) != ' ') || l.at(l.pastBlanks(l.wordEnd(name))) == ']' || l.at(name) == '='
		if !isShift {
			return literal, l.openHeredoc(name, l.at(i+2) == '-')
		}
	}
	return l.text[i], i + 1
}

// isArithmetic is given the second of two parentheses. If they don't close together, they open subshells.
func (in *input) isArithmetic(second int) bool {
	const longest = 256
	open := 0
	for i := second; i < min(len(in.text), second+longest); i++ {
		switch in.text[i] {
		case '(':
			open++
		case ')':
			open--
		}
		if open == 0 {
			return in.at(i+1) == ')'
		}
	}
	return true
}

// beginsShellComment reports whether a # begins a word. Zsh's patterns have (#i) and (a|#).
func (in *input) beginsShellComment(hash int) bool {
	switch before := in.at(hash - 1); before {
	case ';', '&':
		return true
	case '(', ')', '|':
		return in.at(hash+1) == ' '
	case ' ':
		return in.at(hash-2) != '\\'
	default:
		return before < ' '
	}
}

package symbols

// findShell finds functions, aliases and read-only variables.
func findShell(l *lexer) {
	for l.next() {
		if l.kind != word || !startsCommand(l) {
			continue
		}
		switch {
		case l.is("function"):
			l.next()
			defineShellName(l, Function)
		case l.is("alias"):
			defineShellAssignment(l, Macro)
		case l.is("readonly"), l.is("declare") && l.hasAt(l.end, " -r"):
			defineShellAssignment(l, Constant)
		case l.peek() == '(' && l.at(l.pastBlanks(l.pastBlanks(l.end)+1)) == ')':
			defineShellName(l, Function)
		}
	}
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

// defineShellAssignment records the name in "command -options name=value".
func defineShellAssignment(l *lexer, kind Kind) {
	for l.peek() == '-' {
		l.next()
	}
	if l.classes[l.peek()] == letter && l.next() && l.at(l.end) == '=' {
		defineShellName(l, kind)
	}
}

func (l *lexer) shellOpenerAt(i int) (kind byte, end int) {
	switch {
	case l.text[i] == '\\':
		return literal, min(i+2, len(l.text))
	case l.hasAt(i, "(("), i >= 2 && l.hasAt(i-2, "$(("): // arithmetic, where << is a shift
		end = l.pastString(i+1, quoting{closer: ")", nests: '(', oneLine: true})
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
		if l.at(name) == '\\' {
			name++
		}
		if l.classes[l.at(name)] != digit {
			return literal, l.openHeredoc(name)
		}
	}
	return l.text[i], i + 1
}

package symbols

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
		case body.open == 0 && l.at(l.end) == '=' && !l.isInShellBraces(l.start):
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

// isInShellBraces reports whether an offset is within ${name#pattern}, where no sign opens a comment or a group.
func (l *lexer) isInShellBraces(offset int) bool {
	const longest = 64
	for i := offset - 1; i > max(0, offset-longest) && !isAnyOf(l.text[i], '}', '\n'); i-- {
		if l.hasAt(i-1, "${") {
			return !isAnyOf(l.at(i-2), '\\', '\'')
		}
	}
	return false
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
		switch {
		case l.kind == '{' && l.at(l.start-1) == '$':
			for l.at(l.end) >= ' ' && l.kind != '}' {
				l.next()
			}
		case l.kind == '(':
			open++
		case l.kind == ')':
			open--
		}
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

package symbols

// findGo reads a package's declarations. Bodies of functions and of structs are skipped.
func findGo(l *lexer) {
	for l.next() {
		switch {
		case l.kind == '{':
			readGoBlock(l)
		case l.kind == '(':
			l.skipGroup()
		case !l.startsLine && l.previous.kind != ';':
		case l.is("func"):
			if l.peek() == '(' { // a receiver
				l.next()
				l.skipGroup()
			}
			l.next()
			if l.peek() == '(' || l.peek() == '[' {
				l.define(l.token, Function)
			}
			if l.kind == '{' {
				l.skipBlock()
			}
		case l.is("type"):
			findGoSpecs(l, Type)
		case l.is("const"):
			findGoSpecs(l, Constant)
		case l.is("var"):
			findGoSpecs(l, Variable)
		}
	}
}

// findGoSpecs reads what follows type, const or var: a list of names, or a group with one on each line.
func findGoSpecs(l *lexer, kind Kind) {
	l.next()
	if l.kind != '(' {
		findGoNames(l, kind)
		return
	}
	for l.next() && l.kind != ')' {
		switch l.kind {
		case '{':
			readGoBlock(l)
		case '(', '[':
			l.skipGroup()
		case word:
			switch l.previous.kind {
			case '(', ';':
				findGoNames(l, kind)
			case word, literal, ')', ']', '}': // Only after these does a newline end a statement.
				if l.startsLine {
					findGoNames(l, kind)
				}
			}
		}
	}
}

func findGoNames(l *lexer, kind Kind) {
	if kind == Type && l.peekAssignment() {
		kind = Alias
	}
	l.define(l.token, kind)
	for l.peek() == ',' {
		l.next()
		l.defineNext(kind)
	}
}

// readGoBlock moves from a { to its }. If those are an interface's, it finds the methods.
func readGoBlock(l *lexer) {
	if !l.follows("interface") || l.peek() == '}' {
		l.skipBlock()
		return
	}
	depth := l.depth
	for l.next() && l.depth >= depth {
		startsElement := l.startsLine || l.previous.kind == '{' || l.previous.kind == ';'
		switch {
		case l.kind == '(' || l.kind == '[':
			l.skipGroup()
		case l.kind == '{' && !l.follows("interface"):
			l.skipBlock()
		case startsElement && l.peek() == '(' && !l.is("func"):
			l.define(l.token, Function)
		}
	}
}

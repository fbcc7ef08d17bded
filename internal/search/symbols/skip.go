package symbols

// skipBlock moves from a { to its }.
func (l *lexer) skipBlock() { l.skipToDepth(l.depth - 1) }

// skipToDepth moves to the } that leaves so many braces open.
func (l *lexer) skipToDepth(depth int) {
	if l.grammar == Java {
		skipJavaCode(l, depth)
	} else {
		l.skipCode(depth, nil)
	}
}

// skipCode is skipToDepth, but stops before the first word of a line or a block if stopsAt accepts it, and reports whether it did.
//
// Most code lies in the bodies of functions, so this looks only at braces and at what may hide them. It doesn't
// serve languages with regex literals or heredocs.
func (l *lexer) skipCode(depth int, stopsAt func(l *lexer, i int) bool) (stopped bool) {
	text, classes := l.text, l.classes
	least := brace
	if stopsAt != nil {
		least = newline
	}
	i := l.end
	if l.kind == '{' && stopsAt != nil && l.depth > depth {
		i = l.pastBlanks(i)
		stopped = stopsAt(l, i)
	}
	for l.depth > depth && !stopped {
		for i < len(text) && classes[text[i]] < least {
			i++
		}
		if i == len(text) {
			break
		}
		switch classes[text[i]] {
		case newline:
			i = l.pastBlanks(i + 1)
			stopped = stopsAt(l, i)
		case brace:
			l.countBrace(text[i])
			i++
			if stopsAt != nil && text[i-1] == '{' {
				i = l.pastBlanks(i)
				stopped = stopsAt(l, i)
			}
		default:
			_, i = l.openAt(i)
		}
	}
	l.token = token{start: i, end: i, kind: '}'}
	return stopped
}

// skipGroup moves from a ( or [ to its partner, and returns the last name directly inside. So that one stray
// bracket doesn't hide the rest of a file, it also stops where the enclosing braces close.
func (l *lexer) skipGroup() (last token) {
	depth := l.depth
	for open := 1; open > 0 && l.depth >= depth && l.next(); {
		switch l.kind {
		case '(', '[':
			open++
		case ')', ']':
			open--
		case '{':
			if l.grammar == Java {
				l.skipBlock()
			}
		case word:
			if open == 1 {
				last = l.token
			}
		}
	}
	return last
}

// skipAngles moves from a < to its >. If the < turns out to compare, it stops at the end of the statement.
func skipAngles(l *lexer) {
	depth := l.depth
	for open := 1; open > 0 && l.depth >= depth && l.next(); {
		switch l.kind {
		case '<':
			open++
		case '>':
			open--
		case '(', '[':
			l.skipGroup()
		case ';':
			if l.depth == depth {
				return
			}
		case '{':
			if l.grammar != JavaScript { // TypeScript has braces in types.
				return
			}
		}
	}
}

// skipToBody moves to the next brace or semicolon.
func skipToBody(l *lexer) {
	depth := l.depth
	for l.next() {
		if l.kind == ';' || l.depth != depth {
			return
		}
	}
}

// skipExpression moves to the comma, semicolon or } that ends the expression after the current token.
func skipExpression(l *lexer) {
	depth := l.depth
	for l.next() && l.depth >= depth {
		switch l.kind {
		case ',', ';':
			return
		case '(', '[':
			l.skipGroup()
		case '{':
			l.skipBlock()
		}
	}
}

// isAtAssignedName reports whether a name and an = follow the current token, as they do a comma between two declarators.
func isAtAssignedName(l *lexer) bool {
	name := l.pastBlanks(l.end)
	for l.at(name) == '\n' || l.at(name) == '*' {
		name = l.pastBlanks(name + 1)
	}
	return l.at(l.pastBlanks(l.wordEnd(name))) == '='
}

// skipStatement moves to the next semicolon, or to the } of the enclosing block.
func skipStatement(l *lexer) {
	skipExpression(l)
	for l.kind == ',' {
		skipExpression(l)
	}
}

// findEnumerators reads the members of an enumeration, from its { to its } or to a semicolon.
func findEnumerators(l *lexer) {
	depth := l.depth
	for l.next() && l.depth >= depth && l.kind != ';' {
		switch l.kind {
		case '@':
			skipAnnotation(l)
		case '(', '[':
			l.skipGroup()
		case word:
			// In C, this is a macro that expands to members.
			if l.grammar == C && l.peek() == '(' {
				continue
			}
			l.define(l.token, Constant)
			skipExpression(l)
			if l.kind != ',' {
				return
			}
		}
	}
}

// skipAnnotation moves from an @ to the end of a dotted name and its arguments.
func skipAnnotation(l *lexer) {
	l.next()
	for l.at(l.end) == '.' || l.at(l.end) == ':' {
		l.next()
		l.next()
	}
	if l.peek() == '(' {
		l.next()
		l.skipGroup()
	}
}

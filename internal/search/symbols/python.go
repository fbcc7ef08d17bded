package symbols

// findPython finds functions and classes at any depth. Outside functions, it takes an assignment to a name in
// capitals for a constant, and one to another capitalized name at the margin for a type's alias.
func findPython(l *lexer) {
	brackets := 0
	functionIndent := -1 // that of the outermost def around this line
	for l.next() {
		switch l.kind {
		case '(', '[', '{':
			brackets++
		case ')', ']', '}':
			brackets = max(brackets-1, 0)
		}
		if !l.startsLine || l.previous.kind == '\\' || l.kind != word {
			continue
		}
		if l.is("def") || l.is("class") {
			brackets = 0 // These can't be in brackets, so one was left open by mistake.
		}
		if brackets > 0 {
			continue
		}
		indent := l.column()
		if indent <= functionIndent {
			functionIndent = -1
		}
		if l.is("async") || l.is("cdef") && l.hasAt(l.end, " class ") {
			l.next()
		}
		switch {
		case l.is("def"):
			if functionIndent < 0 {
				functionIndent = indent
			}
			l.defineNext(Function)
		case l.is("class"):
			l.defineNext(Type)
		case l.is("type") && isUpper(l.peek()):
			l.defineNext(Type)
		case l.is("cdef") || l.is("cpdef"):
			findCythonFunction(l)
		case l.peekAssignment() && l.hasAt(l.pastBlanks(l.pastBlanks(l.end)+1), "lambda") && functionIndent < 0:
			l.define(l.token, Function)
		case functionIndent < 0 && l.peek() == ',' && l.isAllCaps(l.token):
			findPythonTargets(l)
		case functionIndent >= 0, !l.peekAssignment() && l.peek() != ':':
		case l.isAllCaps(l.token):
			l.define(l.token, Constant)
		case indent == 0 && l.isCapitalized(l.token):
			l.define(l.token, Type)
		}
	}
}

// findPythonTargets reads "A, B = 1, 2".
func findPythonTargets(l *lexer) {
	before := len(l.found)
	l.define(l.token, Constant)
	for l.peek() == ',' && isUpper(l.at(l.pastBlanks(l.pastBlanks(l.end)+1))) {
		l.next()
		l.defineNext(Constant)
	}
	if !l.peekAssignment() {
		l.found = l.found[:before]
	}
}

// findCythonFunction reads "cdef double name(...)", but not a variable's declaration.
func findCythonFunction(l *lexer) {
	for c := l.peek(); l.classes[c] == letter || c == '*' || c == '.'; c = l.peek() {
		l.next()
	}
	if l.at(l.end) == '(' {
		l.define(l.token, Function)
	}
}

package symbols

// findPython finds functions and classes at any depth. Outside functions, it takes an assignment to a name in
// capitals for a constant. Outside classes too, another capitalized name is a type's alias, and any other a variable.
func findPython(l *lexer) {
	brackets := 0
	functionIndent := -1 // that of the outermost def around this line
	classIndent := -1    // and of the outermost class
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
		indent := column(l)
		if indent <= functionIndent {
			functionIndent = -1
		}
		if indent <= classIndent {
			classIndent = -1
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
			if classIndent < 0 {
				classIndent = indent
			}
			l.defineNext(Type)
		case l.is("type") && (isUpper(l.peek()) || isPythonAlias(l)):
			l.defineNext(Alias)
		case l.is("cdef") || l.is("cpdef"):
			findCythonFunction(l)
		case l.peekAssignment() && l.hasAt(l.pastBlanks(l.pastBlanks(l.end)+1), "lambda") && functionIndent < 0:
			l.define(l.token, Function)
		case functionIndent < 0 && classIndent >= 0 && isWrappedPythonMethod(l):
			l.define(l.token, Function)
		case functionIndent < 0:
			findPythonAssignment(l, classIndent < 0)
		}
	}
}

// isPythonAlias tells "type row = …" and "type row[T] = …" from a variable's "type in [a, b]".
func isPythonAlias(l *lexer) bool {
	name, after := l.peekName()
	return after == '=' && l.at(l.pastBlanks(name.end)+1) != '=' || after == '[' && l.at(name.end) == '['
}

// isWrappedPythonMethod reports whether the current name is assigned what a decorator makes of a method, as in "size = property(get_size)".
func isWrappedPythonMethod(l *lexer) bool {
	if !l.peekAssignment() {
		return false
	}
	value := l.pastBlanks(l.pastBlanks(l.end) + 1)
	if l.hasAt(value, "functools.") {
		value += len("functools.")
	}
	switch string(l.text[value:l.wordEnd(value)]) {
	case "property", "cached_property", "staticmethod", "classmethod", "partialmethod":
		return l.at(l.wordEnd(value)) == '('
	}
	return false
}

// findPythonAssignment reads "a = 1", "a: int", "a, b = 1, 2" and "a = b = 1".
func findPythonAssignment(l *lexer, isGlobal bool) {
	if l.is("else") || l.is("try") || l.is("except") || l.is("finally") || l.is("lambda") {
		return
	}
	assigned := len(l.found)
	findPythonTargets(l, isGlobal)
	if l.peek() == ':' {
		return
	}
	for l.peekAssignment() {
		assigned = len(l.found)
		if !passToName(l, '=') {
			break
		}
		findPythonTargets(l, isGlobal)
	}
	l.found = l.found[:assigned] // The last names are the value.
}

// findPythonTargets reads names with commas between them. One with a dot is an attribute, and defines nothing.
func findPythonTargets(l *lexer, isGlobal bool) {
	for {
		isAttribute := false
		for passToName(l, '.') {
			isAttribute = true
		}
		switch {
		case isAttribute:
		case l.isAllCaps(l.token):
			l.define(l.token, Constant)
		case isGlobal && l.isCapitalized(l.token):
			l.define(l.token, Alias)
		case isGlobal:
			l.define(l.token, Variable)
		}
		if !passToName(l, ',') {
			return
		}
	}
}

// passToName moves past a sign to a name on the same line, and reports whether those come next.
func passToName(l *lexer, sign byte) bool {
	if l.peek() != sign || l.classes[l.at(l.pastBlanks(l.pastBlanks(l.end)+1))] != letter {
		return false
	}
	l.next()
	return l.next()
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

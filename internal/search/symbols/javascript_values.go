package symbols

import "bytes"

// In JavaScript, most functions get their name by an assignment. This file reads those.

// assignment is a name whose value is about to be read. It is a definition if the value is a function or a class,
// and never if it is an import.
type assignment struct {
	name token
	// These are the name's kind if the value is a function, if it is an arrow function, and if it is anything else. 0 defines nothing.
	ifFunction, ifArrow, otherwise Kind
	// isKept says that the value is no callback, whatever its kind.
	isKept bool
}

// readObjectMember reads the value after the name of an object's member. Below the top of a file, an arrow
// function is usually a callback that is being passed, such as "onError: (e) => ...". That makes it only a variable.
func (r *jsReader) readObjectMember(name token) {
	a := assignment{name: name, ifFunction: Property, ifArrow: Variable, isKept: r.top().isKept}
	if r.open == 1 {
		a.ifArrow = Property
	}
	if r.top().isExported {
		a.otherwise = r.kindOfExport(name)
	}
	r.readProperty(a)
}

// readAssignedMember reads what is assigned to the name after a dot. Older code exports its values so, and gives its classes their methods.
func (r *jsReader) readAssignedMember() {
	if r.is("exports") {
		r.exportsValue = r.pastBlanks(r.pastBlanks(r.end) + 1)
		return
	}
	dot := r.previous.start
	a := assignment{name: r.token, ifFunction: Property, ifArrow: Variable, isKept: r.followsWord(dot, "this")}
	switch {
	case bytes.HasSuffix(r.text[:dot], []byte("exports")), bytes.HasSuffix(r.text[:dot], []byte("prototype")):
		a.ifFunction, a.ifArrow = Function, Function
	case r.open == 0:
		a.ifArrow = Property
	}
	if r.followsWord(dot, "exports", "prototype") && !r.is("constructor") {
		r.readExport(a)
	} else {
		r.readProperty(a)
	}
}

// exportChain is a statement such as "exports.a = exports.b = 1".
type exportChain struct {
	// foundBefore counts the definitions before it, and nextName is the offset at which its next name may come.
	foundBefore, nextName int
}

// readExport reads "exports.name = value" or "Cart.prototype.name = value".
// Compilers begin a module with "exports.a = exports.b = void 0", which defines nothing.
func (r *jsReader) readExport(a assignment) {
	if a.name.start != r.chain.nextName {
		r.chain.foundBefore = len(r.found)
	}
	a.otherwise = r.kindOfExport(a.name)
	r.readProperty(a)
	switch {
	case r.is("exports"):
		r.chain.nextName = r.end + len(".")
	case r.is("void"):
		r.found = r.found[:r.chain.foundBefore]
	}
}

// kindOfExport returns the kind of a value that CommonJS exports. It is 0 if the name only repeats a definition, as in "exports.a = a".
func (r *jsReader) kindOfExport(name token) Kind {
	value := r.pastBlanks(r.pastBlanks(r.end) + 1)
	valueEnd := r.wordEnd(value)
	isRepeated := bytes.Equal(r.text[value:valueEnd], r.bytesOf(name)) && !isAnyOf(r.at(valueEnd), '(', '.', '[')
	switch {
	case isRepeated, r.is("default"), r.is("__esModule"):
		return 0
	case r.isAllCaps(name):
		return Constant
	}
	return Variable
}

// readProperty reads what is assigned to an object's property or to a variable.
func (r *jsReader) readProperty(a assignment) {
	r.next()
	r.readValue(a)
}

// readExportedPattern reads the names of "export const { a, b: c, d = 1 } = x".
func (r *jsReader) readExportedPattern() {
	open := 0
	for r.next() {
		switch r.kind {
		case '{', '[':
			open++
		case '}', ']':
			open--
		case '=':
			skipExpression(r.lexer)
			if r.kind == '}' {
				open--
			}
		case word:
			if r.peek() != ':' {
				r.define(r.token, Constant)
			}
		}
		if open <= 0 || r.kind == ';' {
			r.next()
			return
		}
	}
}

// readVariable reads a declaration. At the top of a file, it is a definition whatever its value.
func (r *jsReader) readVariable() {
	var otherwise Kind
	if r.open == 0 {
		otherwise = Variable
		if r.is("const") {
			otherwise = Constant
		}
	}
	r.top().declares = otherwise
	r.next()
	r.readDeclarator(r.token, otherwise)
}

// readDeclarator reads the type and the value that may follow the name of a variable or a field.
func (r *jsReader) readDeclarator(name token, otherwise Kind) {
	if r.isAllCaps(name) && name.end-name.start > 2 { // Shorter ones are a minifier's.
		otherwise = Constant
	}
	r.next()
	if r.kind == ':' {
		r.skipType()
	}
	if r.kind == '=' {
		r.readValue(assignment{name: name, ifFunction: Function, ifArrow: Function, otherwise: otherwise})
	} else {
		r.define(name, otherwise)
	}
}

// skipType moves from the colon of a variable's type to the token after the type.
func (r *jsReader) skipType() {
	for r.next() {
		switch r.kind {
		case '<':
			skipAngles(r.lexer)
		case '(', '[':
			r.skipGroup()
		case '{':
			r.skipBlock() // A type holds no regex.
		case word:
			if r.startsLine {
				return
			}
		case '=', ';', ',', ')', '}':
			return
		}
	}
}

// readValue reads the start of what is assigned to a name.
func (r *jsReader) readValue(a assignment) {
	r.next()
	if r.is("async") || r.is("await") {
		r.next()
	}
	if r.kind == '<' {
		skipAngles(r.lexer)
		r.next()
	}
	switch {
	case r.kind == '(':
		r.upcoming = jsFrame{assigned: a}
	case r.is("function") && r.isNamedAgain(a.name): // The function's own name is the definition.
	case r.is("function"):
		r.define(a.name, a.ifFunction)
	case r.kind == word && r.hasAt(r.pastBlanks(r.end), "=>"):
		r.next()
		r.defineArrow(a)
	case r.is("class"):
		r.define(a.name, Type)
	case r.is("require"), r.is("import") && r.peek() == '(':
	case r.kind == word && !r.follows("await"):
		r.readCall(a)
	default:
		r.define(a.name, a.otherwise)
	}
}

// defineArrow records an arrow function, at its => or at the colon of its return type. A callback counts only if it
// has a block: those of one expression are too many and too slight.
func (r *jsReader) defineArrow(a assignment) {
	if a.ifArrow != Variable || r.kind == arrow && r.peek() == '{' || a.isKept {
		r.define(a.name, a.ifArrow)
	}
}

func (r *jsReader) isNamedAgain(name token) bool {
	start := r.pastBlanks(r.end)
	return bytes.Equal(r.text[start:r.wordEnd(start)], r.bytesOf(name))
}

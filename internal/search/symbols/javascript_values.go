package symbols

import "bytes"

// In JavaScript, most functions get their name by an assignment. This file reads those.

// assignment is a name whose value is about to be read. It is a definition if the value is a function or a class,
// and never if it is an import.
type assignment struct {
	name token
	// The name's kind if the value is an arrow function, and if it is anything else. With 0, it defines nothing.
	ifArrow, otherwise Kind
}

// readProperty reads what is assigned to an object's property or to a variable. Below the top of a file, an arrow
// function there is usually a callback that is being passed, such as "onError: (e) => ...". That makes it only a
// variable, so that a real function of the name can rank before it.
func (r *jsReader) readProperty(name token, atTop bool) {
	r.next()
	a := assignment{name: name, ifArrow: Variable}
	if atTop {
		a.ifArrow = Function
	}
	r.readValue(a)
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
		r.readValue(assignment{name, Function, otherwise})
	} else {
		r.define(name, otherwise)
	}
}

// skipType moves from the colon of a variable's type to the token after the type.
func (r *jsReader) skipType() {
	for r.next() {
		switch r.kind {
		case '<':
			r.skipAngles()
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
	if r.kind == '<' && r.isAtTypeParameters() {
		r.skipAngles()
		r.next()
	}
	switch {
	case r.kind == '(':
		r.upcoming = jsFrame{assigned: a}
	case r.is("function") && r.isNamedAgain(a.name): // The function's own name is the definition.
	case r.is("function"):
		r.define(a.name, Function)
	case r.kind == word && r.hasAt(r.pastBlanks(r.end), "=>"):
		r.next()
		r.defineArrow(a)
	case r.is("class"):
		r.define(a.name, Type)
	case r.is("require"), r.is("import") && r.peek() == '(':
	default:
		r.define(a.name, a.otherwise)
	}
}

// defineArrow records an arrow function, at its => or at the colon of its return type. A callback counts only if it
// has a block: those of one expression are too many and too slight.
func (r *jsReader) defineArrow(a assignment) {
	if a.ifArrow == Function || r.kind == arrow && r.peek() == '{' {
		r.define(a.name, a.ifArrow)
	}
}

func (r *jsReader) isNamedAgain(name token) bool {
	start := r.pastBlanks(r.end)
	return bytes.Equal(r.text[start:r.wordEnd(start)], r.bytesOf(name))
}

// isAtTypeParameters tells the < of "<T,>(x: T) => x" from that of a JSX element.
func (r *jsReader) isAtTypeParameters() bool {
	end := r.wordEnd(r.end)
	return r.hasAt(end, ",") || r.hasAt(end, ">(") || r.hasAt(end, " extends ") || r.hasAt(end, " = ") || r.at(r.end) == '\n'
}

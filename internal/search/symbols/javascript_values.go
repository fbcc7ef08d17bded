package symbols

import "bytes"

// In JavaScript, most functions get their name by an assignment. This file reads those.

// readProperty reads what is assigned to an object's property or to a variable. Below the top of a file, an arrow function there is
// nearly always a callback that is being passed, such as "onError: (e) => ...", and defines nothing.
func (r *jsReader) readProperty(name token, atTop bool) {
	r.next()
	value := r.pastBlanks(r.end)
	if atTop || r.hasAt(value, "function") || r.hasAt(value, "async function") || r.hasAt(value, "class ") {
		r.readValue(name, 0)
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
		r.readValue(name, otherwise)
	} else if otherwise != 0 {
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
			for depth := r.depth; r.depth >= depth && r.next(); {
			}
		case word:
			if r.startsLine {
				return
			}
		case '=', ';', ',', ')', '}':
			return
		}
	}
}

// readValue reads the start of what is assigned to a name. The name is a definition if the value is a function or a
// class, never if it is an import, and of the kind otherwise in any other case, unless that is 0.
func (r *jsReader) readValue(name token, otherwise Kind) {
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
		r.upcoming = jsFrame{assigned: name, assignedKind: otherwise}
	case r.is("function") && r.isNamedAgain(name): // The function's own name is the definition.
	case r.is("function"), r.kind == word && r.hasAt(r.pastBlanks(r.end), "=>"):
		r.define(name, Function)
	case r.is("class"):
		r.define(name, Type)
	case r.is("require"), r.is("import") && r.peek() == '(':
	case otherwise != 0:
		r.define(name, otherwise)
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

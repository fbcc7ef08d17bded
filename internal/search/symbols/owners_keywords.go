package symbols

import "bytes"

// These are the scopes whose names aren't definitions: packages, namespaces, receivers and the like.

// wholeFile is the level of a scope that never ends.
const wholeFile = -1

func (w *ownerWalk) readKeyword() {
	g := w.grammar
	nameFollows := w.classes[w.peek()] == letter
	switch string(w.bytesOf(w.token)) {
	case "package":
		if nameFollows && w.depth == 0 && (g == Go || g == Java || g == Kotlin || g == Scala) {
			w.readNamespace(true)
		}
	case "namespace", "module":
		isNamespace := g == JavaScript || w.is("namespace") && (g == C || g == CSharp || g == PHP)
		if nameFollows && isNamespace && !w.follows("using") {
			w.readNamespace(false)
		}
	case "mod":
		if nameFollows && g == Rust {
			w.readNamespace(false)
		}
	case "extension":
		if nameFollows && g == Swift {
			w.readExtensionHeader()
		}
	case "impl":
		if g == Rust && (w.startsLine || w.follows("unsafe") || w.previous.kind == '}' || w.previous.kind == ';' || w.previous.kind == ']') {
			w.readExtensionHeader()
		}
	case "func":
		if g == Go && w.depth == 0 && w.startsLine && w.peek() == '(' {
			w.advance()
			w.receiver = w.bytesOf(w.skipGroup())
		}
	case "end":
		if g == C && w.previous.kind == '@' {
			w.closeFrom(w.depth)
		}
	case "prototype":
		if g == JavaScript {
			w.readPrototype()
		} else {
			w.readOtherName()
		}
	default:
		w.readOtherName()
	}
}

// readPrototype reads JavaScript's "Cart.prototype", which a method's name or an object of methods may follow.
func (w *ownerWalk) readPrototype() {
	w.receiver = w.bytesOf(w.earlier[0])
	if w.previous.kind == '.' && w.opensObject() {
		w.pending = append(w.pending[:0], owner{name: w.receiver, isType: true})
		w.pendingParentheses = w.parentheses
	}
}

func (w *ownerWalk) readOtherName() {
	switch {
	case w.grammar == JavaScript:
		w.readObjectName()
	case w.grammar == C && w.previous.kind == word && w.earlier[0].kind == '@' && w.follows("implementation"): // a category
		w.open(owner{name: w.bytesOf(w.token), isType: true, level: w.depth})
	case w.grammar != Go && (w.at(w.end) == '<' || w.at(w.end) == '?') && w.previous.kind != '<' && w.previous.kind != ',':
		w.receiver = w.bytesOf(w.token) // It may be the Box of Box<T>::size.
	}
}

// readObjectName takes the current name for that of a JavaScript object, if one is given to it.
func (w *ownerWalk) readObjectName() {
	if w.opensObject() && !w.is("exports") {
		w.pending = w.pending[:0]
		w.beginScope(false)
	}
}

func (w *ownerWalk) opensObject() bool {
	sign := w.pastBlanks(w.end)
	return (w.at(sign) == '=' || w.at(sign) == ':') && w.at(w.pastBlanks(sign+1)) == '{'
}

// readNamespace reads the parts of a dotted name. It lasts for the rest of the file, unless it has braces.
func (w *ownerWalk) readNamespace(isPackage bool) {
	w.pending = w.pending[:0]
	var parts []owner
	for w.advance() && w.kind == word {
		if len(parts) < maxNesting {
			parts = append(parts, owner{name: w.bytesOf(w.token), level: wholeFile})
		}
		c := w.at(w.end)
		if c != '.' && c != '\\' && c != ':' {
			break
		}
		w.advance()
	}
	isDeclaration := w.peek() == ';' && (w.grammar == CSharp || w.grammar == PHP)
	if !isPackage && !isDeclaration {
		w.pending = append(w.pending, parts...)
		w.pendingParentheses = w.parentheses
		return
	}
	if isDeclaration {
		w.scopes = w.scopes[:0] // PHP's next namespace ends the last.
	}
	for _, part := range parts {
		w.open(part)
	}
}

// readExtensionHeader reads Swift's "extension Cart: Priced", or Rust's "impl<T> Priced for Cart<T>", where the trait owns the methods too.
func (w *ownerWalk) readExtensionHeader() {
	w.pending = w.pending[:0]
	w.pendingParentheses = w.parentheses
	var last, trait []byte
	for !w.isAtEndOfHeader() && w.advance() {
		switch {
		case w.kind == '<':
			skipAngles(w.lexer)
		case w.is("for"):
			trait = last
		case w.kind == word:
			last = w.bytesOf(w.token)
		}
	}
	w.pending = append(w.pending, owner{name: last, isType: true})
	if trait != nil {
		w.pending = append(w.pending, owner{name: trait})
	}
}

func (w *ownerWalk) isAtEndOfHeader() bool {
	next := w.end
	for w.classes[w.at(next)] == space && next < len(w.text) || w.at(next) == '\n' {
		next++
	}
	rest := w.text[next:]
	return w.kind == '{' || len(rest) == 0 || rest[0] == '{' || rest[0] == ';' || bytes.HasPrefix(rest, []byte("where")) ||
		w.grammar == Swift && rest[0] == ':'
}

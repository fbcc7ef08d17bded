package symbols

func findSwift(l *lexer) {
	// Bit n says whether the brace at depth n opened an enum. A case anywhere else is a pattern's.
	var enums uint64
	enumFollows := false
	for l.next() {
		if l.kind == '{' {
			enums &^= 1 << l.depth
			if enumFollows {
				enums |= 1 << l.depth
			}
			enumFollows = false
		}
		if l.kind != word || l.previous.kind == '.' {
			continue
		}
		switch string(l.bytesOf(l.token)) {
		case "import":
			l.next() // It may be a keyword, as in "import struct Foundation.URL".
		case "func":
			if l.peek() != ':' {
				l.defineNext(Function)
			}
		case "typealias", "associatedtype":
			l.defineNext(Alias)
		case "class", "struct", "enum", "protocol", "actor":
			// A lowercase word would be the rest of "class func" or of "actor in".
			c := l.peek()
			isPlainlyNamed := isUpper(c) || c == '_' || c == '`' || c >= 0x80 || isLower(c) && (l.is("struct") || l.is("enum"))
			if isPlainlyNamed || precedesSwiftTypeName(l) {
				enumFollows = l.is("enum")
				l.defineNext(Type)
			}
		case "macro":
			if l.classes[l.peek()] == letter && l.next() && (l.peek() == '(' || l.peek() == '<') {
				l.define(l.token, Macro)
			}
		case "case":
			if enums&(1<<l.depth) != 0 {
				findCases(l)
			}
		case "let":
			if l.follows("static") || isSwiftGlobal(l) {
				l.defineNext(Constant)
			}
		case "var":
			if isSwiftGlobal(l) {
				l.defineNext(Variable)
			}
		}
	}
}

// precedesSwiftTypeName goes by what follows the name. "class subscript<T>(…)" and "for actor in {" have keywords there.
func precedesSwiftTypeName(l *lexer) bool {
	name, after := l.peekName()
	switch string(l.bytesOf(name)) {
	case "subscript", "in", "else":
		return false
	}
	return isAnyOf(after, '{', ':', '<')
}

func isSwiftGlobal(l *lexer) bool {
	return l.depth == 0 && l.previous.kind != ',' && !l.follows("if") && !l.follows("guard") && !l.follows("while") && !l.follows("case")
}

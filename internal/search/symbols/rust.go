package symbols

// findRust finds items wherever they are, since functions and macro calls often hold some.
func findRust(l *lexer) {
	foreignDepth := -1 // that of the items of an extern block, while it is open
	for l.next() {
		if l.depth < foreignDepth {
			foreignDepth = -1
		}
		if l.kind != word || l.previous.kind == '$' || l.previous.kind == '#' { // not $type or r#type
			continue
		}
		switch string(l.bytesOf(l.token)) {
		case "fn":
			if l.depth == foreignDepth {
				defineRustName(l, Alias) // The function itself, in another language, should rank first.
			} else {
				defineRustName(l, Function)
			}
		case "struct", "trait":
			defineRustName(l, Type)
		case "type":
			defineRustName(l, Alias)
		case "union":
			if isUpper(l.peek()) || l.precedesNameAnd('{', '<') && isRustItemStart(l) {
				defineRustName(l, Type)
			}
		case "enum":
			findRustEnum(l)
		case "const", "static":
			findRustConstant(l)
		case "macro_rules":
			if l.peek() == '!' {
				l.next()
				defineRustName(l, Macro)
			}
		case "extern":
			if l.peek() == '"' {
				l.next()
			}
			if l.peek() == '{' {
				l.next()
				foreignDepth = l.depth
			}
		}
	}
}

// isRustItemStart tells the keyword of "union bits {" from the variable of "for union in <T>::all()".
func isRustItemStart(l *lexer) bool {
	return l.startsLine || l.follows("pub") || isAnyOf(l.previous.kind, ')', ']', '}', '{', ';')
}

func defineRustName(l *lexer, kind Kind) {
	l.next()
	if l.is("r") && l.at(l.end) == '#' {
		l.next()
		l.next()
	}
	l.define(l.token, kind)
}

func findRustEnum(l *lexer) {
	defineRustName(l, Type)
	if l.kind != word {
		return
	}
	skipToBody(l)
	if l.kind == '{' {
		findEnumerators(l)
	}
}

func findRustConstant(l *lexer) {
	before := l.previous.kind
	if before == '*' || before == '<' || before == ',' { // a pointer or a generic parameter
		return
	}
	kind := Constant
	if l.is("static") {
		kind = Variable
	}
	l.next()
	if l.is("mut") || l.is("ref") {
		l.next()
	}
	if l.is("fn") {
		defineRustName(l, Function)
	} else if l.peek() == ':' || l.peek() == '=' { // Flags in a macro's call have no type.
		l.define(l.token, kind)
	}
}

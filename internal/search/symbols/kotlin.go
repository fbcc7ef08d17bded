package symbols

func findKotlin(l *lexer) {
	parentheses := 0
	entriesDepth := -1 // the depth of an enum's braces, from its keyword until its entries end
	for l.next() {
		switch l.kind {
		case '(':
			parentheses++
		case ')':
			parentheses = max(parentheses-1, 0)
		case '}':
			if l.depth < entriesDepth && parentheses == 0 {
				entriesDepth = -1
			}
		}
		if l.depth == entriesDepth && parentheses == 0 && !readKotlinEntry(l) {
			entriesDepth = -1
		}
		if l.kind != word || l.previous.kind == '.' || l.previous.kind == scope {
			continue
		}
		switch string(l.bytesOf(l.token)) {
		case "fun":
			l.define(kotlinName(l), Function)
		case "typealias":
			l.defineNext(Alias)
		case "class", "interface", "object":
			if l.follows("enum") {
				entriesDepth = l.depth + 1
			}
			c := l.peek()
			if l.classes[c] == letter || c == '`' {
				l.defineNext(Type)
			}
		case "val", "var":
			findKotlinProperty(l, l.depth == 0 && parentheses == 0)
		}
	}
}

// readKotlinEntry reads a token directly within an enum's braces, and reports whether more entries may follow.
func readKotlinEntry(l *lexer) bool {
	switch {
	case l.kind == ';', l.is("fun"), l.is("val"), l.is("companion"):
		return false
	case l.kind == '@':
		skipAnnotation(l)
	case l.kind == word:
		l.define(l.token, Constant)
	}
	return true
}

// kotlinName returns the name after fun or val, which may follow type parameters and a receiver's type.
func kotlinName(l *lexer) (name token) {
	if l.is("fun") && l.hasAt(l.pastBlanks(l.end), "interface ") {
		return token{}
	}
	for {
		c := l.peek()
		switch {
		case c == '<':
			l.next()
			skipAngles(l)
		case c == '.' || c == '?':
			l.next()
			name = token{}
		case c == '(' && name.kind != word: // a receiver that is a function's type, or an anonymous function
			l.next()
			l.skipGroup()
			if l.peek() != '.' {
				return token{}
			}
		case (l.classes[c] == letter || c == '`') && name.kind != word:
			l.next()
			name = l.token
		default:
			return name
		}
	}
}

func findKotlinProperty(l *lexer, topLevel bool) {
	isConst, isValue := l.follows("const"), l.is("val")
	name := kotlinName(l)
	switch {
	case isConst, isValue && l.isCapitalized(name):
		l.define(name, Constant)
	case topLevel:
		l.define(name, Variable)
	}
}

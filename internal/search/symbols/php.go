package symbols

func findPHP(l *lexer) {
	enumDepth := -1 // that of the last enum's members
	for l.next() {
		if l.kind == '}' && l.depth < enumDepth {
			enumDepth = -1
		}
		if l.kind != word || l.previous.kind == scope || l.previous.kind == arrow && l.text[l.previous.start] == '-' {
			continue
		}
		switch string(l.bytesOf(l.token)) {
		case "use": // It may import a function or a constant.
			if l.peek() != '(' {
				l.next()
			}
		case "function", "Function", "FUNCTION":
			if l.peek() == '&' {
				l.next()
			}
			if l.classes[l.peek()] == letter && l.next() && l.peek() == '(' {
				l.define(l.token, Function)
			}
		case "class", "interface", "trait", "enum", "Class":
			isEnum := l.is("enum")
			if l.follows("new") || l.classes[l.peek()] != letter {
				continue
			}
			l.defineNext(Type)
			if isEnum {
				enumDepth = l.depth + 1
			}
		case "case":
			if l.depth == enumDepth {
				l.defineNext(Constant)
			}
		case "const":
			findPHPConstants(l)
		case "define":
			findPHPDefine(l)
		}
	}
}

// findPHPConstants reads "const type A = 1, B = 2;".
func findPHPConstants(l *lexer) {
	for l.next() && l.kind != ';' && l.kind != ':' && l.kind != '(' {
		if l.kind != '=' {
			continue
		}
		l.define(l.previous, Constant)
		skipExpression(l)
		if l.kind != ',' {
			return
		}
	}
}

// findPHPDefine reads define('NAME', ...).
func findPHPDefine(l *lexer) {
	if l.peek() != '(' {
		return
	}
	l.next()
	c := l.peek()
	if c != '"' && c != '\'' {
		return
	}
	l.next()
	name := token{start: l.start + 1, end: l.end - 1, kind: word}
	if name.start < name.end && l.wordEnd(name.start) == name.end && l.text[name.start] != '$' && l.peek() == ',' {
		l.define(name, Constant)
	}
}

func (l *lexer) phpOpenerAt(i int) (kind byte, end int) {
	switch {
	case l.hasAt(i, "?>"):
		return ';', l.pastHTML(i)
	case l.hasAt(i, "<<<"):
		return literal, l.openHeredoc(l.pastBlanks(i+3), true)
	}
	return l.text[i], i + 1
}

// pastHTML returns the offset where PHP's code next begins.
func (in *input) pastHTML(i int) int {
	i = in.past(i, "<?")
	for in.hasAt(i, "xml") {
		i = in.past(i, "<?")
	}
	return i
}

package symbols

import "strings"

func findScala(l *lexer) {
	enumIndent := -1 // that of the enum whose cases may follow. Scala 3 needs no braces.
	indent := 0
	for l.next() {
		if l.startsLine {
			indent = column(l)
			if indent <= enumIndent && l.kind != ')' {
				enumIndent = -1
			}
		}
		if l.kind != word || l.previous.kind == '.' {
			continue
		}
		switch string(l.bytesOf(l.token)) {
		case "def":
			findScalaMethod(l)
		case "class", "trait", "object":
			l.defineNext(Type)
		case "type":
			l.defineNext(Alias)
		case "enum":
			if l.precedesCapital() || l.precedesNameAnd(':', '{', '[', '(') && l.startsLine {
				enumIndent = indent
				l.defineNext(Type)
			}
		case "case":
			if enumIndent >= 0 && (l.precedesCapital() || l.precedesNameAnd(',', '\n', '\r', '}', '(')) {
				findCases(l)
			}
		case "val":
			// Constants are capitalized by convention. With parentheses, the name is a pattern's.
			if l.precedesCapital() && l.next() && l.peek() != '(' && l.peek() != '.' {
				l.define(l.token, Constant)
			}
		case "given":
			isNamed := isLower(l.peek()) || l.precedesNameAnd(':')
			if isNamed && l.next() && strings.IndexByte(":[(", l.peek()) >= 0 {
				l.define(l.token, Constant)
			}
		}
	}
}

func findScalaMethod(l *lexer) {
	l.next()
	if !l.is("this") {
		l.define(l.token, Function)
	}
}

// findCases reads the names after a case of Scala or Swift, unless it turns out to be a pattern's.
func findCases(l *lexer) {
	before := len(l.found)
	for {
		l.defineNext(Constant)
		if l.peek() == '(' {
			l.next()
			l.skipGroup()
		}
		if l.grammar == Swift && l.peekAssignment() {
			l.next()
			l.next()
		}
		if l.peek() != ',' {
			break
		}
		l.next()
	}
	rest := l.pastBlanks(l.end)
	if l.hasAt(rest, "=>") || l.hasAt(rest, "if ") || strings.IndexByte("|.:@", l.at(rest)) >= 0 {
		l.found = l.found[:before]
	}
}

// column returns how many blanks stand before a token that starts a line.
func column(l *lexer) int {
	i := l.start
	for l.at(i-1) == ' ' || l.at(i-1) == '\t' {
		i--
	}
	return l.start - i
}

// mayBeginXML goes by what stands right before a <.
func (in *input) mayBeginXML(i int) bool {
	return in.at(i-1) <= ' ' || isAnyOf(in.at(i-1), '(', '{', '>')
}

// scalaOpenerAt reads the literals of XML that are no elements.
func (l *lexer) scalaOpenerAt(i int) (kind byte, end int) {
	end = l.pastXMLText(i)
	if end == i {
		return l.text[i], i + 1
	}
	return literal, end
}

// pastXMLText returns the end of what is text in Scala's XML and wouldn't be in JSX, or else i.
func (l *lexer) pastXMLText(i int) int {
	switch {
	case l.jsx.isInTag():
		return l.jsxNameEnd(i)
	case l.hasAt(i, "{{"), l.hasAt(i, "}}"), l.hasAt(i, "=>"):
		return i + 2
	case l.hasAt(i, "<!--"):
		return l.past(i, "-->")
	case l.hasAt(i, "<![CDATA["):
		return l.past(i, "]]>")
	case l.hasAt(i, "<xml:unparsed>"):
		return l.past(i, "</xml:unparsed>")
	case l.hasAt(i, "<?") && l.isWordAt(i+2):
		return l.past(i, "?>")
	}
	return i
}

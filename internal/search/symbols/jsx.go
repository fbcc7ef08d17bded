package symbols

// An element of JSX is read as a group: its first < is a token of the kind (, and its last > one of the kind ). Between them are
// the names in its tags, the code in its braces, and the elements within it. Its prose and its attributes' strings have no tokens.
// Scala's XML is read alike, but the names in its tags are text too.

// jsxMode says what the lexer is in.
type jsxMode uint8

const (
	inCode jsxMode = iota
	inProse
	inOpeningTag
	inClosingTag
)

// jsxPlace is a mode, with the elements that have opened since the last code, and the depth of braces at the first of them.
type jsxPlace struct {
	mode            jsxMode
	elements, depth int
}

type jsxState struct {
	jsxPlace
	// outer has the place to go back to after each open brace of JSX.
	outer [maxNesting / 2]jsxPlace
	open  int
	// wasted is the bytes that were read for an element which turned out to be none.
	wasted   int
	isBroken bool
}

func (j *jsxState) isInElement() bool { return j.mode != inCode || j.open > 0 }

func (j *jsxState) isInTag() bool { return j.mode >= inOpeningTag }

// beginsElement reports whether the < at i does. TypeScript's <T>value and <T>(a: T) => a begin alike,
// so an outermost one is read to its end first.
func (l *lexer) beginsElement(i int) bool {
	name := l.text[i+1 : l.jsxNameEnd(i+1)]
	after := i + 1 + len(name)
	hasTypeParameters := l.at(after) == ',' || l.hasAt(after, " extends ") || l.hasAt(after, " = ") || string(name) == "const"
	if l.classes[l.at(i+1)] != letter && l.at(i+1) != '>' || hasTypeParameters {
		return false
	}
	if l.grammar == Scala && !l.mayBeginXML(i) || l.grammar != Scala && !l.expectsOperand() && !l.endsCondition() {
		return false
	}
	if l.jsx.open > 0 {
		return true
	}
	const mostRereadings, leastAllowance = 4, 64 << 10 // These keep the time linear.
	if l.jsx.wasted > leastAllowance+mostRereadings*i {
		return false
	}
	current, previous, depth, names := l.token, l.previous, l.depth, l.names
	l.names, l.end, l.jsx.isBroken = nil, i+1, false
	l.enterElement()
	lastTag := i
	for l.jsx.isInElement() && !l.jsx.isBroken && l.next() {
		if l.kind == '/' && l.jsx.mode == inClosingTag {
			lastTag = l.end - 1
		}
	}
	endsInString := l.grammar != Scala && isAnyOf(l.at(l.end), '"', '\'', '`', '<')
	isWhole := !l.jsx.isInElement() && !l.jsx.isBroken && !endsInString && l.hasAt(l.pastBlanks(lastTag+1), string(name))
	if !isWhole {
		l.jsx.wasted += l.end - i
	}
	l.token, l.previous, l.depth, l.names = current, previous, depth, names
	l.jsx.jsxPlace, l.jsx.open = jsxPlace{}, 0
	return isWhole
}

func (l *lexer) enterElement() { l.jsx.jsxPlace = jsxPlace{inOpeningTag, 1, l.depth} }

// jsxNameEnd is wordEnd for a name that may have hyphens, as aria-label does.
func (in *input) jsxNameEnd(i int) int {
	for in.isWordAt(i) || in.at(i) == '-' {
		i++
	}
	return i
}

// nextInJSX is next outside code.
func (l *lexer) nextInJSX() bool {
	for i := l.end; i < len(l.text); {
		kind, end := l.jsxTokenAt(i)
		if kind != comment {
			l.token = token{start: i, end: end, kind: kind}
			return true
		}
		i = end
	}
	l.token = token{start: len(l.text), end: len(l.text), kind: endOfText, startsLine: true}
	return false
}

func (l *lexer) jsxTokenAt(i int) (kind byte, end int) {
	j, c := &l.jsx, l.text[i]
	if l.grammar == Scala {
		if end := l.pastXMLText(i); end > i {
			return comment, end
		}
	}
	switch {
	case c == '{' && j.open < len(j.outer):
		j.outer[j.open], j.mode = j.jsxPlace, inCode
		j.open++
		l.depth++
		return c, i + 1
	case j.isInTag():
		return l.tagTokenAt(i)
	case l.hasAt(i, "</"):
		j.mode = inClosingTag
		return '/', i + 2
	case c == '<':
		j.mode = inOpeningTag
		j.elements++
		return '(', i + 1
	case c == '{', c == '}', l.hasAt(i, "=>"):
		j.isBroken = true
		return literal, i + 1
	}
	return comment, i + 1
}

func (l *lexer) tagTokenAt(i int) (kind byte, end int) {
	j, c := &l.jsx, l.text[i]
	switch {
	case l.classes[c] == letter:
		return word, l.jsxNameEnd(i)
	case c == '.':
		return c, i + 1
	case c == '"', c == '\'':
		return comment, l.past(i+1, delimiter(c))
	case l.hasAt(i, "//"):
		return comment, l.lineEnd(i)
	case l.hasAt(i, "/*"):
		return comment, l.pastBlockComment(i)
	case c == '/':
		j.mode = inClosingTag
	case c == '<' && l.kind == word && l.end == i: // Type arguments are code.
		return l.typeArgumentsAt(i)
	case c == '>' && j.mode == inOpeningTag:
		j.mode = inProse
	case c == '>':
		j.elements--
		j.mode = inProse
		if j.elements == 0 {
			j.mode = inCode
		}
		return ')', i + 1
	case c > ' ' && c != '=' && c != ':':
		j.isBroken = true
		return literal, i + 1
	}
	return comment, i + 1
}

// typeArgumentsAt reads those of <List<Item> a="b">, which are one token.
func (l *lexer) typeArgumentsAt(start int) (kind byte, end int) {
	const longest = 1024
	open := 1
	for end = start + 1; open > 0 && end < min(len(l.text), start+longest); end++ {
		if l.text[end] == '<' {
			open++
		} else if l.text[end] == '>' && l.text[end-1] != '=' {
			open--
		}
	}
	if l.names != nil {
		inTag := l.jsx
		l.jsx.mode, l.jsx.open = inCode, 0
		l.names.readSpan(start+1, end-1)
		l.jsx = inTag
	}
	return literal, end
}

// leaveJSXBraces goes back to an element if the } that was just counted ends its code.
func (l *lexer) leaveJSXBraces() {
	j := &l.jsx
	if j.open > 0 && j.outer[j.open-1].depth == l.depth {
		j.open--
		j.jsxPlace = j.outer[j.open]
	}
}

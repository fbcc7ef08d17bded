package symbols

import "strings"

// openAt reads what begins at a byte of the class opener.
func (l *lexer) openAt(i int) (kind byte, end int) {
	switch l.text[i] {
	case '"':
		return literal, l.pastDoubleQuoted(i)
	case '\'':
		return literal, l.pastSingleQuoted(i)
	case '`':
		return l.backquoteAt(i)
	case '/':
		return l.slashAt(i)
	case '#':
		return l.hashAt(i)
	}
	switch l.grammar {
	case Ruby:
		return l.rubyOpenerAt(i)
	case PHP:
		return l.phpOpenerAt(i)
	default:
		return l.shellOpenerAt(i)
	}
}

// quoting describes a kind of string.
type quoting struct {
	closer        string
	nests         byte   // an opening bracket that needs a closer of its own
	interpolation string // what begins code within the string; it ends in a bracket
	raw           bool   // a backslash escapes nothing
	oneLine       bool   // a newline ends the string, so that a stray quote hides little
	expands       expansion
}

// pastString returns the end of a string whose contents begin at i.
func (l *lexer) pastString(i int, q quoting) int {
	text := l.text
	closer, interpolation := q.closer[0], q.closer[0]
	if q.interpolation != "" {
		interpolation = q.interpolation[0]
	}
	expands := l.names != nil && q.expands != noExpansion
	for open := 1; i < len(text); i++ {
		if expands {
			if end := l.names.pastExpansion(i, q.expands); end > i {
				i = end - 1
				continue
			}
		} else {
			i = pastPlainBytes(text, i, closer, interpolation, q.nests)
		}
		c := text[i]
		switch {
		case q.interpolation != "" && l.hasAt(i, q.interpolation):
			i = l.pastInterpolation(i+len(q.interpolation)) - 1
		case c == '\\' && !q.raw:
			i = l.pastEscape(i) - 1
		case c == '\n' && q.oneLine:
			return i
		case l.hasAt(i, q.closer):
			open--
			if open == 0 {
				return i + len(q.closer)
			}
		case c == q.nests && c != 0:
			open++
		}
	}
	return len(text)
}

// pastPlainBytes returns the offset of the next backslash, newline or one of three marks, or else of the text's last byte.
func pastPlainBytes(text []byte, i int, a, b, c byte) int {
	for ; i < len(text)-1; i++ {
		if next := text[i]; next == a || next == b || next == c || next == '\\' || next == '\n' {
			break
		}
	}
	return i
}

// pastInterpolation returns the end of the code in a string, which begins at i, after an opening bracket.
func (l *lexer) pastInterpolation(i int) int {
	switch {
	case l.grammar == CSharp && l.at(i) == '{': // {{ stands for a brace.
		return i + 1
	case l.grammar == Scala && l.at(i-3) == '$': // $$ stands for a dollar sign.
		return i
	case l.nesting == maxNesting:
		return i
	}
	opening, closing := l.text[i-1], closingBracket(l.text[i-1])
	current, previous, depth := l.token, l.previous, l.depth
	l.token = token{start: i - 1, end: i, kind: opening}
	l.nesting++
	for open := 1; open > 0 && l.next(); {
		switch l.kind {
		case opening:
			open++
		case closing:
			open--
		}
		if l.names != nil {
			l.names.readToken()
		}
	}
	l.nesting--
	end := l.end
	l.token, l.previous, l.depth = current, previous, depth
	return end
}

// closingBracket returns the partner of an opening bracket. Any other delimiter closes itself.
func closingBracket(c byte) byte {
	n := strings.IndexByte("([{<", c)
	if n >= 0 {
		return ")]}>"[n]
	}
	return c
}

// pastTripleQuoted reads a string in """. Quotes just before the closing three belong to it.
func (l *lexer) pastTripleQuoted(i int, q quoting) int {
	q.closer = `"""`
	end := l.pastString(i+3, q)
	for q.raw && l.at(end) == '"' {
		end++
	}
	return end
}

func (l *lexer) pastDoubleQuoted(i int) int {
	triple := l.hasAt(i, `"""`)
	q := quoting{closer: `"`, oneLine: !triple, expands: expansions[l.grammar]}
	switch l.grammar {
	case Python:
		if l.names != nil && l.names.opensFormattedString(i) {
			q.expands = pythonFields
		}
	case C:
		if l.at(i-1) == 'R' && (!l.isWordAt(i-2) || strings.IndexByte("8uUL", l.at(i-2)) >= 0) {
			return l.pastRawC(i)
		}
		q.oneLine, triple = true, false
	case Go, JavaScript:
		q.oneLine, triple = true, false
	case CSharp:
		return l.pastCSharpString(i)
	case Kotlin:
		q.interpolation, q.raw = "${", triple
	case Scala:
		q.raw = triple
		if l.isWordAt(i - 1) {
			q.interpolation, q.expands = "${", dollarNames
		}
	case Swift:
		if l.at(i-1) == '#' {
			return l.pastHashQuoted(i)
		}
		q.interpolation = `\(`
	case Rust:
		if l.at(i-1) == '#' || l.at(i-1) == 'r' {
			return l.pastHashQuoted(i)
		}
		q.oneLine, triple = false, false
	case Ruby:
		q.interpolation, q.oneLine, triple = "#{", false, false
	case Shell:
		q.interpolation, q.oneLine, triple = "$(", false, false
	case PHP:
		q.oneLine, triple = false, false
	}
	if triple {
		return l.pastTripleQuoted(i, q)
	}
	return l.pastString(i+1, q)
}

// pastRawC reads R"delimiter( ... )delimiter".
func (l *lexer) pastRawC(quote int) int {
	const maxDelimiter = 16 // by the C++ standard
	open := quote + 1
	for l.at(open) != '(' {
		if open > quote+maxDelimiter {
			return l.pastString(quote+1, quoting{closer: `"`, oneLine: true})
		}
		open++
	}
	return l.past(open, ")"+string(l.text[quote+1:open])+`"`)
}

// pastHashQuoted reads a raw string of Rust or Swift, which ends with as many # as stand before it.
func (l *lexer) pastHashQuoted(quote int) int {
	const longestCloser = `"""################`
	hashes := 0
	for l.at(quote-1-hashes) == '#' && 3+hashes < len(longestCloser) {
		hashes++
	}
	if l.grammar == Swift && l.hasAt(quote, "\"\"\"\n") {
		return l.past(quote+3, longestCloser[:3+hashes])
	}
	return l.past(quote+1, longestCloser[2:3+hashes])
}

func (l *lexer) pastCSharpString(i int) int {
	prefixedBy := func(c, other byte) bool { return l.at(i-1) == c || l.at(i-1) == other && l.at(i-2) == c }
	verbatim := prefixedBy('@', '$')
	if !verbatim && l.hasAt(i, `"""`) {
		const longestCloser = `""""""""""""""""`
		quotes := 3
		for l.at(i+quotes) == '"' && quotes < len(longestCloser) {
			quotes++
		}
		return l.past(i+quotes, longestCloser[:quotes])
	}
	q := quoting{closer: `"`, raw: verbatim, oneLine: !verbatim}
	if prefixedBy('$', '@') {
		q.interpolation = "{"
	}
	end := l.pastString(i+1, q)
	for verbatim && l.at(end) == '"' { // "" stands for a quote.
		end = l.pastString(end+1, q)
	}
	return end
}

func (l *lexer) pastSingleQuoted(i int) int {
	q := quoting{closer: "'", oneLine: true}
	switch l.grammar {
	case C:
		if l.separatesDigits(i) {
			return l.wordEnd(i + 1)
		}
	case Rust, Scala:
		if l.at(i+1) != '\\' && l.at(i+1) < 0x80 && l.at(i+2) != '\'' { // a lifetime, a label or a symbol
			return l.wordEnd(i + 1)
		}
	case JavaScript:
		if l.kind == word && l.end == i && l.isWordAt(i+1) && !l.expectsOperand() && !l.is("from") { // an apostrophe in JSX
			return i + 1
		}
	case Python:
		if l.names != nil && l.names.opensFormattedString(i) {
			q.expands = pythonFields
		}
		if l.hasAt(i, "'''") {
			return l.pastString(i+3, quoting{closer: "'''", expands: q.expands})
		}
	case Ruby, PHP:
		q.oneLine = false
	case Shell:
		q.oneLine, q.raw = false, l.at(i-1) != '$'
	}
	return l.pastString(i+1, q)
}

// separatesDigits reports whether a quote is within a number, as in 1'000 and 0xdead'beef.
func (l *lexer) separatesDigits(quote int) bool {
	const longestNumber = 256 // It has room for 128 bits, each after a separator.
	start := quote
	for quote-start < longestNumber && (l.isWordAt(start-1) || isAnyOf(l.at(start-1), '\'', '.') && l.isWordAt(start-2)) {
		start--
	}
	return l.classes[l.at(start)] == digit && l.isWordAt(quote-1) && l.isWordAt(quote+1)
}

func (l *lexer) backquoteAt(i int) (kind byte, end int) {
	q := quoting{closer: "`", expands: expansions[l.grammar]}
	switch l.grammar {
	case Shell:
		if l.names != nil {
			return literal, l.names.pastShellBackquotes(i)
		}
	case Go:
		return literal, l.past(i+1, "`")
	case JavaScript:
		if l.isJSXText(i) {
			return '`', l.pastBackquotes(i)
		}
		q.interpolation = "${"
	case Ruby:
		if l.is("def") || l.kind == '.' || l.kind == ':' && l.end == i { // the method of that name
			return '`', i + 1
		}
	case Kotlin, Scala, Swift:
		end = l.pastString(i+1, quoting{closer: "`", raw: true, oneLine: true})
		if end > i+2 && l.text[end-1] == '`' {
			return word, end
		}
		return literal, end
	}
	return literal, l.pastString(i+1, q)
}

func (l *lexer) slashAt(i int) (kind byte, end int) {
	switch {
	case l.grammar == Ruby:
		if l.rubyExpectsOperand(i) {
			// No keyword is divided. Find doesn't use that, since its answers are stored.
			followsKeyword := l.names != nil && (l.is("if") || l.is("elsif") || l.is("unless") || l.is("when"))
			mayDivide := l.kind == word && l.at(i+1) != '\n' && !followsKeyword
			return literal, l.pastString(i+1, quoting{closer: "/", interpolation: "#{", oneLine: mayDivide, expands: rubyCode})
		}
	case l.at(i+1) == '/':
		return comment, l.pastLineComment(i)
	case l.at(i+1) == '*' && l.grammar == JavaScript && l.isJSXText(i):
		return literal, l.past(i, "<") - 1
	case l.at(i+1) == '*':
		return comment, l.pastBlockComment(i)
	case l.grammar == JavaScript && l.expectsOperand():
		return literal, l.pastRegex(i)
	}
	return '/', i + 1
}

func (l *lexer) hashAt(i int) (kind byte, end int) {
	switch {
	case l.grammar == C || l.grammar == CSharp:
		return l.directiveAt(i)
	case l.grammar == PHP && l.at(i+1) == '[': // an attribute
		return '#', i + 1
	case l.grammar == Shell && l.at(i-1) > ' ' && l.at(i-1) != ';': // $# or ${name#prefix}
		return '#', i + 1
	}
	return comment, l.pastLineComment(i)
}

func (l *lexer) pastLineComment(i int) int {
	if l.grammar == C {
		return l.splicedLineEnd(i)
	}
	if l.grammar != PHP {
		return l.lineEnd(i)
	}
	for i < len(l.text) && l.text[i] != '\n' && (l.text[i] != '?' || l.at(i+1) != '>') {
		i++
	}
	return i
}

func (l *lexer) pastBlockComment(i int) int {
	switch l.grammar {
	case Kotlin, Scala, Swift, Rust: // Their comments nest.
	default:
		return l.past(i+2, "*/")
	}
	open := 1
	i += 2
	for open > 0 && i < len(l.text) {
		// Every opening and closing has a slash, and slashes are rarer in comments than stars.
		from := i
		i = l.past(i, "/")
		if i-2 >= from && l.text[i-2] == '*' {
			open--
		} else if l.at(i) == '*' {
			open++
			i++
		}
	}
	return i
}

// pastEscape returns the end of a backslash and the byte or the line end that it hides.
func (l *lexer) pastEscape(backslash int) int {
	if l.hasAt(backslash, "\\\r\n") {
		return backslash + 3
	}
	return backslash + 2
}

// splicedLineEnd is lineEnd for C, where a backslash joins a line to the next.
func (l *lexer) splicedLineEnd(i int) int {
	end := l.lineEnd(i)
	for end < len(l.text) && (l.at(end-1) == '\\' || l.at(end-1) == '\r' && l.at(end-2) == '\\') {
		end = l.lineEnd(end + 1)
	}
	return end
}

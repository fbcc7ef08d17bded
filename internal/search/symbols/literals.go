package symbols

import (
	"strings"
	"unicode/utf8"
)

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
	case Shell:
		return l.shellOpenerAt(i)
	case Scala:
		if l.mayBeginXML(i) {
			return l.scalaOpenerAt(i)
		}
	}
	return l.text[i], i + 1
}

// quoting describes a kind of string.
type quoting struct {
	closer        string
	nests         byte   // an opening bracket that needs a closer of its own
	interpolation string // what begins code within the string; it ends in a bracket
	raw           bool   // a backslash escapes nothing
	oneLine       bool   // a newline ends the string, so that a stray quote hides little
	expands       expansion
	dollars       int // how many it takes to begin a name, in Kotlin's $$"..."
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
		if expands && (q.dollars == 0 || l.countBefore(i+1, '$') >= q.dollars) {
			if end := l.names.pastExpansion(i, q.expands); end > i {
				i = end - 1
				continue
			}
		} else if !expands {
			i = pastPlainBytes(text, i, closer, interpolation, q.nests)
		}
		c := text[i]
		switch {
		case c == '$' && l.grammar == Scala && q.interpolation != "" && (l.at(i+1) == '$' || l.at(i+1) == '"' && q.oneLine): // an escape
			i++
		case l.grammar == Shell && q.interpolation != "" && l.hasAt(i, "${"):
			i = l.pastShellBraces(i+2) - 1
		case q.interpolation != "" && l.hasAt(i, q.interpolation):
			i = l.pastInterpolation(i+len(q.interpolation)) - 1
		case c == '\\' && l.grammar == Scala && l.at(i+1) == '$': // That is no escape.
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
	case l.nesting == maxNesting:
		return i
	}
	opening, closing := l.text[i-1], closingBracket(l.text[i-1])
	current, previous, depth := l.token, l.previous, l.depth
	l.token = token{start: i - 1, end: i, kind: opening}
	l.nesting++
	l.depth++ // So the closing brace ends no code of JSX.
	for open, groups, cases := 1, 0, 0; open > 0 && l.next(); {
		switch l.kind {
		case opening:
			open++
		case closing:
			if open > 1 || cases == 0 { // A shell's pattern ends with a lone ).
				open--
			}
		case word:
			if l.grammar == Shell && l.is("case") && startsCommand(l) {
				cases++
			} else if cases > 0 && l.is("esac") {
				cases--
			}
		case '(', '[':
			groups++
		case ')', ']':
			groups--
		case ':':
			if l.grammar == CSharp && open == 1 && groups == 0 {
				l.end = l.formatEnd(l.end)
			}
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

// formatEnd returns the end of the format in C#'s {value:format}, which is text.
func (in *input) formatEnd(i int) int {
	for i < len(in.text) && !isAnyOf(in.text[i], '}', '\n') {
		i++
	}
	return i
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
		if l.at(i-1) == 'R' && l.followsWord(i, "R", "u8R", "uR", "UR", "LR") {
			return l.pastRawC(i)
		}
		q.oneLine, triple = true, false
	case Go, JavaScript:
		q.oneLine, triple = true, false
	case CSharp:
		return l.pastCSharpString(i)
	case Kotlin:
		q.interpolation, q.raw = "${", triple
		if dollars := l.countBefore(i, '$'); dollars > 1 {
			q.interpolation, q.dollars = strings.Repeat("$", dollars)+"{", dollars
		}
	case Scala:
		q.raw = triple
		if l.isWordAt(i-1) && !l.followsWord(i, "case", "else", "return", "then", "yield") {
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

// countBefore returns how many of a sign stand right before i. Rust allows 255 of them, which is the most.
func (in *input) countBefore(i int, sign byte) (count int) {
	const most = 255
	for count < most && in.at(i-1-count) == sign {
		count++
	}
	return count
}

// pastHashQuoted reads a raw string of Rust or Swift, which ends with as many # as stand before it. In Swift, \#( then begins code.
func (l *lexer) pastHashQuoted(quote int) int {
	hashes := strings.Repeat("#", l.countBefore(quote, '#'))
	if l.grammar == Rust {
		return l.past(quote+1, `"`+hashes)
	}
	quotes := `"`
	if l.hasAt(quote, `"""`) && isAnyOf(l.at(l.pastBlanks(quote+3)), '\n', '\r') {
		quotes = `"""`
	}
	return l.pastString(quote+len(quotes), quoting{closer: quotes + hashes, interpolation: `\` + hashes + "(", raw: true})
}

// pastSwiftRegex returns the end of the #/regex/# or the /regex/ at a slash, or else the slash's own offset.
func (l *lexer) pastSwiftRegex(slash int) int {
	if hashes := l.countBefore(slash, '#'); hashes > 0 {
		return l.pastString(slash+1, quoting{closer: "/" + strings.Repeat("#", hashes)})
	}
	before := slash - l.countBefore(slash, ' ')
	expectsOperand := isAnyOf(l.at(before-1), '=', '(', '[', '{', ',', ':', '\n', '\t') || l.followsWord(before, "return", "try", "case", "in")
	if !expectsOperand || isAnyOf(l.at(slash+1), ' ', '/', '*', ')', ',', '=') {
		return slash
	}
	end := l.pastString(slash+1, quoting{closer: "/", oneLine: true})
	if l.text[end-1] != '/' || l.text[end-2] == ' ' {
		return slash
	}
	return end
}

// pastRawCSharp reads a string in three or more quotes. As many braces begin code as there are $ before it.
func (l *lexer) pastRawCSharp(start int) int {
	i := start
	for l.at(i) == '"' && i-start < maxName {
		i++
	}
	closer, dollars := string(l.text[start:i]), l.countBefore(start, '$')
	for i < len(l.text) && !l.hasAt(i, closer) {
		i++
		if dollars > 0 && l.at(i) != '{' && l.countBefore(i, '{') >= dollars {
			i = l.pastInterpolation(i)
		}
	}
	return min(i+len(closer), len(l.text))
}

func (l *lexer) pastCSharpString(i int) int {
	prefixedBy := func(c, other byte) bool { return l.at(i-1) == c || l.at(i-1) == other && l.at(i-2) == c }
	verbatim := prefixedBy('@', '$')
	if !verbatim && l.hasAt(i, `"""`) {
		return l.pastRawCSharp(i)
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
		_, size := utf8.DecodeRune(l.text[i+1:])
		if l.at(i+1) != '\\' && l.at(i+1+size) != '\'' { // a lifetime, a label or a symbol
			return l.wordEnd(i + 1)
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
		q.oneLine, q.raw = false, l.at(i-1) != '$' || l.at(i-2) == '\\'
	}
	return l.pastString(i+1, q)
}

// separatesDigits reports whether a quote is within a number, as in 1'000 and 0xdead'beef.
func (in *input) separatesDigits(quote int) bool {
	const longestNumber = 256 // It has room for 128 bits, each after a separator.
	start := quote
	for quote-start < longestNumber && (in.isWordAt(start-1) || isAnyOf(in.at(start-1), '\'', '.') && in.isWordAt(start-2)) {
		start--
	}
	return in.classes[in.at(start)] == digit && in.isWordAt(quote-1) && in.isWordAt(quote+1)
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
		q.interpolation = "${"
	case Ruby:
		if l.is("def") || l.kind == '.' || l.kind == ':' && l.end == i { // the method of that name
			return '`', i + 1
		}
		q.interpolation = "#{"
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
	if l.grammar == Swift {
		if end := l.pastSwiftRegex(i); end > i {
			return literal, end
		}
	}
	switch {
	case l.grammar == Ruby:
		if l.rubyExpectsOperand(i) {
			mayDivide := l.kind == word && l.at(i+1) != '\n' && !l.precedesRubyOperand()
			return literal, l.pastString(i+1, quoting{closer: "/", interpolation: "#{", oneLine: mayDivide, expands: rubyCode})
		}
	case l.at(i+1) == '/':
		return comment, l.pastLineComment(i)
	case l.at(i+1) == '*':
		return comment, l.pastBlockComment(i)
	case l.grammar == JavaScript && (l.expectsOperand() || l.beginsRegexStatement(i)):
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
	case l.grammar == Shell && !l.beginsShellComment(i):
		return '#', i + 1
	}
	return comment, l.pastLineComment(i)
}

func (in *input) pastLineComment(i int) int {
	if in.grammar == C {
		return in.splicedLineEnd(i)
	}
	if in.grammar != PHP {
		return in.lineEnd(i)
	}
	for i < len(in.text) && in.text[i] != '\n' && (in.text[i] != '?' || in.at(i+1) != '>') {
		i++
	}
	return i
}

func (in *input) pastBlockComment(i int) int {
	switch in.grammar {
	case Kotlin, Scala, Swift, Rust: // Their comments nest.
	default:
		return in.past(i+2, "*/")
	}
	open := 1
	i += 2
	for open > 0 && i < len(in.text) {
		// Every opening and closing has a slash, and slashes are rarer in comments than stars.
		from := i
		i = in.past(i, "/")
		if i-2 >= from && in.text[i-2] == '*' {
			open--
		} else if in.at(i) == '*' {
			open++
			i++
		}
	}
	return i
}

// pastEscape returns the end of a backslash and the byte or the line end that it hides.
func (in *input) pastEscape(backslash int) int {
	if in.hasAt(backslash, "\\\r\n") {
		return backslash + 3
	}
	return backslash + 2
}

// splicedLineEnd is lineEnd for C, where a backslash joins a line to the next.
func (in *input) splicedLineEnd(i int) int {
	end := in.lineEnd(i)
	for end < len(in.text) && (in.at(end-1) == '\\' || in.at(end-1) == '\r' && in.at(end-2) == '\\') {
		end = in.lineEnd(end + 1)
	}
	return end
}

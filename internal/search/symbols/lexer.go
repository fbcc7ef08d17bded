package symbols

import (
	"unicode/utf8"
)

// A token's kind is one of these, or else the punctuation character itself.
const (
	endOfText byte = 0
	word      byte = 'a' // a name or a keyword
	literal   byte = '0' // a number, a string or a regex
	arrow     byte = 'r' // => or ->
	scope     byte = 's' // ::
	compare   byte = 'c' // == or =~
	branch    byte = 'b' // an #else that changed the depth of braces
	comment   byte = 'n' // never the current token
)

// maxNesting bounds every stack and every recursion. What lies deeper is skipped.
const maxNesting = 64

// maxName is the longest name that counts. It bounds the cost of a rule that looks at one name many times.
const maxName = 255

// mostFound leaves room for the repeats that Find drops.
const mostFound = 2 * MaxDefinitions

type token struct {
	start, end int
	kind       byte
	startsLine bool
}

// lexer splits a text into tokens, and collects the definitions. It reads little of a text more than twice, which keeps time linear.
type lexer struct {
	token          // the current one
	previous token // the one before it
	depth    int   // braces that are open after the current token

	input
	found []Definition
	// foundEarlier counts those of found that are of other texts.
	foundEarlier int
	// rereadTo is the end of the last text that was read a second time. None is read a third.
	rereadTo int

	nesting      int // how deep the recursion is, through scopes and through code within strings
	heredocs     heredocs
	conditionals conditionals
	jsx          jsxState
	// names is set if the code within strings and directives is wanted too.
	names *nameReader
}

func newLexer(g Grammar, text []byte) *lexer {
	return &lexer{input: newInput(g, text)}
}

// readCode calls read at the start of the text's code, or of each script of a component.
func (l *lexer) readCode(read func()) {
	if l.grammar == Component {
		l.grammar = JavaScript
		eachScript(l, func(*lexer) { read() })
	} else {
		l.begin()
		read()
	}
}

// byteClass says what a byte may begin. Loops compare classes, so their order matters.
type byteClass uint8

const (
	letter byteClass = iota
	digit
	space
	punctuation
	operator // may begin a token of two characters
	newline
	brace
	opener // may begin a comment, a literal or a directive
)

var byteClasses = func() (all [Component + 1][256]byteClass) {
	openers := [...]string{
		C: "/#", CSharp: "/#", Go: "/`", Java: "/", Kotlin: "/`", Scala: "/`<", Swift: "/`", JavaScript: "/`<",
		Python: "#", Ruby: "#/`%<?$=", PHP: "/#`<?", Rust: "/!", Shell: "#`<\\({", Component: "/`<",
	}
	letters := [...]string{C: "$", Java: "$", Kotlin: "$", Scala: "$", JavaScript: "$", PHP: "$", Shell: "-:.+@/$", Component: "$"}
	for g := range all {
		set := func(class byteClass, members string) {
			for _, c := range []byte(members) {
				all[g][c] = class
			}
		}
		for c := range byte(' ' + 1) {
			all[g][c] = space
		}
		set(newline, "\n")
		set(digit, "0123456789")
		set(punctuation, "!#$%&()*+,./;<>?@[\\]^`|~\x7f")
		set(operator, "=-:")
		set(brace, "{}")
		set(opener, `"'`+openers[g])
		set(letter, letters[g])
	}
	return all
}()

// begin moves past what precedes the code.
func (l *lexer) begin() {
	switch {
	case l.grammar == PHP:
		l.end = l.pastHTML(0)
	case l.hasAt(0, "#!/"), l.hasAt(0, "#! "):
		l.end = l.lineEnd(0)
	}
}

// next moves to the next token, and reports whether there is one.
func (l *lexer) next() bool {
	l.previous = l.token
	if l.jsx.mode != inCode {
		return l.nextInJSX()
	}
	text, classes := l.text, l.classes
	startsLine := l.end == 0
	for i := l.end; i < len(text); {
		kind, end := text[i], i+1
		switch classes[kind] {
		case space:
			for end < len(text) && text[end] == ' ' {
				end++
			}
			i = end
			continue
		case newline:
			startsLine = true
			i = end
			if l.heredocs.count > 0 {
				i = l.pastHeredocs(i)
			}
			continue
		case letter:
			if kind >= utf8.RuneSelf && l.rareBlankAt(i) > 0 {
				i += l.rareBlankAt(i)
				continue
			}
			kind, end = word, l.wordEnd(end)
		case digit:
			kind, end = literal, l.wordEnd(end)
		case operator:
			kind, end = l.operatorAt(i)
		case brace:
			l.countBrace(kind)
		case opener:
			kind, end = l.openAt(i)
			if kind == '<' && (l.grammar == JavaScript || l.grammar == Scala) && l.beginsElement(i) {
				kind = '('
				l.enterElement()
			}
			if kind == comment {
				i = end
				continue
			}
		}
		l.start, l.end, l.kind, l.startsLine = i, end, kind, startsLine
		return true
	}
	l.token = token{start: len(text), end: len(text), kind: endOfText, startsLine: true}
	return false
}

func (l *lexer) countBrace(c byte) {
	if c == '{' {
		l.depth++
	} else if l.depth > 0 {
		l.depth--
		l.leaveJSXBraces()
	}
}

// peek returns the first byte after the current token that isn't blank.
func (l *lexer) peek() byte { return l.at(l.pastBlanks(l.end)) }

// peekAssignment reports whether a plain = follows the current token.
func (l *lexer) peekAssignment() bool {
	i := l.pastBlanks(l.end)
	if l.at(i) != '=' {
		return false
	}
	kind, _ := l.operatorAt(i)
	return kind == '='
}

func (l *lexer) is(s string) bool { return string(l.bytesOf(l.token)) == s }

func (l *lexer) follows(s string) bool { return string(l.bytesOf(l.previous)) == s }

// define records a token as a definition, if it is a name and the kind isn't 0.
func (l *lexer) define(t token, kind Kind) {
	if kind == 0 || t.kind != word || t.end-t.start > maxName || string(l.bytesOf(t)) == "_" {
		return
	}
	if l.text[t.start] == '`' {
		t.start, t.end = t.start+1, t.end-1
	}
	isRepeat := len(l.found) > l.foundEarlier && l.found[len(l.found)-1].Start == t.start
	if !isRepeat && len(l.found) < l.foundEarlier+mostFound {
		l.found = append(l.found, Definition{Start: t.start, End: t.end, Kind: kind})
	}
}

// defineNext moves to the next token, and records it if it is a name.
func (l *lexer) defineNext(kind Kind) {
	l.next()
	l.define(l.token, kind)
}

func isUpper(c byte) bool { return 'A' <= c && c <= 'Z' }

func isLower(c byte) bool { return 'a' <= c && c <= 'z' }

// peekName returns the name that follows the current token on its line, and the first byte after it that isn't blank.
// That byte is 0 if no name follows.
func (l *lexer) peekName() (name token, after byte) {
	start := l.pastBlanks(l.end)
	if l.classes[l.at(start)] != letter {
		return token{}, 0
	}
	name = token{start: start, end: l.wordEnd(start), kind: word}
	return name, l.at(l.pastBlanks(name.end))
}

// precedesNameAnd reports whether a name follows the current token, and one of some signs follows the name.
// That tells a keyword from a variable of the same spelling, whatever the name's case.
func (l *lexer) precedesNameAnd(signs ...byte) bool {
	_, after := l.peekName()
	return isAnyOf(after, signs...)
}

func (l *lexer) precedesCapital() bool { return l.isCapitalAt(l.pastBlanks(l.end)) }

package symbols

import (
	"iter"
)

// Token is a word, a literal or a sign of code. It is never inside a string, a comment or a directive.
type Token struct {
	Start, End int
	// Kind is one of those below, or else the punctuation character itself.
	Kind       byte
	StartsLine bool
	// InTag marks the name of an element or an attribute of JSX. The element itself lies between tokens of the kinds ( and ).
	InTag bool
}

// The kinds of token that aren't one character. Other pairs of signs, such as ==, have kinds that are letters too.
const (
	WordToken    = word
	LiteralToken = literal
	// ArrowToken is => or ->, and ScopeToken is ::.
	ArrowToken = arrow
	ScopeToken = scope
)

// Tokens yields the tokens of a decoded text in order.
func Tokens(g Grammar, text []byte) iter.Seq[Token] {
	return func(yield func(Token) bool) {
		if g == None || g > Component {
			return
		}
		l, wanted := newLexer(g, text), true
		l.readCode(func() {
			for wanted && l.next() {
				wanted = yield(Token{l.start, l.end, l.kind, l.startsLine, l.jsx.isInTag()})
			}
		})
	}
}

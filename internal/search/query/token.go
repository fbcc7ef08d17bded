package query

import (
	"cmp"
	"slices"
)

// TokenKind says what part of the syntax a token is.
type TokenKind uint8

// The kinds of token. A query's last is TokenEnd.
const (
	TokenEnd TokenKind = iota
	TokenTerm
	TokenOpen
	TokenClose
	TokenAnd
	TokenOr
	TokenNot
	// TokenSetting is case:, sort:, type:, select: or rev:at.time, which apply to the whole query.
	TokenSetting
)

// Token is a part of a query as it was typed.
type Token struct {
	Kind TokenKind
	// The token is the bytes of the query from At to End. Its value, as typed, starts at ValueAt.
	At, ValueAt, End int
	// Qualifier is the word before the colon, or empty.
	Qualifier string
	Negated   bool
	Form      Form
	// Value has no quotes or slashes around it. A literal's escapes are resolved.
	Value string
}

// TokenAt returns the zero token before the first, and the end token after the last.
func TokenAt(tokens []Token, i int) Token {
	if i < 0 {
		return Token{}
	}
	return tokens[min(i, len(tokens)-1)]
}

// IndexOf finds the token that starts at an offset.
func IndexOf(tokens []Token, at int) int {
	i, _ := slices.BinarySearchFunc(tokens, at, func(t Token, at int) int { return cmp.Compare(t.At, at) })
	return i
}

// StartsTerm reports whether t can be the first token of an operand.
func (t Token) StartsTerm() bool {
	return t.Kind == TokenTerm || t.Kind == TokenSetting || t.Kind == TokenOpen || t.Kind == TokenNot
}

// EndsTerm reports whether t can be the last token of an operand.
func (t Token) EndsTerm() bool {
	return t.Kind == TokenTerm || t.Kind == TokenSetting || t.Kind == TokenClose
}

// IsText reports whether t is a literal or a regex with no qualifier.
func (t Token) IsText() bool { return t.Kind == TokenTerm && t.Qualifier == "" }

// IsWord reports whether t is a literal with no qualifier and no quotes.
func (t Token) IsWord() bool { return t.IsText() && t.Form == Bare }

// IsSymbol reports whether t is a symbol: term, in either spelling.
func (t Token) IsSymbol() bool { return t.Qualifier == "symbol" || t.Qualifier == "sym" }

// Sign is the dash before a negated qualifier.
func (t Token) Sign() string {
	if t.Negated {
		return "-"
	}
	return ""
}

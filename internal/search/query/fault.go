package query

import (
	"errors"
	"fmt"
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"github.com/spur-search/spur/api"
)

// Cause names the faults that an edit of the query may mend.
type Cause uint8

// The causes.
const (
	OtherCause Cause = iota
	UnclosedQuote
	UnclosedGroup
	// LeadingOperator is an AND or an OR with no term before it, and MissingTerm an operator or a group with none after it.
	LeadingOperator
	MissingTerm
	MissingValue
	NegatedCase
	UnknownCase
	UnknownClass
	UnknownLanguage
	RegexForName
	BadRegex
	// NotAName is a value of uses: that is a regex, or more than a name.
	NotAName
)

// Fault is why a query doesn't parse. It unwraps to an *api.Error with the code invalid_query.
type Fault struct {
	Message, Hint string
	Cause         Cause
	// Token is the one at fault, among Tokens. With UnclosedQuote, there is only its ValueAt.
	Token  Token
	Tokens []Token
	// Regex says what is wrong with a BadRegex.
	Regex syntax.ErrorCode
}

func (f *Fault) Error() string { return f.Unwrap().Error() }

func (f *Fault) Unwrap() error {
	return &api.Error{Code: api.CodeInvalidQuery, Message: f.Message, Hint: f.Hint}
}

// Invalid makes a fault about the byte at offset at. Columns count characters, from 1.
func Invalid(src string, at int, hint, format string, args ...any) *Fault {
	column := utf8.RuneCountInString(src[:at]) + 1
	return &Fault{Hint: hint, Message: fmt.Sprintf("column %d: %s", column, fmt.Sprintf(format, args...))}
}

// fault makes a fault about a token.
func (p *parser) fault(cause Cause, t Token, hint, format string, args ...any) *Fault {
	f := Invalid(p.src, t.At, hint, format, args...)
	f.Cause, f.Token, f.Tokens = cause, t, p.all
	return f
}

func (p *parser) badRegex(t Token, err error) error {
	wrong, ok := errors.AsType[*syntax.Error](err)
	if !ok {
		return Invalid(p.src, t.At, "Use Go (RE2) syntax.", "%v", err)
	}
	at := t.ValueAt + max(strings.Index(p.src[t.ValueAt+1:t.End], wrong.Expr), 0) + 1
	f := Invalid(p.src, at, "Use Go (RE2) syntax, or put the text in quotes to search for it as it stands.", "bad regex: %s", wrong.Code)
	f.Cause, f.Token, f.Tokens, f.Regex = BadRegex, t, p.all, wrong.Code
	return f
}

func tooLong(src string) error {
	return &Fault{
		Message: fmt.Sprintf("the query has %d bytes, and the limit is %d", len(src), MaxLength),
		Hint:    "Search for a shorter part of it, or split it into several queries.",
	}
}

func tooDeep(src string, at int) error {
	return Invalid(src, at, "Use fewer parentheses and NOTs.", "the query nests more than %d deep", MaxDepth)
}

func tooManyTerms(src string, at int) error {
	return Invalid(src, at, "Split it into several queries, or use org:, topic: or a glob in place of many repo: terms.", "the query has more than %d terms", MaxTerms)
}

func unclosedQuote(src string, t Token) error {
	f := Invalid(src, t.ValueAt, `Close it, or write \" to search for a quotation mark.`, "the quotation mark is never closed")
	f.Cause, f.Token = UnclosedQuote, t
	return f
}

package query

import "strings"

type tokenKind uint8

const (
	tokenEnd tokenKind = iota
	tokenTerm
	tokenOpen
	tokenClose
	tokenAnd
	tokenOr
	tokenNot
	tokenCase
)

type token struct {
	kind tokenKind
	// at is the token's offset in the query, in bytes.
	at int
	// qualifier is the word before the colon, or empty.
	qualifier string
	negated   bool
	form      form
	// value has no quotes or slashes around it. A literal's escapes are resolved.
	value string
}

var operators = map[string]tokenKind{"AND": tokenAnd, "OR": tokenOr, "NOT": tokenNot}

// lexer splits a query into tokens. Its difficulty is pasted code, whose parentheses,
// quotes and slashes must stay text. They are syntax only where they open a term and
// close at the end of one.
type lexer struct {
	src string
	pos int
	// groups counts the open grouping parentheses.
	groups int
	// codeParens and inCodeString carry over from one word to the next, so that the
	// second words of f(a, b) and log("a ") close what the first ones opened.
	codeParens   int
	inCodeString bool
}

func isSpace(c byte) bool { return c == ' ' || c == '\t' || c == '\n' || c == '\r' }

// lex applies the limits as it goes, since each token may look ahead to the end.
func lex(src string) ([]token, error) {
	l := lexer{src: src}
	tokens := make([]token, 0, 4)
	for terms := 0; ; {
		t, err := l.next()
		if t.kind == tokenTerm || t.kind == tokenCase {
			terms++
		}
		switch {
		case err != nil:
			return nil, err
		case l.groups > MaxDepth:
			return nil, tooDeep(src, t.at)
		case terms > MaxTerms:
			return nil, invalid(src, t.at, "Split it into several queries, or use org: in place of many repo: terms.", "the query has more than %d terms", MaxTerms)
		}
		tokens = append(tokens, t)
		if t.kind == tokenEnd {
			return tokens, nil
		}
		if t.kind != tokenTerm || t.qualifier != "" {
			l.codeParens, l.inCodeString = 0, false
		}
	}
}

func (l *lexer) next() (token, error) {
	for l.pos < len(l.src) && isSpace(l.src[l.pos]) {
		l.pos++
	}
	t := token{at: l.pos}
	rest := l.src[l.pos:]
	switch {
	case rest == "":
		return t, nil
	case rest[0] == '(' && !l.inCodeString && opensGroup(rest):
		l.pos++
		l.groups++
		t.kind = tokenOpen
		return t, nil
	case rest[0] == ')' && l.groups > 0 && (l.codeParens == 0 || l.closesLast(rest)):
		l.pos++
		l.groups--
		t.kind = tokenClose
		return t, nil
	}
	word := rest[:len(rest)-len(strings.TrimLeft(rest, "ADNORT"))]
	if kind, ok := operators[word]; ok && (l.endsTerm(l.pos+len(word)) || rest[len(word)] == '(') {
		l.pos += len(word)
		t.kind, t.value = kind, word
		return t, nil
	}
	return l.term()
}

// closesLast reports whether no later parenthesis could close the group, as in ( a OR f( ).
func (l *lexer) closesLast(rest string) bool { return strings.Count(rest, ")") <= l.groups }

// opensGroup tells a group from code such as (int)x or (), which closes the
// parenthesis inside its first word and goes on, or has nothing in it.
func opensGroup(s string) bool {
	inner := strings.TrimLeft(s, "(")
	if name, _ := cutQualifier(inner); name != "" || strings.HasPrefix(inner, `"`) || strings.HasPrefix(inner, "/") {
		return true
	}
	depth := 0
	for i := 0; i < len(s) && !isSpace(s[i]); i++ {
		switch s[i] {
		case '(':
			depth++
		case ')':
			if depth--; depth == 0 {
				return i > 1 && (i+1 == len(s) || isSpace(s[i+1]) || s[i+1] == ')')
			}
		}
	}
	return true
}

// cutQualifier returns the qualifier that s starts with, if any, and the length of
// "-name:". A double colon, as in path::Path, is code.
func cutQualifier(s string) (name string, length int) {
	unsigned := strings.TrimPrefix(s, "-")
	name, value, found := strings.Cut(unsigned, ":")
	if !found || strings.HasPrefix(value, ":") {
		return "", 0
	}
	switch name {
	case "content", "path", "repo", "org", "user", "language", "lang", "is", "case":
		return name, len(s) - len(value)
	}
	return "", 0
}

// endsTerm reports whether a term may end just before offset i.
func (l *lexer) endsTerm(i int) bool {
	return i == len(l.src) || isSpace(l.src[i]) || l.src[i] == ')' && l.groups > 0
}

func (l *lexer) term() (token, error) {
	t := token{kind: tokenTerm, at: l.pos}
	if name, length := cutQualifier(l.src[l.pos:]); name != "" {
		t.qualifier, t.negated = name, l.src[l.pos] == '-'
		l.pos += length
		l.codeParens, l.inCodeString = 0, false
		if name == "case" {
			t.kind = tokenCase
		}
	}
	rest := l.src[l.pos:]
	end := 0
	switch {
	case strings.HasPrefix(rest, `"`) && !l.inCodeString:
		if end = closingQuote(rest); end == 0 {
			return t, invalid(l.src, l.pos, `Close it, or write \" to search for a quotation mark.`, "the quotation mark is never closed")
		}
		t.form, t.value = quoted, unescape(rest[1:end])
	case strings.HasPrefix(rest, "/"):
		if end = l.closingSlash(); end > 0 {
			t.form, t.value = slashed, rest[1:end]
		}
	}
	if end > 0 && l.endsTerm(l.pos+end+1) {
		l.pos += end + 1
	} else {
		t.form, t.value = bare, unescape(l.word())
	}
	return t, nil
}

func closingQuote(s string) int {
	for i := 1; i < len(s); i++ {
		switch s[i] {
		case '\\':
			i++
		case '"':
			return i
		}
	}
	return 0
}

// closingSlash returns how far away the end of the regex at l.pos is, or 0 if this is
// no regex: it never closes, or is a comment, as in // and /* */.
func (l *lexer) closingSlash() int {
	s := l.src[l.pos:]
	for i, classEnd := 1, 0; i < len(s); i++ {
		switch {
		case s[i] == '\\':
			i++
		case s[i] == '[' && i >= classEnd:
			classEnd = i + classLength(s[i:])
		case s[i] != '/' || i < classEnd && !l.endsTerm(l.pos+i+1):
		case i == 1 || i > 2 && s[1] == '*' && s[i-1] == '*':
			return 0
		default:
			return i
		}
	}
	return 0
}

// word reads up to a space, or to the parenthesis that closes a group.
func (l *lexer) word() string {
	start := l.pos
	for ; l.pos < len(l.src) && !isSpace(l.src[l.pos]); l.pos++ {
		switch c := l.src[l.pos]; {
		case isEscape(l.src[l.pos:]):
			l.pos++
		case c == '"':
			l.inCodeString = !l.inCodeString
		case c == '(':
			l.codeParens++
		case c == ')' && l.codeParens > 0:
			l.codeParens--
		case c == ')' && l.groups > 0:
			return l.src[start:l.pos]
		}
	}
	return l.src[start:l.pos]
}

func isEscape(s string) bool { return strings.HasPrefix(s, `\"`) || strings.HasPrefix(s, `\\`) }

var unescaper = strings.NewReplacer(`\\`, `\`, `\"`, `"`)

func unescape(s string) string {
	if !strings.Contains(s, `\`) {
		return s
	}
	return unescaper.Replace(s)
}

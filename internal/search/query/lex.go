package query

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

var operators = map[string]TokenKind{"AND": TokenAnd, "OR": TokenOr, "NOT": TokenNot}

// lexer splits a query into tokens. Its difficulty is pasted code, whose parentheses,
// quotes and slashes must stay text. They are syntax only where they open a term and
// close at the end of one.
type lexer struct {
	src string
	pos int
	// groups counts the open grouping parentheses.
	groups int
	// codeParens carries over from one word to the next, so that the second word
	// of f(a, b) closes what the first one opened.
	codeParens int
	// unclosed has the offsets of the parentheses that are known to open no group.
	unclosed []int
}

const spaces = " \t\n\r"

func isSpace(c byte) bool { return strings.IndexByte(spaces, c) >= 0 }

// Lex splits a query into tokens, of which the last is a TokenEnd.
// It takes a parenthesis that is never closed for text, and an AND at the end too: pasted code may stop anywhere.
func Lex(src string) ([]Token, error) {
	var unclosed []int
	for {
		l := lexer{src: src, unclosed: unclosed}
		tokens, err := l.all()
		if err != nil {
			return nil, err
		}
		more := unclosedInCode(tokens)
		if len(more) > 0 && len(unclosed) < MaxDepth {
			unclosed = append(unclosed, more...)
			continue
		}
		last := len(tokens) - 2
		if last > 0 && tokens[last].Kind == TokenAnd && tokens[last-1].EndsTerm() {
			tokens[last].Kind, tokens[last].ValueAt = TokenTerm, tokens[last].At
		}
		return tokens, nil
	}
}

// unclosedInCode returns the offsets of the parentheses that never close, and that
// weren't meant as a group: they follow no NOT, open no qualifier or regex, and hold no OR.
func unclosedInCode(tokens []Token) (offsets []int) {
	type group struct {
		at       int
		isSyntax bool
	}
	var open []group
	for i, t := range tokens {
		switch {
		case t.Kind == TokenOpen:
			first := tokens[i+1]
			open = append(open, group{t.At, TokenAt(tokens, i-1).Kind == TokenNot || first.Qualifier != "" || first.Form == Slashed})
		case t.Kind == TokenClose:
			open = open[:len(open)-1]
		case t.Kind == TokenOr && len(open) > 0:
			open[len(open)-1].isSyntax = true
		}
	}
	for _, g := range open {
		if g.isSyntax {
			return nil
		}
		offsets = append(offsets, g.at)
	}
	return offsets
}

// all applies the limits as it goes, since each token may look ahead to the end.
func (l *lexer) all() ([]Token, error) {
	src := l.src
	tokens := make([]Token, 0, 4)
	terms := 0
	for {
		t, err := l.next()
		t.End = l.pos
		if t.Kind == TokenTerm || t.Kind == TokenSetting {
			terms++
		}
		switch {
		case err != nil:
			return nil, err
		case l.groups > MaxDepth:
			return nil, tooDeep(src, t.At)
		case terms > MaxTerms:
			return nil, tooManyTerms(src, t.At)
		}
		tokens = append(tokens, t)
		if t.Kind == TokenEnd {
			return tokens, nil
		}
		if t.Kind != TokenTerm || t.Qualifier != "" {
			l.codeParens = 0
		}
	}
}

func (l *lexer) next() (Token, error) {
	for l.pos < len(l.src) && isSpace(l.src[l.pos]) {
		l.pos++
	}
	t := Token{At: l.pos}
	rest := l.src[l.pos:]
	switch {
	case rest == "":
		return t, nil
	case rest[0] == '(' && l.opensGroup(rest) && !slices.Contains(l.unclosed, l.pos):
		l.pos++
		l.groups++
		t.Kind = TokenOpen
		return t, nil
	case l.closesGroup(rest):
		l.pos++
		l.groups--
		t.Kind = TokenClose
		return t, nil
	}
	const operatorLetters = "ADNORT"
	word := rest[:len(rest)-len(strings.TrimLeft(rest, operatorLetters))]
	kind, ok := operators[word]
	if ok && (l.endsTerm(l.pos+len(word)) || rest[len(word)] == '(') {
		l.pos += len(word)
		t.Kind, t.Value = kind, word
		return t, nil
	}
	return l.term()
}

// closesGroup reports whether rest starts with the parenthesis that ends a group. Pasted code
// has the first claim to it, unless no later one could close the group, as in ( a OR f( ).
func (l *lexer) closesGroup(rest string) bool {
	return strings.HasPrefix(rest, ")") && l.groups > 0 && (l.codeParens == 0 || strings.Count(rest, ")") <= l.groups)
}

// opensGroup tells a group from code such as (int)x or (), which closes the
// parenthesis inside its first word and goes on, or has nothing in it.
func (l *lexer) opensGroup(s string) bool {
	inner := strings.TrimLeft(s, "(")
	name, _ := l.cutQualifier(inner)
	if name != "" || strings.HasPrefix(inner, `"`) || strings.HasPrefix(inner, "/") {
		return true
	}
	depth := 0
	for i := 0; i < len(s) && !isSpace(s[i]); i++ {
		switch s[i] {
		case '(':
			depth++
		case ')':
			depth--
			if depth == 0 {
				return i > 1 && (i+1 == len(s) || isSpace(s[i+1]) || s[i+1] == ')')
			}
		}
	}
	return true
}

// CutQualifier returns the qualifier that s starts with, if any, and the length of
// "-name:". A double colon, as in path::Path, is code. So is a ref:, a uses: or a topic: with no value, which is common in YAML.
func CutQualifier(s string) (name string, length int) {
	unsigned := strings.TrimPrefix(s, "-")
	name, value, found := strings.Cut(unsigned, ":")
	if !found || strings.HasPrefix(value, ":") {
		return "", 0
	}
	switch name {
	case "content", "symbol", "sym", "path", "repo", "org", "user", "language", "lang", "is", "case":
		return name, len(s) - len(value)
	}
	if (isRefQualifier(name) || name == "uses" || name == "topic") && value != "" && !isSpace(value[0]) && value[0] != ')' {
		return name, len(s) - len(value)
	}
	if needsKnownValue(name) && knownValueLength(name, value) > 0 {
		return name, len(s) - len(value)
	}
	return "", 0
}

// cutQualifier is CutQualifier, but leaves pasted code alone.
func (l *lexer) cutQualifier(s string) (name string, length int) {
	name, length = CutQualifier(s)
	if needsKnownValue(name) && l.groups == 0 && strings.HasPrefix(s[length+knownValueLength(name, s[length:]):], ")") {
		return "", 0 // It is an argument in pasted code.
	}
	return name, length
}

// endsTerm reports whether a term may end just before offset i.
func (l *lexer) endsTerm(i int) bool {
	return i == len(l.src) || isSpace(l.src[i]) || l.closesGroup(l.src[i:])
}

func (l *lexer) term() (Token, error) {
	t := Token{Kind: TokenTerm, At: l.pos}
	name, length := l.cutQualifier(l.src[l.pos:])
	if name != "" {
		t.Qualifier, t.Negated = name, l.src[l.pos] == '-'
		l.pos += length
		l.codeParens = 0
		if name == "case" || wordsOf[name] != nil {
			t.Kind = TokenSetting
		}
	}
	t.ValueAt = l.pos
	rest := l.src[l.pos:]
	end := 0
	switch {
	case strings.HasPrefix(rest, `"`):
		end = closingQuote(rest)
		if end == 0 {
			return t, unclosedQuote(l.src, t)
		}
		t.Form, t.Value = Quoted, unescape(rest[1:end])
	case strings.HasPrefix(rest, "/"):
		end = l.closingSlash()
		if end > 0 {
			t.Form, t.Value = Slashed, rest[1:end]
		}
	}
	if end > 0 && l.endsTerm(l.pos+end+1) {
		l.pos += end + 1
	} else {
		t.Form, t.Value = Bare, unescape(l.word())
	}
	if t.isPastDate() {
		t.Kind = TokenSetting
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
// no regex: it never closes, or only at a folder's slash in a later term, or is a comment, as in // and /* */.
// No path begins with a URL, so a regex that does needs no escapes for its slashes.
func (l *lexer) closingSlash() int {
	s := l.src[l.pos:]
	isURL := false
	classEnd := 0
	for i := 1; i < len(s); i++ {
		switch {
		case s[i] == '\\':
			i++
		case !isURL && strings.HasPrefix(s[i:], "://") && i > 1 && !strings.ContainsAny(s[:i], "= \t"):
			isURL = true
			i += len("//")
		case s[i] == '[' && i >= classEnd:
			classEnd = i + ClassLength(s[i:])
		case s[i] != '/' || (i < classEnd || isURL) && !l.endsTerm(l.pos+i+1):
			// Inside a class or a URL, only a slash that ends the term closes the regex.
		case i == 1 || i > 2 && s[1] == '*' && s[i-1] == '*', endsInPathTerm(s[:i]):
			return 0
		default:
			return i
		}
	}
	return 0
}

// endsInPathTerm reports whether the last of several words is a path: term.
func endsInPathTerm(s string) bool {
	space := strings.LastIndexAny(s, spaces)
	return space > 0 && s[space-1] != '\\' && pathTerm.MatchString(s[space+1:])
}

// pathTerm matches a word that opens any groups, and then names a folder. A parenthesis after that would be a regex's own.
var pathTerm = regexp.MustCompile(`^(?:NOT\(|-?\()*-?path:[^:()][^()]*$`)

// word reads up to a space, or to the parenthesis that closes a group. Neither counts inside a quoted string.
func (l *lexer) word() string {
	start := l.pos
	for ; l.pos < len(l.src) && !isSpace(l.src[l.pos]); l.pos++ {
		c := l.src[l.pos]
		switch {
		case isEscape(l.src[l.pos:]):
			l.pos++
		case c == '"':
			l.pos += l.stringLength()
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

// stringLength returns how far away the quotation mark is that closes the one at l.pos,
// or 0 if that one stands alone, as the first does in: href="http path:"my docs"
func (l *lexer) stringLength() int {
	end := closingQuote(l.src[l.pos:])
	if end == 0 || strings.Contains(l.src[l.pos:l.pos+end], "\n") || l.opensQuotedTerm(l.pos+end) {
		return 0
	}
	return end
}

// opensQuotedTerm reports whether the quotation mark at offset i starts a term of its own, or a qualifier's value.
func (l *lexer) opensQuotedTerm(i int) bool {
	space := strings.LastIndexAny(l.src[l.pos:i], " \t")
	if space < 0 {
		return false
	}
	before := strings.TrimLeft(l.src[l.pos+space+1:i], "(")
	_, length := l.cutQualifier(before + `"`)
	if length < len(before) {
		return false
	}
	// Code goes on after a string with punctuation, as in log("a ", "b"), and not with a word.
	next, _ := utf8.DecodeRuneInString(l.src[i+1:])
	if before == "" && !IsWordRune(next) {
		return false
	}
	end := closingQuote(l.src[i:])
	return end > 0 && l.endsTerm(i+end+1)
}

// IsWordRune reports a letter, a digit or an underscore, of any script.
func IsWordRune(r rune) bool { return r == '_' || unicode.IsLetter(r) || unicode.IsDigit(r) }

// InWord is IsWordRune for a text, where a letter's marks belong to its word.
func InWord(r rune) bool {
	if r < utf8.RuneSelf {
		return syntax.IsWordChar(r)
	}
	return IsWordRune(r) || unicode.IsMark(r)
}

func isEscape(s string) bool { return strings.HasPrefix(s, `\"`) || strings.HasPrefix(s, `\\`) }

var unescaper = strings.NewReplacer(`\\`, `\`, `\"`, `"`)

func unescape(s string) string {
	if !strings.Contains(s, `\`) {
		return s
	}
	return unescaper.Replace(s)
}

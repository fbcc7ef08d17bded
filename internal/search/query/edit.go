package query

import (
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
)

// Draft is a query being edited, as by the web page's filters. An edit changes only the
// tokens that it names. The others keep their meaning and, where they can, their spelling.
//
// Joining strings isn't enough for that, since a token depends on its neighbours:
// `/proc` followed by `path:pkg/` reads as one regex. So Text reads back what it writes.
type Draft struct {
	tokens []writtenToken
}

// writtenToken is a token with its spelling.
type writtenToken struct {
	Token
	// space is what came before text.
	space, text string
}

// NewDraft splits a query into tokens. The query need not be valid beyond that.
func NewDraft(src string) (*Draft, error) {
	tokens, err := writtenTokensOf(src)
	return &Draft{tokens}, err
}

func writtenTokensOf(src string) ([]writtenToken, error) {
	if len(src) > MaxLength {
		_, err := Parse(src)
		return nil, err
	}
	lexed, err := Lex(src)
	if err != nil {
		return nil, err
	}
	var tokens []writtenToken
	space := " "
	for i, t := range lexed[:len(lexed)-1] {
		tokens = append(tokens, writtenToken{t, space, src[t.At:t.End]})
		space = src[t.End:lexed[i+1].At]
	}
	return tokens, nil
}

func syntaxToken(kind TokenKind, text string) writtenToken {
	return writtenToken{Token{Kind: kind}, " ", text}
}

func (t writtenToken) isFilter() bool {
	return t.IsRef() || t.Kind == TokenTerm && slices.Contains([]string{"lang", "language", "repo", "org", "user", "topic", "path", "is", "after", "before"}, t.Qualifier)
}

// clause is tokens[from:to]: a filter, or a group of filters joined by OR, that the whole query requires.
type clause struct {
	from, to int
	// filters index tokens.
	filters []int
}

// hasOuterOr reports whether a term added at the end would apply to the last alternative only.
func (d *Draft) hasOuterOr() bool {
	return slices.ContainsFunc(d.outer(), func(i int) bool { return d.tokens[i].Kind == TokenOr })
}

// outer lists the tokens that are inside no group. A group's opening parenthesis is one.
func (d *Draft) outer() []int {
	var indexes []int
	depth := 0
	for i, t := range d.tokens {
		if depth == 0 {
			indexes = append(indexes, i)
		}
		switch t.Kind {
		case TokenOpen:
			depth++
		case TokenClose:
			depth--
		}
	}
	return indexes
}

// kindAt returns the kind of token i, which is TokenEnd outside the query.
func (d *Draft) kindAt(i int) TokenKind {
	if i < 0 || i >= len(d.tokens) {
		return TokenEnd
	}
	return d.tokens[i].Kind
}

func (d *Draft) clauses() []clause {
	if d.hasOuterOr() {
		return nil
	}
	var clauses []clause
	for _, i := range d.outer() {
		c, ok := d.clauseAt(i)
		if ok && d.kindAt(i-1) != TokenNot {
			clauses = append(clauses, c)
		}
	}
	return clauses
}

func (d *Draft) clauseAt(from int) (clause, bool) {
	if d.kindAt(from) != TokenOpen {
		return clause{from, from + 1, []int{from}}, d.tokens[from].isFilter()
	}
	c := clause{from: from}
	for i := from + 1; i < len(d.tokens) && d.tokens[i].isFilter(); i += 2 {
		c.filters = append(c.filters, i)
		c.to = i + 2
		if d.kindAt(i+1) != TokenOr {
			return c, d.kindAt(i+1) == TokenClose
		}
	}
	return c, false
}

// Filters returns the qualifiers that Remove can take out, as they were written.
func (d *Draft) Filters() []string {
	var filters []string
	for _, c := range d.clauses() {
		for _, i := range c.filters {
			filters = append(filters, d.tokens[i].text)
		}
	}
	return filters
}

func filterToken(filter string) (writtenToken, error) {
	tokens, err := writtenTokensOf(filter)
	if err != nil || len(tokens) != 1 || !tokens[0].isFilter() {
		return writtenToken{}, api.Errorf(api.CodeInvalidQuery, "Give one name, folder or glob.", "%.200q isn't a filter", filter)
	}
	return tokens[0], nil
}

// Require narrows the whole query by a filter, such as lang:go.
func (d *Draft) Require(filter string) error {
	added, err := filterToken(filter)
	if err != nil {
		return err
	}
	for _, c := range d.clauses() {
		if len(c.filters) == 1 && d.tokens[c.filters[0]].text == added.text {
			return nil
		}
	}
	if d.hasOuterOr() {
		d.tokens = slices.Concat([]writtenToken{syntaxToken(TokenOpen, "(")}, d.tokens, []writtenToken{syntaxToken(TokenClose, ")")})
	}
	d.tokens = append(d.tokens, added)
	return nil
}

// Allow makes a filter an alternative to those of its kind. If there is none, it is Require.
func (d *Draft) Allow(filter string) error {
	added, err := filterToken(filter)
	if err != nil {
		return err
	}
	differs := func(i int) bool { return !sameKind(d.tokens[i], added) }
	for _, c := range d.clauses() {
		if slices.ContainsFunc(c.filters, differs) {
			continue
		}
		if !slices.ContainsFunc(c.filters, func(i int) bool { return d.tokens[i].text == added.text }) {
			d.rewrite(c, append(d.filtersOf(c), added))
		}
		return nil
	}
	return d.Require(filter)
}

// sameKind is false if a is a glob of repositories and b is one repository, which is then chosen from those.
func sameKind(a, b writtenToken) bool {
	name := func(t writtenToken) string { return strings.Replace(t.Qualifier, "language", "lang", 1) }
	return !a.Negated && !b.Negated && (b.isGroup() || !a.isGroup()) && (name(a) == name(b) || a.IsRef() && b.IsRef())
}

// Remove takes out the first of Filters that is written so.
func (d *Draft) Remove(filter string) {
	for _, c := range d.clauses() {
		filters := d.filtersOf(c)
		i := slices.IndexFunc(filters, func(t writtenToken) bool { return t.text == filter })
		if i >= 0 {
			d.rewrite(c, slices.Delete(filters, i, i+1))
			return
		}
	}
}

func (d *Draft) filtersOf(c clause) []writtenToken {
	var filters []writtenToken
	for _, i := range c.filters {
		filters = append(filters, d.tokens[i])
	}
	return filters
}

// rewrite replaces a clause with one of these alternatives, or with nothing.
func (d *Draft) rewrite(c clause, filters []writtenToken) {
	var written []writtenToken
	for i, filter := range filters {
		if i > 0 {
			written = append(written, syntaxToken(TokenOr, "OR"))
		}
		filter.space = " "
		written = append(written, filter)
	}
	switch {
	case len(filters) > 1:
		written = slices.Concat([]writtenToken{syntaxToken(TokenOpen, "(")}, written, []writtenToken{syntaxToken(TokenClose, ")")})
	case len(filters) == 0 && d.kindAt(c.from-1) == TokenAnd:
		c.from--
	case len(filters) == 0 && d.kindAt(c.to) == TokenAnd:
		c.to++
	}
	d.replace(c.from, c.to, written...)
}

func (d *Draft) replace(from, to int, with ...writtenToken) {
	if to < len(d.tokens) && d.tokens[to].space == "" && d.tokens[to].Kind != TokenClose {
		d.tokens[to].space = " "
	}
	d.tokens = slices.Replace(d.tokens, from, to, with...)
}

// ExactCase reports whether the query has case:yes.
func (d *Draft) ExactCase() bool {
	return slices.ContainsFunc(d.tokens, func(t writtenToken) bool { return t.Qualifier == "case" && t.Value == "yes" })
}

func settingToken(qualifier, value string) writtenToken {
	return writtenToken{Token{Kind: TokenSetting, Qualifier: qualifier, Form: Bare, Value: value}, " ", qualifier + ":" + value}
}

func caseToken(exact bool) writtenToken {
	if exact {
		return settingToken("case", "yes")
	}
	return settingToken("case", "no")
}

// SetExactCase sets case: for the whole query.
func (d *Draft) SetExactCase(exact bool) {
	setting := caseToken(exact)
	for i := len(d.tokens) - 1; i >= 0; i-- {
		switch {
		case d.tokens[i].Qualifier != "case":
		case !exact && d.isSpare(i):
			d.replace(i, i+1)
		default:
			d.replace(i, i+1, setting)
		}
	}
	if exact && !d.ExactCase() {
		d.tokens = append(d.tokens, setting)
	}
}

// isSpare reports whether no operator or group would be left without a term if token i went.
func (d *Draft) isSpare(i int) bool {
	followsTerm := i > 0 && d.tokens[i-1].EndsTerm()
	leadsTerm := i+1 < len(d.tokens) && d.tokens[i+1].StartsTerm()
	return followsTerm || leadsTerm || len(d.tokens) == 1
}

// Text writes the query. It fails if no spelling reads back as the draft's tokens.
func (d *Draft) Text() (string, error) {
	for _, quoting := range []func(writtenToken) bool{
		func(writtenToken) bool { return false },
		func(t writtenToken) bool { return strings.HasPrefix(t.Value, "/") },
		func(t writtenToken) bool { return strings.ContainsAny(t.Value, `/"()`) || t.Value == "AND" },
	} {
		text := d.spell(quoting)
		read, err := writtenTokensOf(text)
		if err == nil && slices.EqualFunc(read, d.tokens, sameMeaning) {
			return text, nil
		}
	}
	return "", api.Errorf(api.CodeInvalidQuery, "Edit the query in the search box.", "this filter would change how the rest of the query is read")
}

// spell puts quotes around the bare literals that quoting picks.
func (d *Draft) spell(quoting func(writtenToken) bool) string {
	var text strings.Builder
	for i, t := range d.tokens {
		if i > 0 {
			text.WriteString(t.space)
		}
		if !t.isBareLiteral() || !quoting(t) {
			text.WriteString(t.text)
			continue
		}
		qualifier := t.text[:t.ValueAt-t.At]
		text.WriteString(qualifier + Quote(t.Value))
	}
	return text.String()
}

// isBareLiteral reports whether quotes would leave the token's meaning as it is.
func (t writtenToken) isBareLiteral() bool {
	if t.Kind != TokenTerm || t.Form != Bare {
		return false
	}
	return t.Qualifier == "" || t.Qualifier == "content" || t.Qualifier == "path" && !isGlob(t.Value)
}

func sameMeaning(read, wanted writtenToken) bool {
	if wanted.Kind != TokenTerm && wanted.Kind != TokenSetting {
		return read.Kind == wanted.Kind
	}
	sameForm := read.Form == wanted.Form || read.Form == Quoted && wanted.isBareLiteral()
	return sameForm && read.Kind == wanted.Kind && read.Qualifier == wanted.Qualifier && read.Negated == wanted.Negated && read.Value == wanted.Value
}

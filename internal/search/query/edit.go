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
	pieces []piece
}

// piece is a token as it was written.
type piece struct {
	Token
	// space is what came before text.
	space, text string
}

// NewDraft splits a query into tokens. The query need not be valid beyond that.
func NewDraft(src string) (*Draft, error) {
	pieces, err := piecesOf(src)
	return &Draft{pieces}, err
}

func piecesOf(src string) ([]piece, error) {
	if len(src) > MaxLength {
		_, err := Parse(src)
		return nil, err
	}
	tokens, err := lex(src)
	if err != nil {
		return nil, err
	}
	var pieces []piece
	space := " "
	for i, t := range tokens[:len(tokens)-1] {
		pieces = append(pieces, piece{t, space, src[t.At:t.End]})
		space = src[t.End:tokens[i+1].At]
	}
	return pieces, nil
}

func syntaxPiece(kind TokenKind, text string) piece {
	return piece{Token{Kind: kind}, " ", text}
}

func (p piece) isFilter() bool {
	return p.Kind == TokenTerm && slices.Contains([]string{"lang", "language", "repo", "org", "user", "path", "is"}, p.Qualifier)
}

// clause is pieces[from:to]: a filter, or a group of filters joined by OR, that the whole query requires.
type clause struct {
	from, to int
	// filters index pieces.
	filters []int
}

// hasOuterOr reports whether a term added at the end would apply to the last alternative only.
func (d *Draft) hasOuterOr() bool {
	return slices.ContainsFunc(d.outer(), func(i int) bool { return d.pieces[i].Kind == TokenOr })
}

// outer lists the pieces that are inside no group. A group's opening parenthesis is one.
func (d *Draft) outer() []int {
	var indexes []int
	depth := 0
	for i, p := range d.pieces {
		if depth == 0 {
			indexes = append(indexes, i)
		}
		switch p.Kind {
		case TokenOpen:
			depth++
		case TokenClose:
			depth--
		}
	}
	return indexes
}

// kindAt is tokenEnd outside the query.
func (d *Draft) kindAt(i int) TokenKind {
	if i < 0 || i >= len(d.pieces) {
		return TokenEnd
	}
	return d.pieces[i].Kind
}

func (d *Draft) clauses() []clause {
	if d.hasOuterOr() {
		return nil
	}
	var clauses []clause
	for _, i := range d.outer() {
		if c, ok := d.clauseAt(i); ok && d.kindAt(i-1) != TokenNot {
			clauses = append(clauses, c)
		}
	}
	return clauses
}

func (d *Draft) clauseAt(from int) (clause, bool) {
	if d.kindAt(from) != TokenOpen {
		return clause{from, from + 1, []int{from}}, d.pieces[from].isFilter()
	}
	c := clause{from: from}
	for i := from + 1; i < len(d.pieces) && d.pieces[i].isFilter(); i += 2 {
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
			filters = append(filters, d.pieces[i].text)
		}
	}
	return filters
}

func filterPiece(filter string) (piece, error) {
	pieces, err := piecesOf(filter)
	if err != nil || len(pieces) != 1 || !pieces[0].isFilter() {
		return piece{}, api.Errorf(api.CodeInvalidQuery, "Give one name, folder or glob.", "%.200q isn't a filter", filter)
	}
	return pieces[0], nil
}

// Require narrows the whole query by a filter, such as lang:go.
func (d *Draft) Require(filter string) error {
	added, err := filterPiece(filter)
	if err != nil {
		return err
	}
	for _, c := range d.clauses() {
		if len(c.filters) == 1 && d.pieces[c.filters[0]].text == added.text {
			return nil
		}
	}
	if d.hasOuterOr() {
		d.pieces = slices.Concat([]piece{syntaxPiece(TokenOpen, "(")}, d.pieces, []piece{syntaxPiece(TokenClose, ")")})
	}
	d.pieces = append(d.pieces, added)
	return nil
}

// Allow makes a filter an alternative to those of its kind. If there is none, it is Require.
func (d *Draft) Allow(filter string) error {
	added, err := filterPiece(filter)
	if err != nil {
		return err
	}
	differs := func(i int) bool { return !sameKind(d.pieces[i], added) }
	for _, c := range d.clauses() {
		if slices.ContainsFunc(c.filters, differs) {
			continue
		}
		if !slices.ContainsFunc(c.filters, func(i int) bool { return d.pieces[i].text == added.text }) {
			d.rewrite(c, append(d.filtersOf(c), added))
		}
		return nil
	}
	return d.Require(filter)
}

func sameKind(a, b piece) bool {
	name := func(p piece) string { return strings.Replace(p.Qualifier, "language", "lang", 1) }
	return !a.Negated && !b.Negated && name(a) == name(b)
}

// Remove takes out the first of Filters that is written so.
func (d *Draft) Remove(filter string) {
	for _, c := range d.clauses() {
		filters := d.filtersOf(c)
		if i := slices.IndexFunc(filters, func(p piece) bool { return p.text == filter }); i >= 0 {
			d.rewrite(c, slices.Delete(filters, i, i+1))
			return
		}
	}
}

func (d *Draft) filtersOf(c clause) []piece {
	var filters []piece
	for _, i := range c.filters {
		filters = append(filters, d.pieces[i])
	}
	return filters
}

// rewrite replaces a clause with one of these alternatives, or with nothing.
func (d *Draft) rewrite(c clause, filters []piece) {
	var written []piece
	for i, filter := range filters {
		if i > 0 {
			written = append(written, syntaxPiece(TokenOr, "OR"))
		}
		filter.space = " "
		written = append(written, filter)
	}
	switch {
	case len(filters) > 1:
		written = slices.Concat([]piece{syntaxPiece(TokenOpen, "(")}, written, []piece{syntaxPiece(TokenClose, ")")})
	case len(filters) == 0 && d.kindAt(c.from-1) == TokenAnd:
		c.from--
	case len(filters) == 0 && d.kindAt(c.to) == TokenAnd:
		c.to++
	}
	d.replace(c.from, c.to, written...)
}

func (d *Draft) replace(from, to int, with ...piece) {
	if to < len(d.pieces) && d.pieces[to].space == "" && d.pieces[to].Kind != TokenClose {
		d.pieces[to].space = " "
	}
	d.pieces = slices.Replace(d.pieces, from, to, with...)
}

// ExactCase reports whether the query has case:yes.
func (d *Draft) ExactCase() bool {
	return slices.ContainsFunc(d.pieces, func(p piece) bool { return p.Kind == TokenCase && p.Value == "yes" })
}

// SetExactCase sets case: for the whole query.
func (d *Draft) SetExactCase(exact bool) {
	value := "no"
	if exact {
		value = "yes"
	}
	setting := piece{Token{Kind: TokenCase, Qualifier: "case", Form: Bare, Value: value}, " ", "case:" + value}
	for i := len(d.pieces) - 1; i >= 0; i-- {
		switch {
		case d.kindAt(i) != TokenCase:
		case !exact && d.isSpare(i):
			d.replace(i, i+1)
		default:
			d.replace(i, i+1, setting)
		}
	}
	if exact && !d.ExactCase() {
		d.pieces = append(d.pieces, setting)
	}
}

// isSpare reports whether no operator or group would be left without a term if piece i went.
func (d *Draft) isSpare(i int) bool {
	followsTerm := i > 0 && d.pieces[i-1].EndsTerm()
	leadsTerm := i+1 < len(d.pieces) && d.pieces[i+1].StartsTerm()
	return followsTerm || leadsTerm || len(d.pieces) == 1
}

// Text writes the query. It fails if no spelling reads back as the draft's tokens.
func (d *Draft) Text() (string, error) {
	for _, quoting := range []func(piece) bool{
		func(piece) bool { return false },
		func(p piece) bool { return strings.HasPrefix(p.Value, "/") },
		func(p piece) bool { return strings.ContainsAny(p.Value, `/"()`) || p.Value == "AND" },
	} {
		text := d.spell(quoting)
		read, err := piecesOf(text)
		if err == nil && slices.EqualFunc(read, d.pieces, sameMeaning) {
			return text, nil
		}
	}
	return "", api.Errorf(api.CodeInvalidQuery, "Edit the query in the search box.", "this filter would change how the rest of the query is read")
}

// spell puts quotes around the bare literals that quoting picks.
func (d *Draft) spell(quoting func(piece) bool) string {
	var text strings.Builder
	for i, p := range d.pieces {
		if i > 0 {
			text.WriteString(p.space)
		}
		if !p.isBareLiteral() || !quoting(p) {
			text.WriteString(p.text)
			continue
		}
		qualifier := p.text[:p.ValueAt-p.At]
		text.WriteString(qualifier + Quote(p.Value))
	}
	return text.String()
}

// isBareLiteral reports whether quotes would leave the piece's meaning as it is.
func (p piece) isBareLiteral() bool {
	if p.Kind != TokenTerm || p.Form != Bare {
		return false
	}
	return p.Qualifier == "" || p.Qualifier == "content" || p.Qualifier == "path" && !isGlob(p.Value)
}

func sameMeaning(read, wanted piece) bool {
	if wanted.Kind != TokenTerm && wanted.Kind != TokenCase {
		return read.Kind == wanted.Kind
	}
	sameForm := read.Form == wanted.Form || read.Form == Quoted && wanted.isBareLiteral()
	return sameForm && read.Kind == wanted.Kind && read.Qualifier == wanted.Qualifier && read.Negated == wanted.Negated && read.Value == wanted.Value
}

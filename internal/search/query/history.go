package query

import (
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/base/patch"
)

const (
	historyQualifier           = "type:diff"
	selectAdded, selectRemoved = "commit.diff.added", "commit.diff.removed"
	needsHistoryHint           = "Add type:diff to search the changes that commits made."
)

var signsOf = map[string]patch.Signs{selectAdded: patch.OnlyAdded, selectRemoved: patch.OnlyRemoved}

// readHistory applies type:diff and select:, which hold for the whole query.
func (q *Query) readHistory() error {
	typeAt, selectAt := -1, -1
	for i, t := range q.Tokens {
		if t.Qualifier != "type" && t.Qualifier != "select" {
			continue
		}
		switch {
		case t.Negated || TokenAt(q.Tokens, i-1).Kind == TokenNot:
			return Invalid(q.Source, t.At, "Leave it out.", "%s: can't be negated", t.Qualifier)
		case t.Qualifier == "type":
			typeAt = t.At
		case selectAt >= 0 && q.Signs != signsOf[t.Value]:
			return Invalid(q.Source, t.At, "Leave both out to search added and removed lines.", "select: is given two values")
		default:
			selectAt, q.Signs = t.At, signsOf[t.Value]
		}
	}
	if past := slices.IndexFunc(q.Tokens, func(t Token) bool { return t.Kind == TokenSetting && t.isPastDate() }); past >= 0 {
		return q.turnToPast(past)
	}
	if typeAt >= 0 {
		return q.turnToHistory(typeAt)
	}
	if selectAt >= 0 {
		return Invalid(q.Source, selectAt, needsHistoryHint, "select: chooses among the lines of patches")
	}
	if i := slices.IndexFunc(q.Terms, func(t Term) bool { return t.Kind == Mainline }); i >= 0 {
		return Invalid(q.Source, q.Terms[i].At, needsHistoryHint, "is:mainline chooses among patches")
	}
	return nil
}

// turnToHistory has the query's words match only content, and requires a patch.
func (q *Query) turnToHistory(at int) error {
	for i := range q.Terms {
		term := &q.Terms[i]
		switch {
		case term.Kind == Symbol || term.Kind == Uses:
			return Invalid(q.Source, term.At, "Search for the name as a word.", "%s: needs whole files, and type:diff searches changed lines", term.Kind)
		case term.Kind == Ref:
			return Invalid(q.Source, term.At, "Leave it out.", "type:diff searches only the default branch's history")
		case term.Kind.ReadsContent() && term.Pattern.Multiline:
			return Invalid(q.Source, term.At, "Give each line as a term of its own.", "with type:diff, a pattern can't span lines")
		case term.Kind == Text:
			term.Kind = Content
		}
	}
	q.History, q.NewestFirst = true, true
	// select: asks for a line with its sign, also where no pattern does.
	if q.Signs != 0 && !slices.ContainsFunc(q.Terms, func(t Term) bool { return t.Kind == Content && t.Positive }) {
		anyLine, err := Parse("content:/^/")
		if err != nil {
			return err
		}
		anyLine.Terms[0].At = at
		q.require(anyLine.Terms[0])
	}
	q.require(Term{Kind: Patch, Positive: true, At: at})
	return nil
}

// require adds a term that the whole query needs, or with one that isn't Positive, its negation.
func (q *Query) require(term Term) {
	e := &Expr{Op: Leaf, Term: len(q.Terms)}
	if !term.Positive {
		e = &Expr{Op: Not, Kids: []*Expr{e}}
	}
	q.Root, q.Terms = join(And, q.Root, e), append(q.Terms, term)
}

// RequireArrival adds the term of kind Arrived. Nothing else may have the query yet.
func (q *Query) RequireArrival() { q.require(Term{Kind: Arrived, Positive: true}) }

// History reports whether the query has type:diff.
func (d *Draft) History() bool { return d.hasSetting("type") }

// NeedsHistory reports whether the query has select: or is:mainline, which are refused without type:diff.
func (d *Draft) NeedsHistory() bool {
	return slices.ContainsFunc(d.tokens, func(t writtenToken) bool {
		return t.Qualifier == "select" || t.Qualifier == "is" && strings.EqualFold(t.Value, Mainline.String())
	})
}

// SetHistory adds type:diff, or removes it with any select: and is:mainline.
func (d *Draft) SetHistory(isOn bool) {
	d.switchSetting("type", isOn)
	if !isOn {
		d.switchSetting("select", false)
		for _, filter := range d.Filters() {
			if strings.EqualFold(strings.TrimPrefix(filter, "-"), "is:"+Mainline.String()) {
				d.Remove(filter)
			}
		}
	}
}

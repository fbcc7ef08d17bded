package query

import (
	"math"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/base/date"
)

// A trend and rev:at.time subtract the lines that mainline commits removed from those that they added. That gives the lines of
// a date only if a line matches, or doesn't, by its own text and its file's path, whichever patch it is in.

const (
	pastOpening = "at.time("
	sumHint     = "Give one literal or regex, or several in parentheses with OR, and only repo:, org:, topic:, path:, lang:, case: and is: of a class or a repository."
)

func (t Token) isPastDate() bool {
	return t.Qualifier == "rev" && t.Form == Bare && strings.HasPrefix(t.Value, pastOpening)
}

// IsPast reports whether a text is a valid query with rev:at.time. It parses few others.
func IsPast(src string) bool {
	if !strings.Contains(src, pastOpening) {
		return false
	}
	q, err := Parse(src)
	return err == nil && q.IsPast
}

// turnToPast takes the index of the first rev:at.time among the tokens.
func (q *Query) turnToPast(index int) error {
	t := q.Tokens[index]
	value, isClosed := strings.CutSuffix(strings.TrimPrefix(t.Value, pastOpening), ")")
	bound, isDate := parseBound(value)
	other := slices.IndexFunc(q.Tokens, func(other Token) bool {
		return other.At != t.At && (other.isPastDate() || other.Qualifier == "type" || other.Qualifier == "sort")
	})
	switch {
	case t.Negated || TokenAt(q.Tokens, index-1).Kind == TokenNot:
		return Invalid(q.Source, t.At, "Leave it out.", "rev:at.time can't be negated")
	case !isClosed || !isDate:
		return Invalid(q.Source, t.At, "Give a day or a time in RFC 3339, as in rev:at.time(2025-03-01).", "rev:at.time can't read %q", value)
	case other >= 0:
		return Invalid(q.Source, q.Tokens[other].At, "Leave it out.", "%s: doesn't go with rev:at.time", q.Tokens[other].Qualifier)
	}
	if err := q.checkSummable("rev:at.time"); err != nil {
		return err
	}
	if err := q.turnToHistory(t.At); err != nil {
		return err
	}
	q.require(Term{Kind: Mainline, Positive: true, At: t.At})
	q.require(Term{Kind: After, Name: value, Bound: bound, At: t.At}) // before: would leave out undated commits, which are the oldest.
	q.IsPast = true
	return nil
}

// ForTrend returns the query for the patches whose sums are q's trend. Its errors are *Fault.
func (q *Query) ForTrend() (string, error) {
	if q.IsPast {
		return "", Invalid(q.Source, 0, "Leave rev:at.time out. A trend has every month.", "a trend takes no past date")
	}
	if err := q.checkSummable("a trend"); err != nil {
		return "", err
	}
	draft, err := NewDraft(q.Source)
	if err != nil {
		return "", err
	}
	if err := draft.Require("is:" + Mainline.String()); err != nil {
		return "", err
	}
	draft.SetHistory(true)
	return draft.Text()
}

// checkSummable requires a choice of patterns that each match within a line, beside conditions on files.
func (q *Query) checkSummable(what string) error {
	if i := slices.IndexFunc(q.Tokens, func(t Token) bool { return t.Qualifier == "select" }); i >= 0 {
		return Invalid(q.Source, q.Tokens[i].At, "Leave it out.", "%s needs both added and removed lines", what)
	}
	hasPatterns := false
	for _, part := range q.conjuncts() {
		isOfPatches := part.Op == Leaf && (q.Terms[part.Term].Kind == Patch || q.Terms[part.Term].Kind == Mainline)
		switch other := q.firstTerm(part, func(t *Term) bool { return !t.Kind.choosesFiles() }); {
		case other == nil, isOfPatches:
		case !hasPatterns && q.isChoiceOfLines(part):
			hasPatterns = true
		default:
			return Invalid(q.Source, other.At, sumHint, "%s adds up single lines, so it can't take %s there", what, other)
		}
	}
	if !hasPatterns {
		return Invalid(q.Source, 0, sumHint, "%s needs a literal or a regex", what)
	}
	return nil
}

// choosesFiles reports the kinds that hold for all of a file's patches, or for none.
func (k Kind) choosesFiles() bool {
	return k.NamesRepos() || slices.Contains([]Kind{Path, Language, Vendored, Generated, Test, Fork, Archived}, k)
}

func (q *Query) isChoiceOfLines(e *Expr) bool {
	if e.Op == Leaf {
		term := &q.Terms[e.Term]
		return (term.Kind == Text || term.Kind == Content) && !term.Pattern.Multiline
	}
	return e.Op == Or && !slices.ContainsFunc(e.Kids, func(kid *Expr) bool { return !q.isChoiceOfLines(kid) })
}

// firstTerm returns an expression's first term that passes a test, or nil.
func (q *Query) firstTerm(e *Expr, test func(*Term) bool) *Term {
	if e.Op == Leaf && test(&q.Terms[e.Term]) {
		return &q.Terms[e.Term]
	}
	for _, kid := range e.Kids {
		if term := q.firstTerm(kid, test); term != nil {
			return term
		}
	}
	return nil
}

// FindsMergedLinesFrom reports a query of history that finds each line of a merge's patch in the side commit that brought it too,
// provided that commit is dated from then on. It goes by single lines, and has no other condition on commits than after:.
func (q *Query) FindsMergedLinesFrom() (from date.Date, ok bool) {
	choices := 0
	for _, part := range q.conjuncts() {
		switch {
		case q.firstTerm(part, func(t *Term) bool { return !t.Kind.choosesFiles() && t.Kind != Patch }) == nil:
		case part.Op == Leaf && q.Terms[part.Term].Kind == After:
			from = max(from, date.Date(min(max(0, q.Terms[part.Term].Bound), math.MaxUint32)))
		case q.isChoiceOfLines(part):
			choices++
		default:
			return 0, false
		}
	}
	return from, choices <= 1
}

// OversizedPatches returns the query for the patches that keep a sum from being made: those of its files and commits that have no lines for their size.
func (q *Query) OversizedPatches() string {
	parts := []string{historyQualifier, "is:" + Mainline.String(), "is:" + Oversized.String()}
	for _, part := range q.conjuncts() {
		if q.firstTerm(part, func(t *Term) bool { return !t.Kind.choosesFiles() && t.Kind != After }) == nil {
			parts = append(parts, q.write(part))
		}
	}
	if q.ExactCase {
		parts = append(parts, "case:yes")
	}
	return strings.Join(parts, " ")
}

func (q *Query) write(e *Expr) string {
	var kids []string
	for _, kid := range e.Kids {
		kids = append(kids, q.write(kid))
	}
	switch e.Op {
	case Not:
		return "NOT " + kids[0]
	case And:
		return "( " + strings.Join(kids, " ") + " )"
	case Or:
		return "( " + strings.Join(kids, " OR ") + " )"
	}
	return q.Terms[e.Term].String()
}

// conjuncts returns the parts that must all hold.
func (q *Query) conjuncts() []*Expr {
	if q.Root.Op == And {
		return q.Root.Kids
	}
	return []*Expr{q.Root}
}

package segment

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/search/planner"
)

// Query is a plan turned into grams. It suits every segment of text.
type Query struct {
	root      *clause
	multiline bool
	// rough means that it needn't find the same blocks in every kind of segment.
	rough bool
	// ofPaths is set by ForPaths.
	ofPaths bool
	// refinement, if set, is a further condition.
	refinement *refinement
}

// refinement is planned when it is first needed, since only a query with some candidate is worth that.
type refinement struct {
	plan                     func() *planner.Plan
	planned, plannedForPaths sync.Once
	inText, inPaths          *clause
}

func (r *refinement) forText() *clause {
	r.planned.Do(func() { r.inText = compile(r.plan()) })
	return r.inText
}

func (r *refinement) forPaths() *clause {
	r.plannedForPaths.Do(func() { r.inPaths = r.forText().forPaths() })
	return r.inPaths
}

// Refined returns a query that also uses a plan from planner.Refine.
func (q *Query) Refined(plan func() *planner.Plan) *Query {
	return &Query{root: q.root, multiline: q.multiline, refinement: &refinement{plan: plan}}
}

// IsUnplanned reports whether the index can rule nothing out for the query.
func (q *Query) IsUnplanned() bool {
	return q.root.op == planner.All && (q.refinement == nil || q.refinement.forText().op == planner.All)
}

// ForPaths returns the query for what a LineWriter wrote. It is Rough.
func (q *Query) ForPaths() *Query {
	return &Query{root: q.root.forPaths(), rough: true, ofPaths: true, refinement: q.refinement}
}

// Rough returns a query that may find a few more blocks in a small segment than in another, and is quicker there.
func (q *Query) Rough() *Query {
	rough := *q
	rough.rough = true
	return &rough
}

// refinementOf returns a query's further condition, or nil.
func (fd *finder) refinementOf(q *Query) *clause {
	if q.refinement == nil {
		return nil
	}
	c := q.refinement.forText()
	if c.op == planner.All {
		return nil
	}
	if q.ofPaths {
		return q.refinement.forPaths()
	}
	return c
}

// clause is a Plan with grams for literals.
type clause struct {
	op      planner.Op
	literal grams.Literal
	kids    []*clause
	// unusual marks the literal planner.Unusual. A filter ignores that branch of an Or, since it also has the usual spelling.
	unusual bool
	// These keep what orderedFor has found for a root.
	inText, inLines atomic.Pointer[ordered]
	meshes          [signatureKinds]atomic.Pointer[mesh] // see keptMesh
}

// Compile prepares a plan. Multiline says that its literals may be on different lines.
func Compile(plan *planner.Plan, multiline bool) *Query {
	return &Query{root: compile(plan), multiline: multiline}
}

func compile(plan *planner.Plan) *clause {
	if plan.Op == planner.Literal {
		return compileLiteral(plan)
	}
	c := &clause{op: plan.Op, kids: make([]*clause, len(plan.Kids))}
	for i, kid := range plan.Kids {
		c.kids[i] = compile(kid)
	}
	return c
}

// forPaths returns the clause with only the grams that an index of paths has.
func (c *clause) forPaths() *clause {
	own := &clause{op: c.op, literal: c.literal.ForPaths(), kids: make([]*clause, len(c.kids)), unusual: c.unusual}
	for i, kid := range c.kids {
		own.kids[i] = kid.forPaths()
	}
	return own
}

func compileLiteral(plan *planner.Plan) *clause {
	switch plan.Kind {
	case planner.Folded, planner.Spaced: // A space and a tab have the same code.
		return &clause{op: planner.Literal, literal: grams.ForLiteral(plan.Literal, sharesInText)}
	case planner.Word, planner.AnyCaseWord:
		return HoldingWord(plan.Literal, plan.Kind == planner.Word).root
	}
	c := requiring(grams.ForRefinement(plan))
	c.unusual = plan.Kind == planner.Marked && plan.Mark == planner.Unusual
	return c
}

// admits says whether a block with this filter may satisfy the clause.
func (c *clause) admits(filter filter) bool {
	switch c.op {
	case planner.Literal:
		return c.literal.InFilter(filter.size, filter.byteAt)
	case planner.And:
		return !slices.ContainsFunc(c.kids, func(kid *clause) bool { return !kid.admits(filter) })
	case planner.Or:
		return slices.ContainsFunc(c.kids, func(kid *clause) bool { return !kid.unusual && kid.admits(filter) })
	}
	return c.op == planner.All
}

// holds says whether a block with these slots satisfies the clause.
func (c *clause) holds(slots grams.Set) bool {
	switch c.op {
	case planner.Literal:
		return !slices.ContainsFunc(c.literal.Slots, func(slot uint32) bool { return !slots.Has(slot) })
	case planner.And:
		return !slices.ContainsFunc(c.kids, func(kid *clause) bool { return !kid.holds(slots) })
	case planner.Or:
		return slices.ContainsFunc(c.kids, func(kid *clause) bool { return kid.holds(slots) })
	}
	return c.op == planner.All
}

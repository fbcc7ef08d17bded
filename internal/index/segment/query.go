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
	// refinement, if set, gives a further condition. Only a query with some candidate is worth its planning.
	refinement func() *clause
}

// Refined returns a query that also uses a plan from planner.Refine.
func (q *Query) Refined(plan func() *planner.Plan) *Query {
	return &Query{root: q.root, multiline: q.multiline, refinement: sync.OnceValue(func() *clause { return compile(plan(), grams.OfText) })}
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
	if c := q.refinement(); c.op != planner.All {
		return c
	}
	return nil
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
	return &Query{root: compile(plan, grams.OfText), multiline: multiline}
}

// CompileForPaths prepares a plan for what a LineWriter wrote. The query is Rough. refinement may be nil.
func CompileForPaths(plan *planner.Plan, refinement func() *planner.Plan) *Query {
	q := &Query{root: compile(plan, grams.OfPaths), rough: true}
	if refinement != nil {
		q.refinement = sync.OnceValue(func() *clause { return compile(refinement(), grams.OfPaths) })
	}
	return q
}

func compile(plan *planner.Plan, sample grams.Sample) *clause {
	if plan.Op == planner.Literal {
		return compileLiteral(plan, sample)
	}
	c := &clause{op: plan.Op}
	for _, kid := range plan.Kids {
		c.kids = append(c.kids, compile(kid, sample))
	}
	return c
}

func compileLiteral(plan *planner.Plan, sample grams.Sample) *clause {
	switch plan.Kind {
	case planner.Folded, planner.Spaced: // A space and a tab have the same code.
		return &clause{op: planner.Literal, literal: grams.ForLiteral(plan.Literal, sharesInText, sample)}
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

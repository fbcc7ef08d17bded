package scan

import (
	"slices"

	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
)

// cursors are a request's places in one segment's postings, made as terms need them.
type cursors struct {
	segment *segment.Segment
	// within, if set, holds every doc that has a location where the query may hold.
	within  segment.Within
	request *request
	terms   []cursor
	// names is by term and class. It is nil until a class is asked about.
	names []cursor
}

func (r *request) newCursors(seg *segment.Segment) *cursors {
	c := r.cursorSets.New()
	c.segment, c.request, c.terms = seg.Using(&r.scratch), r, r.cursorArena.Make(len(r.Terms))
	return c
}

// newPassCursors returns cursors that leave out the docs which the query's languages, extensions and scope rule out.
func (r *request) newPassCursors(in *Content) *cursors {
	c := r.newCursors(in.Segment)
	c.within = in.Labels.within(r.labels)
	if docs, ok := r.reading.scope[in.Segment]; ok {
		c.within = append(c.within, docs)
	}
	return c
}

func (c *cursors) term(term int) *cursor {
	t := &c.terms[term]
	if t.plan == nil {
		t.owner, t.plan = c, c.request.patterns[term].inContent
	}
	return t
}

// named returns the cursor on a term's names in the lists of a class. The term must have such names.
func (c *cursors) named(term int, class rank.Class) *cursor {
	if c.names == nil {
		c.names = c.request.cursorArena.Make(len(c.terms) * int(rank.Other))
	}
	named := &c.names[term*int(rank.Other)+int(class)]
	if named.owner == nil {
		named.owner, named.plan = c, c.request.namePlans().content[term][class]
	}
	return named
}

// mayYield reports whether iterate may yield any doc.
func (c *cursors) mayYield(e *query.Expr) bool {
	return mayHold(e, func(term int) bool { return c.term(term).Estimate() > 0 })
}

// mayHold evaluates e as iterate does: a Not rules nothing out.
func mayHold(e *query.Expr, leaf func(term int) bool) bool {
	switch e.Op {
	case query.Leaf:
		return leaf(e.Term)
	case query.And:
		return !slices.ContainsFunc(e.Kids, func(kid *query.Expr) bool { return !mayHold(kid, leaf) })
	case query.Or:
		return slices.ContainsFunc(e.Kids, func(kid *query.Expr) bool { return mayHold(kid, leaf) })
	default:
		return true
	}
}

// cursor is a segment.Iterator over one term's candidates that remembers its last
// answer, so that a scan and the verification of what it finds share one pass.
type cursor struct {
	owner      *cursors
	plan       *segment.Query
	candidates *segment.Candidates // nil until the first use
	// There is no candidate in [from, at). If found, at is one, or segment.End.
	from, at uint32
	found    bool
}

func (c *cursor) restart() {
	c.candidates, c.from, c.at, c.found = c.owner.segment.CandidatesWithin(c.plan, c.owner.within), 0, 0, false
}

func (c *cursor) Estimate() int {
	if c.candidates == nil {
		c.restart()
	}
	return c.candidates.Estimate()
}

// isAt reports whether the cursor has last found a doc.
func (c *cursor) isAt(doc uint32) bool { return c.found && c.at == doc }

// knows reports whether doc is in the stretch that the cursor has seen. It goes backward by starting again.
func (c *cursor) knows(doc uint32) bool {
	if doc < c.from || c.candidates == nil {
		c.restart()
	}
	return doc < c.at || doc == c.at && c.found
}

// Seek implements segment.Iterator.
func (c *cursor) Seek(doc uint32) uint32 {
	if !c.knows(doc) || !c.found {
		c.owner.request.spend(costOfSeek) // Terms that never meet can leapfrog for long.
		c.from, c.at, c.found = doc, c.candidates.Seek(max(doc, c.at)), true
	}
	return c.at
}

// Has is Seek for one doc, without the search for the next candidate.
func (c *cursor) Has(doc uint32) bool {
	if !c.knows(doc) {
		c.from, c.at, c.found = doc, doc, c.candidates.Has(doc)
		if !c.found {
			c.at++
		}
	}
	return doc == c.at
}

// blocks returns the candidate blocks of the doc that Has last found.
func (c *cursor) blocks() []uint32 { return c.candidates.Blocks() }

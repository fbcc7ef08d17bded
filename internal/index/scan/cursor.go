package scan

import (
	"slices"

	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
)

// cursors are a request's places in one segment's postings, made as terms need them.
type cursors struct {
	segment *segment.Segment
	request *request
	terms   []cursor
}

func (r *request) newCursors(seg *segment.Segment) *cursors {
	return &cursors{seg.Metered(r.run.Disk), r, make([]cursor, len(r.Terms))}
}

func (c *cursors) term(term int) *cursor {
	t := &c.terms[term]
	if t.candidates == nil {
		t.owner, t.plan = c, c.request.patterns[term].inContent
		t.restart()
	}
	return t
}

// admit reports whether iterate would yield a doc.
func (c *cursors) admit(e *query.Expr, doc uint32) bool {
	return mayHold(e, func(term int) bool { return c.term(term).has(doc) })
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
	candidates *segment.Candidates
	// There is no candidate in [from, at). If found, at is one, or segment.End.
	from, at uint32
	found    bool
}

func (c *cursor) restart() {
	c.candidates, c.from, c.at, c.found = c.owner.segment.Candidates(c.plan), 0, 0, false
}

func (c *cursor) Estimate() int { return c.candidates.Estimate() }

// knows reports whether doc is in the stretch that the cursor has seen. It goes backward by starting again.
func (c *cursor) knows(doc uint32) bool {
	if doc < c.from {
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

// has is Seek for one doc, without the search for the next candidate.
func (c *cursor) has(doc uint32) bool {
	if !c.knows(doc) {
		if c.from, c.at, c.found = doc, doc, c.candidates.Has(doc); !c.found {
			c.at++
		}
	}
	return doc == c.at
}

// blocks returns the candidate blocks of the doc that has last found.
func (c *cursor) blocks() []uint32 { return c.candidates.Blocks() }

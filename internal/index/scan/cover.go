package scan

import (
	"slices"

	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
)

// cover says where to look for a query's matches in one shard. Each match is among the
// candidates of content in the segments, or has a location where places holds, with Text
// terms read as tests of the path. A nil expression has no candidates.
type cover struct{ content, places side }

type side struct {
	expr *query.Expr
	// count estimates its candidates.
	count int
}

// placeWeight: a candidate that comes from a location costs a search for its doc and a probe
// of the postings. A segment's estimate is its rarest list, most of which other lists rule out.
const placeWeight = 16

// fewPlaces are quicker to try one by one than it is to ask every segment and run about a term.
const fewPlaces = 4

func (c cover) empty() bool { return c.content.expr == nil && c.places.expr == nil }

func (c cover) cost() int { return c.content.count + placeWeight*c.places.count }

// coverer chooses a shard's cover from the sizes of its posting lists. The iterators that it
// opens to learn them are kept for the scan.
type coverer struct {
	*request
	shard     *shardView
	cursors   []cursors            // by segment
	positions [][]segment.Iterator // by run and term
}

func (r *request) newCoverer(s *shardView) *coverer {
	c := &coverer{r, s, make([]cursors, len(s.Contents)), make([][]segment.Iterator, len(s.Stack))}
	terms := make([]cursor, len(s.Contents)*len(r.Terms))
	for i, in := range s.Contents {
		c.cursors[i] = cursors{segment: in.Metered(r.run.Disk), within: in.Labels.within(r.labels), request: r, terms: terms[i*len(r.Terms):][:len(r.Terms)]}
	}
	all := make([]segment.Iterator, len(s.Stack)*len(r.Terms))
	for i := range s.Stack {
		c.positions[i] = all[i*len(r.Terms):][:len(r.Terms)]
	}
	return c
}

func (c *coverer) cover(e *query.Expr) cover {
	switch {
	case !c.ReadsContent(e):
		return cover{places: c.places(e)}
	case e.Op == query.And:
		return c.coverAnd(e)
	case e.Op == query.Or:
		var all cover
		for _, kid := range e.Kids {
			one := c.cover(kid)
			all = cover{either(all.content, one.content), either(all.places, one.places)}
		}
		return all
	case e.Op == query.Not || c.patterns[e.Term].unplanned: // Every blob has a doc.
		return cover{content: c.content(e, func(i int) int { return int(c.shard.Contents[i].Len()) })}
	}
	leaf := cover{content: c.content(e, func(i int) int { return c.cursors[i].term(e.Term).Estimate() })}
	if c.Terms[e.Term].Kind == query.Text {
		leaf.places = c.places(e)
	}
	return leaf
}

// coverAnd starts from the cheapest kid that reads content. Another such kid narrows its
// content, but brings along all that match by path, so it joins only if those are few.
// The other kids narrow the places, or drive the scan themselves if that is cheaper.
func (c *coverer) coverAnd(e *query.Expr) cover {
	if scope, ok := c.smallScope(e); ok {
		return cover{places: scope}
	}
	var qualifiers side
	var covers []cover
	for _, kid := range e.Kids {
		var s side
		if c.ReadsContent(kid) {
			covers = append(covers, c.cover(kid))
			if last := len(covers) - 1; covers[last].empty() {
				return cover{}
			} else if covers[last].cost() < covers[0].cost() {
				covers[0], covers[last] = covers[last], covers[0]
			}
		} else if s = c.places(kid); s.expr == nil {
			return cover{}
		} else if qualifiers.expr == nil {
			qualifiers = s
		} else {
			qualifiers = both(qualifiers, s)
		}
	}
	best := covers[0]
	for _, other := range covers[1:] {
		if placeWeight*other.places.count < covers[0].content.count {
			best = cover{both(best.content, other.content), either(best.places, other.places)}
		}
	}
	if qualifiers.expr == nil {
		return best
	}
	best.places = both(best.places, qualifiers)
	if scoped := (cover{places: qualifiers}); scoped.cost() < best.cost() {
		return scoped
	}
	return best
}

// smallScope finds among an And's kids a repo: or org: that has few places here, or as in most shards, none.
func (c *coverer) smallScope(e *query.Expr) (side, bool) {
	for _, kid := range e.Kids {
		if c.isScope(kid) {
			if s := c.places(kid); s.count <= fewPlaces {
				return s, true
			}
		}
	}
	return side{}, false
}

func (c *coverer) isScope(e *query.Expr) bool {
	if e.Op == query.Leaf {
		return c.Terms[e.Term].Kind == query.Repo || c.Terms[e.Term].Kind == query.Org
	}
	return e.Op == query.Or && !slices.ContainsFunc(e.Kids, func(kid *query.Expr) bool { return !c.isScope(kid) })
}

func both(a, b side) side {
	if a.expr == nil || b.expr == nil {
		return side{}
	}
	return side{join(query.And, a.expr, b.expr), min(a.count, b.count)}
}

func either(a, b side) side {
	if a.expr == nil {
		return b
	}
	if b.expr == nil {
		return a
	}
	return side{join(query.Or, a.expr, b.expr), a.count + b.count}
}

// join keeps a long chain flat. It never changes a, which may be the shared query's.
func join(op query.Op, a, b *query.Expr) *query.Expr {
	if a.Op == op {
		return &query.Expr{Op: op, Kids: append(a.Kids[:len(a.Kids):len(a.Kids)], b)}
	}
	return &query.Expr{Op: op, Kids: []*query.Expr{a, b}}
}

func sideOf(e *query.Expr, parts int, count func(part int) int) side {
	s := side{}
	for i := range parts {
		s.count += count(i)
	}
	if s.count > 0 {
		s.expr = e
	}
	return s
}

func (c *coverer) content(e *query.Expr, count func(segment int) int) side {
	return sideOf(e, len(c.cursors), count)
}

func (c *coverer) places(e *query.Expr) side {
	return sideOf(e, len(c.positions), func(run int) int { return c.countPlaces(e, run) })
}

func (c *coverer) countPlaces(e *query.Expr, run int) int {
	r := c.shard.Stack[run]
	count := int(r.Positions())
	switch e.Op {
	case query.Leaf:
		if c.positions[run][e.Term] == nil {
			c.positions[run][e.Term] = c.request.positions(e.Term, r)
		}
		count = c.positions[run][e.Term].Estimate()
	case query.And:
		for _, kid := range e.Kids {
			count = min(count, c.countPlaces(kid, run))
		}
	case query.Or:
		count = 0
		for _, kid := range e.Kids {
			count += c.countPlaces(kid, run)
		}
	}
	return count
}

// sources lists where a cover's candidates are: segments, and then runs.
func (c *coverer) sources(cover cover) (all []source) {
	if e := cover.content.expr; e != nil {
		docs := func(lists *cursors) segment.Iterator { return lists.docs(e) }
		for i := range c.shard.Contents {
			if c.cursors[i].mayYield(e) {
				all = append(all, c.newContentSource(&c.shard.Contents[i], &c.cursors[i], docs))
			}
		}
	}
	if e := cover.places.expr; e != nil {
		for i, run := range c.shard.Stack {
			if c.countPlaces(e, i) > 0 {
				all = append(all, c.placesWhere(e, run, c.positions[i]))
			}
		}
	}
	return all
}

package scan

import (
	"slices"

	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
)

const (
	// With fewer candidates than manyCandidates, testing each one's locations takes under a millisecond or two.
	manyCandidates = 1000
	// largestScope is in locations. Finding their docs takes about 25 ms.
	largestScope = 100_000
	costOfFind   = costOfSeek / 4
)

// keepToScope finds the docs of the query's repo: or org:, if that is cheaper than to rule out a
// cover's candidates one by one. Passes then intersect them with the posting lists.
func (c *coverer) keepToScope(cover cover) {
	if c.Root.Op != query.And || cover.content.count < manyCandidates {
		return
	}
	kid := slices.IndexFunc(c.Root.Kids, c.isScope)
	if kid < 0 || c.locations(c.Root.Kids[kid]).count > min(cover.content.count, largestScope) {
		return
	}
	docs, ok := c.docsIn(c.Root.Kids[kid])
	if !ok {
		return
	}
	c.shard.scope = map[*segment.Segment]segment.DocSet{}
	for i := range c.shard.Contents {
		in := &c.shard.Contents[i]
		slices.Sort(docs[i])
		c.shard.scope[in.Segment] = in.Adding(segment.DocSet{}, slices.Compact(docs[i]))
		c.cursors[i] = c.newPassCursors(in)
	}
}

// docsIn returns, by segment, every copy of each blob that has had a location in a scope. It is not ok if the request must stop.
func (c *coverer) docsIn(scope *query.Expr) (docs [][]uint32, ok bool) {
	docs = make([][]uint32, len(c.shard.Contents))
	for _, run := range c.shard.Stack {
		positions := iterate(scope, func(term int) segment.Iterator { return c.request.positions(term, run) })
		for at := positions.Seek(0); at != segment.End; at = positions.Seek(at + 1) {
			if !c.spend(costOfFind) {
				return nil, false
			}
			id := run.At(at).Blob()
			for i, in := range c.shard.Contents {
				if doc, found := in.Find(id); found {
					docs[i] = append(docs[i], doc)
				}
			}
		}
	}
	return docs, true
}

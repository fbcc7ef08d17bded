package locations

import (
	"github.com/spur-search/spur/internal/index/paths"
	"github.com/spur-search/spur/internal/index/segment"
)

// mostSieved positions are sifted in less time than a few paths are tested.
const mostSieved = 512

// fewPaths finds positions by their paths in a run that has too few paths to store an index of them.
// Most searches find none, and are spared making a matcher and running it on each.
type fewPaths struct {
	// sieve has a line for each position, so a mask's positions say which to sift.
	sieve     *segment.Sieve
	all, none segment.Subset
}

// newFewPaths returns nil for a run that has no use for one.
func newFewPaths(r *Run) *fewPaths {
	count := r.Positions()
	if r.lines.Len() > 0 || count == 0 || count > mostSieved {
		return nil
	}
	few := &fewPaths{none: segment.NewSubset(count)}
	few.sieve = paths.NewSieve(count, func(position uint32) []byte { return r.At(position).FilePath() })
	few.all = few.none.Fork(nil)
	few.all.AddRange(0, count)
	return few
}

func (few *fewPaths) withPath(v *Mask, q *segment.Query, sc *segment.Scratch) segment.Iterator {
	among := &few.all
	if v != nil {
		among = &v.positions
	}
	found := few.none.Fork(sc)
	few.sieve.Sift(q, among, sc, found.AddAll)
	return iteratorOf(found)
}

// iteratorOf takes no memory for an empty set.
func iteratorOf(positions segment.Subset) segment.Iterator {
	if positions.Estimate() == 0 {
		return segment.Empty
	}
	return new(positions)
}

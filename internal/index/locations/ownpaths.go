package locations

import (
	"github.com/spur-search/spur/internal/index/paths"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/table"
)

// ownPaths finds a caller's private positions by their paths. The zero ownPaths has none, and ignores changes.
//
// In the index of paths, a caller's private lines lie among everyone else's. Reading a list there would take longer
// for each hidden path that has the gram, and so would confirm a guess at the name of a large folder.
// So private paths are looked for in a sieve, whose work follows only the lines that it is asked about.
// Its lines are the run's postings by reader list, so a caller's are together, and a few words of it cover them.
type ownPaths struct {
	*privatePaths
	// lines are those of the sieve that are visible.
	lines segment.Subset
	// found has the positions of each query that the request has asked, if the lines are worthKeeping.
	found map[*segment.Query]segment.Iterator
}

// Fewer lines than worthKeeping are sifted again in less time than it takes to make a map.
const worthKeeping = 128

// privatePaths is the part that all callers share.
type privatePaths struct {
	// sieve is nil if the run stores one.
	sieve *segment.Sieve
	// The position of each line is among the run's postings, from firstPosting on.
	firstPosting uint32
	noPositions  segment.Subset
}

func newOwnPaths(r *Run) ownPaths {
	private := r.Lists.private()
	lines := uint32(private.Len())
	if lines == 0 {
		return ownPaths{}
	}
	all := &privatePaths{firstPosting: private.start(), noPositions: segment.NewSubset(r.Positions())}
	if r.sieve.Len() == 0 {
		all.sieve = paths.NewSieve(lines, func(line uint32) []byte { return r.At(all.positionOf(r, line)).FilePath() })
	}
	return ownPaths{privatePaths: all, lines: segment.NewSubset(lines)}
}

func (p *privatePaths) positionOf(r *Run, line uint32) uint32 {
	return r.postings.At(p.firstPosting + line)
}

// postingOf returns where a private position is among the postings by reader list.
func postingOf(r *Run, position uint32) uint32 {
	list := r.Lists.With(ByReaders, r.At(position).Word().List())
	return table.Seek(&r.postings, list.start(), list.end, position)
}

func (o *ownPaths) fork(sc *segment.Scratch) ownPaths {
	return ownPaths{privatePaths: o.privatePaths, lines: o.lines.Fork(sc)}
}

// add takes the postings in [first, end).
func (o *ownPaths) add(first, end uint32) {
	if o.privatePaths != nil {
		o.lines.AddRange(first-o.firstPosting, end-o.firstPosting)
	}
}

// remove must precede withPath.
func (o *ownPaths) remove(posting uint32) {
	if o.privatePaths != nil {
		o.lines.Remove(posting - o.firstPosting)
	}
}

// withPath returns a superset of the positions whose path satisfies a plan.
func (o *ownPaths) withPath(r *Run, q *segment.Query, sc *segment.Scratch) segment.Iterator {
	if o.lines.Estimate() == 0 {
		return segment.Empty
	}
	if found, ok := o.found[q]; ok {
		return found
	}
	positions := o.noPositions.Fork(sc)
	sieve := o.sieve
	if sieve == nil {
		sieve = segment.NewStoredSieve(&r.sieve)
	}
	sieve.Sift(q, &o.lines, sc, func(lines []uint32) {
		for i, line := range lines {
			lines[i] = o.positionOf(r, line)
		}
		positions.AddAll(lines)
	})
	found := iteratorOf(positions)
	if o.lines.Estimate() < worthKeeping {
		return found
	}
	if o.found == nil {
		o.found = map[*segment.Query]segment.Iterator{}
	}
	o.found[q] = found
	return found
}

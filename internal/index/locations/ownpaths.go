package locations

import (
	"github.com/spur-search/spur/internal/index/paths"
	"github.com/spur-search/spur/internal/index/segment"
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
	sieve *segment.Sieve
	// positions has that of each line. They are the run's postings from firstPosting on.
	positions    []uint32
	firstPosting uint32
	noPositions  segment.Subset
}

func (r *Run) newOwnPaths() ownPaths {
	first, end := r.keys[r.seekKeyRow(ByReaders, 1)].start, r.keys[r.seekKeyRow(ByReaders+1, 0)].start
	if first == end {
		return ownPaths{}
	}
	all := &privatePaths{positions: r.postings[first:end], firstPosting: first, noPositions: segment.NewSubset(r.Positions())}
	all.sieve = paths.NewSieve(end-first, func(line uint32) []byte { return r.At(all.positions[line]).Path() })
	return ownPaths{privatePaths: all, lines: segment.NewSubset(end - first)}
}

// postingOf returns where a private position is among the postings by reader list.
func (r *Run) postingOf(position uint32) uint32 {
	rows := r.keys[r.seekKeyRow(ByReaders, r.At(position).Word().List()):]
	return rows[0].start + uint32(gallop(r.postings[rows[0].start:rows[1].start], position))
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
func (o *ownPaths) withPath(q *segment.Query, sc *segment.Scratch) segment.Iterator {
	if o.lines.Estimate() == 0 {
		return segment.Empty
	}
	if found, ok := o.found[q]; ok {
		return found
	}
	positions := o.noPositions.Fork(sc)
	o.sieve.Sift(q, &o.lines, sc, func(lines []uint32) {
		for i, line := range lines {
			lines[i] = o.positions[line]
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

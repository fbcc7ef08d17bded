package locations

import (
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/table"
)

// minIndexedPaths: testing fewer paths than this one by one costs about as much as a lookup.
const minIndexedPaths = 16

func hasManyPaths(groupRows int, positions uint32) bool {
	return min(groupRows, int(positions)) > minIndexedPaths
}

// Paths is a run's index of paths.
type Paths struct {
	run   *Run
	index *segment.Segment // nil if there are few paths
	few   *fewPaths        // nil unless there are few paths and positions
	// lines has the first position of each line of the index, and then the end.
	lines *table.Table[uint32]
	// isBorrowed is set by Refile.
	isBorrowed bool
	// lacksSieve means that private paths are on disk, and their signatures aren't.
	lacksSieve bool
}

func (p *Paths) init(r *Run) {
	p.run, p.lines, p.few = r, &r.lines, newFewPaths(r)
	p.lacksSieve = !r.Files.InMemory() && r.lines.Len() > 0 && r.sieve.Len() == 0 && r.earlierVersion == 0 && r.Lists.private().Len() > 0
}

// Index returns the segment that Find asks, or nil.
func (p *Paths) Index() *segment.Segment { return p.index }

func (p *Paths) ownIndex() *segment.Segment {
	if p.isBorrowed {
		return nil
	}
	return p.index
}

// IsBorrowed reports whether the index has paths that aren't the run's own. A caller then needs a Mask of it, even to see all.
func (p *Paths) IsBorrowed() bool { return p.isBorrowed }

// NeedsIndex reports whether the run has many paths, and lacks an index or a sieve of its own. It should soon be merged.
func (p *Paths) NeedsIndex() bool {
	return p.isBorrowed || p.lacksSieve || p.lines.Len() == 0 && hasManyPaths(p.run.groups.Len(), p.run.Positions())
}

// borrow takes another run's index, if it needs one. This run has only some of that one's positions, or all if those are nil.
func (p *Paths) borrow(from *Paths, positions []uint32) {
	if from.index == nil || !p.NeedsIndex() {
		return
	}
	// Most lines may then have no position.
	own, before := make([]uint32, from.lines.Len()), 0
	for line, first := range from.lines.All(0, len(own)) {
		for before < len(positions) && positions[before] < first {
			before++
		}
		own[line] = uint32(before)
		if positions == nil {
			own[line] = first
		}
	}
	from.index.Retain()
	p.index, p.lines, p.isBorrowed = from.index, new(table.Of(own)), true
}

// lineOf returns the line of the index that has a position.
// Lines are spread about evenly, so it searches from a guess. A search from before a huge push asks for each file that this ended.
func (p *Paths) lineOf(position uint32) uint32 {
	line := int(uint64(position) * uint64(p.lines.Len()-1) / uint64(p.run.Positions()))
	for step := 1; p.lines.At(uint32(line)) > position && line > 0; step *= 2 {
		line = max(0, line-step)
	}
	return table.Seek(p.lines, uint32(line), uint32(p.lines.Len()), position+1) - 1
}

// positionsOf returns the range of a line's positions.
func (p *Paths) positionsOf(line uint32) (first, end uint32) {
	var space [2]uint32
	bounds := p.lines.Slice(int(line), int(line)+2, space[:])
	return bounds[0], bounds[1]
}

// hasNone reports whether a set has none of a line's positions.
func (p *Paths) hasNone(positions *segment.Subset, line uint32) bool {
	first, end := p.positionsOf(line)
	return positions.Seek(first) >= end
}

// Find returns a superset of the positions in a mask whose path satisfies a plan. It has none that is hidden.
func (p *Paths) Find(v *Mask, q *segment.Query, scratch *segment.Scratch) segment.Iterator {
	if p.few != nil {
		return p.few.withPath(v, q, scratch)
	}
	if p.index == nil {
		return p.run.Seen(v)
	}
	if v == nil {
		return p.inLines(nil, p.index.Using(scratch).SharedCandidates(q))
	}
	public := p.inLines(v, p.index.Seeing(scratch, &v.lines).SharedCandidates(q))
	switch own := v.own.withPath(p.run, q, scratch); {
	case own.Estimate() == 0:
		return public
	case public.Estimate() == 0:
		return own
	default:
		return segment.Or(public, own)
	}
}

func (p *Paths) inLines(v *Mask, candidates *segment.Candidates) segment.Iterator {
	if candidates.Estimate() == 0 {
		return segment.Empty
	}
	return &linePositions{lines: candidates, paths: p, seen: p.run.Seen(v)}
}

// linePositions yields the visible positions of some lines of the index of paths.
type linePositions struct {
	lines      *segment.Candidates
	paths      *Paths
	seen       segment.Iterator
	next       uint32 // the line after the current one
	first, end uint32 // the current line's positions
}

func (p *linePositions) Seek(position uint32) uint32 {
	for position < p.paths.run.Positions() {
		if position >= p.end {
			line := p.lines.Seek(table.Seek(p.paths.lines, p.next+1, uint32(p.paths.lines.Len()), position+1) - 1)
			if line == segment.End {
				break
			}
			p.next = line + 1
			p.first, p.end = p.paths.positionsOf(line)
		}
		position = p.seen.Seek(max(position, p.first))
		if position < p.end {
			return position
		}
	}
	return segment.End
}

// Estimate counts a line once, since one test of its path serves all its positions.
func (p *linePositions) Estimate() int { return p.lines.Estimate() }

package locations

import (
	"math/bits"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/segment"
)

// lineFinder says which line of a run's index of paths each position has. It takes two bits a position.
type lineFinder []lineWord

// lineWord covers 64 positions.
type lineWord struct {
	// starts has a bit for each that is the first of a line, and before counts the lines that start earlier.
	starts uint64
	before uint32
}

func (r *Run) newLineFinder(pacer *sched.Pacer) lineFinder {
	finder := make(lineFinder, r.Positions()/64+1)
	for _, position := range r.lines {
		pacer.Did(perRow)
		finder[position/64].starts |= 1 << (position % 64)
	}
	for i := 1; i < len(finder); i++ {
		finder[i].before = finder[i-1].before + uint32(bits.OnesCount64(finder[i-1].starts))
	}
	return finder
}

func (finder lineFinder) lineOf(position uint32) uint32 {
	word := &finder[position/64]
	return word.before + uint32(bits.OnesCount64(word.starts<<(63-position%64))) - 1
}

// WithPath returns a superset of the positions in a sight whose path satisfies a plan. It has none that is out of sight.
func (r *Run) WithPath(v *Sight, q *segment.Query, scratch *segment.Scratch) segment.Iterator {
	if r.pathIndex == nil {
		return r.Seen(v)
	}
	var lines *segment.Sight
	if v != nil {
		lines = &v.lines
	}
	candidates := r.pathIndex.Seeing(scratch, lines).Candidates(q)
	if candidates.Estimate() == 0 {
		return segment.Empty
	}
	return &linePositions{lines: candidates, starts: r.lines, seen: r.Seen(v)}
}

// linePositions yields the positions in sight of some lines of the index of paths.
type linePositions struct {
	lines      *segment.Candidates
	starts     []uint32
	seen       segment.Iterator
	next       uint32 // the line after the current one
	first, end uint32 // the current line's positions
}

func (p *linePositions) Seek(position uint32) uint32 {
	for position < p.starts[len(p.starts)-1] {
		if position >= p.end {
			line := p.lines.Seek(p.next + uint32(gallop(p.starts[p.next+1:], position+1)))
			if line == segment.End {
				break
			}
			p.next, p.first, p.end = line+1, p.starts[line], p.starts[line+1]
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

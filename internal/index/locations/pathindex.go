package locations

import (
	"github.com/spur-search/spur/internal/base/prefetch"
	"github.com/spur-search/spur/internal/index/segment"
)

// lineOf returns the line of the index of paths that has a position.
// Lines are spread about evenly, so it searches from a guess. A search from before a huge push asks for each file that this ended.
func (r *Run) lineOf(position uint32) uint32 {
	line := int(uint64(position) * uint64(len(r.lines)-1) / uint64(len(r.ranked)))
	for step := 1; r.lines[line] > position && line > 0; step *= 2 {
		line = max(0, line-step)
	}
	return uint32(line + gallop(r.lines[line:], position+1) - 1)
}

// PreloadHeader asks the processor for what every search reads of the run itself.
func (r *Run) PreloadHeader() { prefetch.Value(r) }

// PathIndex returns the segment that WithPath asks, or nil.
func (r *Run) PathIndex() *segment.Segment { return r.pathIndex }

// WithPath returns a superset of the positions in a mask whose path satisfies a plan. It has none that is hidden.
func (r *Run) WithPath(v *Mask, q *segment.Query, scratch *segment.Scratch) segment.Iterator {
	if r.fewPaths != nil {
		return r.fewPaths.withPath(v, q, scratch)
	}
	if r.pathIndex == nil {
		return r.Seen(v)
	}
	if v == nil {
		return r.inLines(nil, r.pathIndex.Using(scratch).SharedCandidates(q))
	}
	public := r.inLines(v, r.pathIndex.Seeing(scratch, &v.lines).SharedCandidates(q))
	switch own := v.own.withPath(q, scratch); {
	case own.Estimate() == 0:
		return public
	case public.Estimate() == 0:
		return own
	default:
		return segment.Or(public, own)
	}
}

func (r *Run) inLines(v *Mask, candidates *segment.Candidates) segment.Iterator {
	if candidates.Estimate() == 0 {
		return segment.Empty
	}
	return &linePositions{lines: candidates, starts: r.lines, seen: r.Seen(v)}
}

// linePositions yields the visible positions of some lines of the index of paths.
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

package locations

import (
	"iter"
	"slices"

	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/table"
)

// Postings is some positions of a run, which may be on disk. They must be increasing for Seek and Within.
// A pointer to one is a segment.Iterator, which uses it up and leaves copies of it as they were.
type Postings struct {
	// head has the first positions, and nothing changes its memory. The rest are those of stored in [next, end).
	head      List
	stored    *table.Table[uint32]
	next, end uint32
}

// PostingsOf returns a list that isn't stored as Postings.
func PostingsOf(list List) Postings { return Postings{head: list} }

func postingsIn(stored *table.Table[uint32], first, end uint32) Postings {
	if stored.InMemory() {
		return Postings{stored.Slice(int(first), int(end), nil), stored, end, end}
	}
	return Postings{nil, stored, first, end}
}

// Len counts the positions.
func (p Postings) Len() int { return len(p.head) + int(p.end-p.next) }

// start returns where the positions begin among all of the run's postings.
func (p Postings) start() uint32 { return p.next - uint32(len(p.head)) }

// Estimate implements segment.Iterator.
func (p *Postings) Estimate() int { return p.Len() }

// Seek implements segment.Iterator.
func (p *Postings) Seek(n uint32) uint32 {
	if position := p.head.Seek(n); position != segment.End || p.next == p.end {
		return position
	}
	// After a short step more are likely, and so many positions are read at once.
	const shortStep, readAtOnce = 16, 128
	from := p.next
	p.next = table.Seek(p.stored, from, p.end, n)
	switch {
	case p.next == p.end:
		return segment.End
	case p.next-from > shortStep:
		return p.stored.At(p.next)
	}
	p.head = p.stored.Slice(int(p.next), int(p.next+min(readAtOnce, p.end-p.next)), nil)
	p.next += uint32(len(p.head))
	return p.head[0]
}

// Within returns the positions in [first, end).
func (p Postings) Within(first, end uint32) Postings {
	if p.next == p.end {
		return PostingsOf(p.head.Within(first, end))
	}
	from := table.Seek(p.stored, p.start(), p.end, first)
	return postingsIn(p.stored, from, table.Seek(p.stored, from, p.end, end))
}

// Chunks yields the positions, up to so many at a time. The caller must not change a chunk, or keep it.
func (p Postings) Chunks(size int) iter.Seq[[]uint32] {
	return func(yield func([]uint32) bool) {
		for chunk := range slices.Chunk(p.head, size) {
			if !yield(chunk) {
				return
			}
		}
		if p.next < p.end {
			p.stored.Chunks(int(p.next), int(p.end), size)(yield)
		}
	}
}

// All yields the positions.
func (p Postings) All() iter.Seq[uint32] {
	const readAtOnce = 256
	return func(yield func(uint32) bool) {
		for chunk := range p.Chunks(readAtOnce) {
			for _, position := range chunk {
				if !yield(position) {
					return
				}
			}
		}
	}
}

// AppendTo appends the positions to a list.
func (p Postings) AppendTo(list []uint32) []uint32 {
	return slices.AppendSeq(slices.Grow(list, p.Len()), p.All())
}

package segment

import (
	"iter"

	"github.com/spur-search/spur/internal/base/prefetch"
)

// Mask is a visibility mask: the docs of a segment that a caller may learn of. A view that has one finds, counts and costs as if the
// segment held no others, but for a few looks at each slot's list in a request (see copying). Nil stands for all docs.
type Mask struct {
	// In an index of lines, blocks serves as docs too.
	docs, blocks Subset
	ofLines      bool
	// regions divide the segment's blocks.
	regions []region
	// inWide counts the blocks that Add has put in wide regions. The other regions have room for narrowBlocks.
	inWide, narrowBlocks int
}

// region is the blocks in [first, end). Most of a wide one's are likely to be visible.
type region struct {
	first, end uint32
	wide       bool
}

// DocRange is the docs in [First, End).
type DocRange struct{ First, End uint32 }

// NewMask returns an empty one. It will be quickest if it gets most docs of some ranges, which must be in order, and few others.
func (s *Segment) NewMask(wide ...DocRange) Mask {
	v := Mask{blocks: NewSubset(s.stored.blocks), ofLines: s.stored.ofLines, narrowBlocks: int(s.stored.blocks)}
	if !s.stored.ofLines {
		v.docs = NewSubset(s.stored.docs)
	}
	divide := func(first, end uint32, wide bool) {
		if first < end {
			v.regions = append(v.regions, region{first, end, wide})
		}
	}
	var divided uint32
	for _, docs := range wide {
		first, end := min(s.stored.firstBlock(docs.First), s.stored.blocks), min(s.stored.firstBlock(docs.End), s.stored.blocks)
		divide(divided, first, false)
		divide(first, end, true)
		divided = end
		v.narrowBlocks -= int(end - first)
	}
	divide(divided, s.stored.blocks, false)
	return v
}

// Fork is as Subset's.
func (v *Mask) Fork(sc *Scratch) Mask {
	fork := *v
	fork.docs, fork.blocks = v.docs.Fork(sc), v.blocks.Fork(sc)
	return fork
}

// Extent is a doc, and its blocks in [first, end).
type Extent struct{ doc, first, end uint32 }

// Extent returns a doc's.
func (s *Segment) Extent(doc uint32) Extent {
	end := min(s.stored.firstBlock(doc+1), s.stored.blocks)
	return Extent{doc, min(s.stored.firstBlock(doc), end), end}
}

// Doc returns the doc's number.
func (e Extent) Doc() uint32 { return e.doc }

// Add makes a doc visible.
func (v *Mask) Add(e Extent) {
	if !v.ofLines {
		v.docs.Add(e.doc)
	}
	before := v.blocks.size
	v.blocks.AddRange(e.first, e.end)
	v.countWide(e.first, before)
}

// AddLineRange is Add for some lines of an index of lines, which all lie in one of the ranges that NewMask was given.
func (v *Mask) AddLineRange(lines DocRange) { v.Add(Extent{first: lines.First, end: lines.End}) }

// countWide notes a change of the blocks from one on, before which so many were visible.
func (v *Mask) countWide(block uint32, before int) {
	for _, p := range v.regions {
		if p.wide && p.first <= block && block < p.end {
			v.inWide += v.blocks.size - before
		}
	}
}

func (v *Mask) docSubset() *Subset {
	if v.ofLines {
		return &v.blocks
	}
	return &v.docs
}

// AddPrivate is Add for some docs that don't count as being in a wide region.
func (v *Mask) AddPrivate(extents []Extent) {
	var space [64]uint32
	docs := space[:0]
	for _, e := range extents {
		prefetch.Value(&v.docs.wordsFrom(e.doc / 64)[0])
	}
	for _, e := range extents {
		if v.docs.Has(e.doc) { // Most of a fork's are public too, and need no page of their own.
			continue
		}
		docs = append(docs, e.doc)
		v.blocks.AddRange(e.first, e.end)
	}
	v.docs.AddAll(docs)
}

// Remove hides a doc.
func (v *Mask) Remove(e Extent) {
	if !v.ofLines {
		v.docs.Remove(e.doc)
	}
	before := v.blocks.size
	v.blocks.removeRange(e.first, e.end)
	v.countWide(e.first, before)
}

// RemoveMask takes out the docs of another mask of the same segment.
func (v *Mask) RemoveMask(other *Mask) {
	v.docs.RemoveAll(&other.docs, 0, End)
	for _, p := range v.regions {
		before := v.blocks.size
		v.blocks.RemoveAll(&other.blocks, p.first, p.end)
		v.countWide(p.first, before)
	}
}

// Has reports whether a doc is visible.
func (v *Mask) Has(doc uint32) bool { return v == nil || v.docSubset().Has(doc) }

// Len counts the docs in a mask that isn't nil.
func (v *Mask) Len() int { return v.docSubset().size }

// regionsOf divides [from, to), and leaves out what surely has nothing visible.
func (v *Mask) regionsOf(from, to uint32) iter.Seq[region] {
	return func(yield func(region) bool) {
		for _, p := range v.regions {
			p.first, p.end = max(p.first, from), min(p.end, to)
			if p.first < p.end && v.blocks.Seek(p.first) < p.end && !yield(p) {
				return
			}
		}
	}
}

// samples yields the wide regions, or the others, cut into a few each. A list is sampled in each, since tiers differ in what they hold.
func (v *Mask) samples(wide bool) iter.Seq[region] {
	const inAll, shortest = 4, 8192
	return func(yield func(region) bool) {
		length := max(v.regions[len(v.regions)-1].end/inAll+1, shortest)
		for _, p := range v.regions {
			for first := p.first; p.wide == wide && first < p.end; first += length {
				end := min(first+length, p.end)
				if v.blocks.Seek(first) < end && !yield(region{first, end, wide}) {
					return
				}
			}
		}
	}
}

// InNarrow counts the visible blocks outside the wide regions, and the caller's own inside them.
func (v *Mask) InNarrow() int { return v.blocks.size - v.inWide }

// share guesses what part of a region is visible, given that some of it is.
func (v *Mask) share(p region) float64 {
	if p.wide {
		return 1
	}
	return min(1, float64(max(1, v.InNarrow()))/float64(v.narrowBlocks))
}

// VisibleText returns roughly the bytes of text in a mask. It goes by nothing that is outside it.
func (s *Segment) VisibleText(v *Mask) int64 {
	if v == nil {
		return int64(s.stored.blocks) * blockSize
	}
	return int64(v.blocks.size) * blockSize
}

// VisibleInNarrow is a mask's InNarrow. For all docs it is every block.
func (s *Segment) VisibleInNarrow(v *Mask) int {
	if v == nil {
		return int(s.stored.blocks)
	}
	return v.InNarrow()
}

// Seeing is Using for a caller with a mask. One request must use only one for a segment.
func (s *Segment) Seeing(sc *Scratch, mask *Mask) *Segment {
	view := s.Using(sc)
	view.finder.mask = mask
	sc.noteView(&view.finder)
	return view
}

// Seen counts the docs in the view's mask.
func (s *Segment) Seen() int { return s.finder.seenDocs() }

func (fd *finder) seenDocs() int {
	if fd.mask == nil {
		return int(fd.stored.docs)
	}
	return fd.mask.Len()
}

// NextSeen returns the first doc in the view's mask from one on, or End.
func (s *Segment) NextSeen(doc uint32) uint32 { return s.finder.nextSeen(doc) }

func (fd *finder) nextSeen(doc uint32) uint32 {
	if fd.mask == nil {
		return doc
	}
	return fd.mask.NextDoc(doc)
}

func (fd *finder) seenBlocks() int {
	if fd.mask == nil {
		return int(fd.stored.blocks)
	}
	return fd.mask.blocks.size
}

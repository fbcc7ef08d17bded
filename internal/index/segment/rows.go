package segment

import (
	"slices"
	"sync"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/index/segment/postings"
	"github.com/spur-search/spur/internal/search/planner"
)

// A small segment has its blocks' signatures in place of lists. They are stored
// by row, as a bitmap of blocks for each bit of a signature, so that a search
// reads a few short runs of memory and not a little of every block.

const (
	// SmallText is the most text that a merge leaves in a small segment's file. Below
	// it, postings and their directory would be larger than the text.
	SmallText = 256 << 10
	// BufferedText takes the place of SmallText in memory, where a segment only waits for
	// others to join it. Indexing text once, in large pieces, is far cheaper than merging small indexes.
	BufferedText = 4 << 20
	// signatureSize is the memory that each block of a small segment takes to build, however short it is.
	signatureSize = grams.Rows / 8
)

// staysSmall says whether so much text in so many docs is best left unindexed.
func staysSmall(path disk.Path, text uint64, docs int) bool {
	size := max(text, uint64(docs)*signatureSize)
	return size <= SmallText || path == disk.InMemory && size <= BufferedText
}

// sign takes the slots of the block's words and definitions from w.slots.
func (w *Writer) sign(block uint32, folded []byte) {
	if block%8 == 0 {
		w.signatures = append(w.signatures, new(grams.Signatures))
	}
	w.slots = grams.AppendTextSlots(w.slots, folded)
	w.signatures[block/8].Add(block%8, w.slots)
}

// writeRows shrinks the signatures until they are no larger than the text. Each step ORs one half
// of a signature into the other.
func (w *Writer) writeRows() {
	const band = 64 // rows at a time, so that both sides of the transposition stay in the cache
	width, count := len(w.signatures), grams.Rows
	for count > band && uint64(count*width) > w.textBytes {
		count /= 2
	}
	start, size := len(w.out.buffer), width*count
	w.out.buffer = slices.Grow(w.out.buffer, size)[:start+size]
	rows := w.out.buffer[start:]
	clear(rows)
	for first := 0; first < grams.Rows; first += band {
		for column, signatures := range w.signatures {
			for i, bits := range signatures[first : first+band] {
				rows[(first&(count-1)+i)*width+column] |= bits
			}
		}
	}
	w.listBytes = uint64(size)
}

// intersectRows clears the blocks of w whose signatures lack one of a literal's rows.
func (s *Segment) intersectRows(literal *grams.Literal, w *postings.Window) {
	rows := literal.Rows
	if s.version < signsSixgrams {
		rows = rows[literal.SixgramRows:]
	}
	width := (uint64(s.blocks) + 7) / 8
	if s.listBytes < width {
		s.fail("the rows are too short")
	}
	last := s.listBytes/width - 1
	for _, row := range rows {
		start := (uint64(row) & last) * width
		w.IntersectBitmap(s.rows[start : start+width+postings.Slack])
		if w.Empty() {
			return
		}
	}
}

// slotsOf returns the slots under which lists would have a block of a small segment. Signatures admit a few more
// blocks than lists do, and which those are depends on the rest of the segment. So the slots have the last word.
// They take about three times the text's size, and are kept with the segment.
func (s *Segment) slotsOf(block uint32) grams.Set {
	if known := s.blockSlots[block].Load(); known != nil {
		return *known
	}
	space := slotSpaces.Get().(*slotSpace)
	space.definitions = space.definitions[:0]
	space.text = s.AppendDefining(space.text[:0], block, &space.definitions)
	space.folded = planner.Fold(space.folded[:0], space.text)
	space.slots = appendNameSlots(space.slots[:0], space.text, space.definitions, 0)
	space.slots = grams.AppendTextSlots(grams.AppendRefiningSlots(space.slots, space.text), space.folded)
	set := grams.NewSet(space.slots)
	if len(space.text) <= longBlock {
		slotSpaces.Put(space)
	}
	s.blockSlots[block].Store(&set)
	return set
}

// slotSpace is scratch space for slotsOf.
type slotSpace struct {
	text, folded []byte
	definitions  []Definition
	slots        []uint32
}

var slotSpaces = sync.Pool{New: func() any { return new(slotSpace) }}

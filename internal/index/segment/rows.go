package segment

import (
	"slices"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/index/segment/postings"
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

func (w *Writer) sign(block uint32, folded []byte, slots []uint32) {
	if block%8 == 0 {
		w.signatures = append(w.signatures, new(grams.Signatures))
	}
	w.signatures[block/8].Add(block%8, folded)
	w.signatures[block/8].AddSlots(block%8, slots)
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

// intersectRows clears the blocks of w whose signatures lack one of rows.
func (s *Segment) intersectRows(rows []uint32, w *postings.Window) {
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

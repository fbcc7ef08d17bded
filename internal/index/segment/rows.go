package segment

import (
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
	// BufferedDocs is the most that a small segment in memory may have.
	BufferedDocs = BufferedText / signatureSize
)

// staysSmall says whether so much text in so many docs is best left unindexed.
func staysSmall(path disk.Path, text uint64, docs int) bool {
	size := max(text, uint64(docs)*signatureSize)
	return size <= SmallText || path == disk.InMemory && size <= BufferedText
}

// intersectRows clears the blocks of w whose signatures lack one of a literal's rows.
func (fd *finder) intersectRows(literal *grams.Literal, w *postings.Bitmap) {
	width := (uint64(fd.stored.blocks) + 7) / 8
	if fd.stored.listBytes < width {
		fd.stored.fail("the rows are too short")
	}
	last := fd.stored.listBytes/width - 1
	var space [mostLeads]uint16
	for _, row := range literal.AppendRows(space[:0]) {
		start := (uint64(row) & last) * width
		fd.scratch.work += costOfLookup
		w.IntersectBytes(fd.stored.rows[start : start+width+postings.Slack])
		if w.Empty() {
			return
		}
	}
}

// slotsOf returns the slots under which lists would have a block of a small segment. Signatures admit a few more
// blocks than lists do, and which those are depends on the rest of the segment. So the slots have the last word.
// They take about one and a half times the text's size, and are kept with the segment.
func (fd *finder) slotsOf(block uint32) grams.Set {
	if known := fd.stored.blockSlots[block].Load(); known != nil {
		return *known
	}
	space := newBlockSpace()
	defer space.releaseSpace()
	space.definitions = space.definitions[:0]
	space.text = fd.reader.appendBlock(space.text[:0], block, &space.definitions, new(definitionCounts))
	set := grams.NewSet(space.findAll(space.text, space.definitions, 0))
	fd.scratch.work += costOfSlots * len(space.text)
	fd.scratch.spend()
	fd.stored.blockSlots[block].Store(&set)
	return set
}

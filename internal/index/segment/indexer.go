package segment

import (
	"slices"
	"sync"

	"github.com/spur-search/spur/internal/index/segment/codec"
	"github.com/spur-search/spur/internal/index/segment/grams"
)

// Postings are sorted in two passes that each stay within the processor's cache:
// into bins of neighbouring slots as they arrive, and then within one bin at a time.
const (
	binSlots = 512
	binCount = grams.Slots / binSlots
	// A posting is 32 bits: which of the indexer's blocks, and which of the bin's slots.
	maxIndexed = 1 << 32 / binSlots
	// An idle indexer keeps its memory only if it took at most this many blocks: 32 MB of text.
	keptBlocks = 16 << 10
)

// indexer compresses new blocks and gathers their postings, in about twice their size.
type indexer struct {
	encoder   *codec.Encoder
	extractor *grams.Extractor // nil until it is needed
	blocks    []uint32         // the segment's number for each block added
	bins      [binCount][]uint32

	// The bin last sorted: its slot i has the blocks from starts[i] to starts[i+1].
	sorted []uint32
	starts [binSlots + 2]uint32

	directory directoryWriter // a Writer's, kept with the rest
}

var indexers = sync.Pool{New: func() any {
	return &indexer{encoder: codec.NewEncoder()}
}}

func (x *indexer) release() {
	if len(x.blocks) > keptBlocks {
		return
	}
	x.blocks = x.blocks[:0]
	x.directory.reset()
	for i, bin := range x.bins {
		x.bins[i] = bin[:0]
	}
	indexers.Put(x)
}

// add posts a block, which must be later than the last, under the grams of its folded text
// and some other slots. It overwrites those.
func (x *indexer) add(block uint32, folded []byte, others []uint32) {
	if x.extractor == nil {
		x.extractor = grams.NewExtractor()
	}
	x.addDistinct(block, x.extractor.Slots(folded))
	x.post(x.extractor.Distinct(others))
}

// addDistinct posts a block, which must be later than the last, under slots that don't repeat.
func (x *indexer) addDistinct(block uint32, slots []uint32) {
	x.blocks = append(x.blocks, block)
	x.post(slots)
}

// post lists the last block under some slots.
func (x *indexer) post(slots []uint32) {
	posting := uint32(len(x.blocks)-1) * binSlots
	for _, slot := range slots {
		bin := &x.bins[slot/binSlots]
		if len(*bin) == cap(*bin) && len(x.blocks) <= keptBlocks {
			*bin = slices.Grow(*bin, len(*bin)) // Growing by append's quarters took a twentieth of indexing.
		}
		*bin = append(*bin, posting+slot%binSlots)
	}
}

// list returns a slot's blocks in increasing order. Its bin must be the one last sorted.
func (x *indexer) list(slot uint32) []uint32 {
	i := slot % binSlots
	return x.sorted[x.starts[i]:x.starts[i+1]]
}

// sort is a counting sort. Slot i is counted at index i+2, so that after the postings are placed,
// index i holds the start of slot i.
func (x *indexer) sort(bin []uint32) {
	clear(x.starts[:])
	for _, posting := range bin {
		x.starts[posting%binSlots+2]++
	}
	for i := range binSlots {
		x.starts[i+2] += x.starts[i+1]
	}
	sorted, blocks := slices.Grow(x.sorted[:0], len(bin))[:len(bin)], x.blocks
	for _, posting := range bin {
		next := &x.starts[posting%binSlots+1]
		sorted[*next] = blocks[posting/binSlots]
		*next++
	}
	x.sorted = sorted
}

package segment

import (
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/spur-search/spur/internal/index/segment/codec"
)

const (
	// A posting is 32 bits: which of the indexer's blocks, and which of the bin's slots.
	maxIndexed = 1 << 32 / binSlots
	// An idle indexer keeps its memory only if it took at most this many blocks: 32 MB of text.
	keptBlocks = 16 << 10
)

// indexer compresses new blocks and gathers their postings, in about twice their size. Those are sorted in two passes
// that each stay within the processor's cache: into bins of neighbouring slots as they arrive, and then within one bin at a time.
type indexer struct {
	encoder *codec.Encoder
	blocks  []uint32 // the segment's number for each block added
	bins    bins

	// These are sort's. counts is all zeros between its calls.
	counts           [binSlots]uint32
	unsorted, sorted []uint32
	lists            []freshList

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
	x.bins.reset()
	indexers.Put(x)
}

// add posts a block, which must be later than the last, under slots that don't repeat.
func (x *indexer) add(block uint32, slots []uint32) {
	x.bins.add(uint32(len(x.blocks))*binSlots, slots)
	x.blocks = append(x.blocks, block)
}

// freshList is a slot that has blocks in a sorted bin. They end at an index, and begin where those of the list before end.
type freshList struct{ slot, end uint32 }

// sort returns a bin's lists and their blocks, both in increasing order, until its next call. It is a counting sort.
// Most bins of a small index are nearly empty, so it visits only the slots that are in use.
func (x *indexer) sort(bin uint32) (lists []freshList, blocks []uint32) {
	postings, counts := x.bins.read(bin, x.unsorted), &x.counts
	for _, posting := range postings {
		counts[posting%binSlots]++
	}
	lists = x.lists[:0]
	var end uint32
	for i, used := range mayBeUsed(postings) {
		for ; used != 0; used &= used - 1 {
			within := uint32(i*64+bits.TrailingZeros64(used)) % binSlots
			start := end
			end += counts[within]
			counts[within] = start
			if end > start {
				lists = append(lists, freshList{bin*binSlots + within, end})
			}
		}
	}
	blocks, numbers := slices.Grow(x.sorted[:0], len(postings))[:len(postings)], x.blocks
	for _, posting := range postings {
		next := &counts[posting%binSlots]
		blocks[*next] = numbers[posting/binSlots]
		*next++
	}
	clear(counts[:])
	x.lists, x.unsorted, x.sorted = lists, postings, blocks
	return lists, blocks
}

// mayBeUsed returns a bit for each slot that has one of a bin's postings. If those are many, it is quicker to set them all.
func mayBeUsed(postings []uint32) (used [binSlots / 64]uint64) {
	if len(postings) > 4*binSlots {
		for i := range used {
			used[i] = math.MaxUint64
		}
		return used
	}
	for _, posting := range postings {
		used[posting%binSlots/64] |= 1 << (posting % 64)
	}
	return used
}

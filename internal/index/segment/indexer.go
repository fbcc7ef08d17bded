package segment

import (
	"slices"
	"sync"

	"github.com/spur-search/spur/internal/index/segment/codec"
	"github.com/spur-search/spur/internal/index/segment/grams"
)

const (
	// A chunk is a link to the one before it and 7 blocks: half a cache line.
	chunkSize = 8
	// Chunks are allocated in slabs of 1 MB, so that growing copies nothing.
	slabSize = 1 << 18
	// An idle indexer keeps this many slabs, enough for about 12 MB of text.
	keptSlabs = 32
)

// indexer compresses new blocks and gathers their postings, in about twice their size.
type indexer struct {
	encoder   *codec.Encoder
	extractor *grams.Extractor
	// tails has, for each slot, the place after its last block in its last chunk; 0 if it has none.
	tails *[grams.Slots]uint32
	slabs []*[slabSize]uint32
	used  uint32
}

var indexers = sync.Pool{New: func() any {
	return &indexer{
		encoder: codec.NewEncoder(), extractor: grams.NewExtractor(),
		tails: new([grams.Slots]uint32), used: chunkSize,
	}
}}

func (x *indexer) release() {
	clear(x.tails[:])
	x.slabs = slices.Delete(x.slabs, min(len(x.slabs), keptSlabs), len(x.slabs))
	x.used = chunkSize
	indexers.Put(x)
}

// full says whether places are about to outgrow 32 bits, which takes some 8 GB of text.
func (x *indexer) full() bool { return x.used > 1<<32-1-grams.Slots*chunkSize }

func (x *indexer) cell(place uint32) *uint32 { return &x.slabs[place/slabSize][place%slabSize] }

// add posts a block, which must be later than the last, under the slots of its folded text.
func (x *indexer) add(block uint32, folded []byte) {
	slots := x.extractor.Slots(folded)
	for (int(x.used)+len(slots)*chunkSize)/slabSize >= len(x.slabs) {
		x.slabs = append(x.slabs, new([slabSize]uint32))
	}
	for _, slot := range slots {
		tail := x.tails[slot%grams.Slots]
		if tail%chunkSize == 0 {
			*x.cell(x.used) = tail
			tail, x.used = x.used+1, x.used+chunkSize
		}
		*x.cell(tail) = block
		x.tails[slot%grams.Slots] = tail + 1
	}
}

// appendList appends a slot's blocks in increasing order.
func (x *indexer) appendList(dst []uint32, slot uint32) []uint32 {
	start := len(dst)
	for tail := x.tails[slot]; tail != 0; {
		chunk := (tail - 1) &^ (chunkSize - 1)
		cells := x.slabs[chunk/slabSize][chunk%slabSize:][:tail-chunk]
		for i := len(cells) - 1; i > 0; i-- {
			dst = append(dst, cells[i])
		}
		tail = cells[0]
	}
	slices.Reverse(dst[start:])
	return dst
}

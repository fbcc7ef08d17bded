package segment

import (
	"sync"

	"github.com/spur-search/spur/internal/base/pages"
	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/search/planner"
)

// blockSpace is scratch space for one block at a time, in which its slots are found.
// Those come with no repeats, and last until the next block. A block starts at an offset of the text that its definitions refer to.
type blockSpace struct {
	extractor             *grams.Extractor
	text, folded, encoded []byte
	definitions           []Definition
	slots                 []uint32
}

// keptBlockSpace leaves the space that a very long line took to the collector.
const keptBlockSpace = 64 << 10

var blockSpaces = sync.Pool{New: func() any { return new(blockSpace) }}

func newBlockSpace() *blockSpace {
	space := blockSpaces.Get().(*blockSpace)
	space.extractor = grams.NewExtractor()
	return space
}

func (b *blockSpace) releaseSpace() {
	b.extractor.Release()
	b.extractor = nil
	if cap(b.folded) <= keptBlockSpace && cap(b.slots) <= keptBlockSpace {
		blockSpaces.Put(b)
	}
}

func (b *blockSpace) fold(text []byte) {
	b.folded = planner.Fold(pages.Grow(b.folded[:0], len(text)), text)
}

// findAll returns the slots under which lists have a block.
func (b *blockSpace) findAll(text []byte, definitions []Definition, offset int) []uint32 {
	b.fold(text)
	b.slots = grams.AppendRefiningSlots(appendNameSlots(b.slots[:0], text, definitions, offset), text)
	return b.extractor.Slots(b.folded, b.slots)
}

// findSigned is findAll for the slots that set a row of a signature.
func (b *blockSpace) findSigned(text []byte, definitions []Definition, offset int) []uint32 {
	b.fold(text)
	b.slots = appendNameSlots(b.slots[:0], text, definitions, offset)
	return b.extractor.Slots(b.folded, b.slots)
}

// slotsFrom is findAll for a block whose slots may have been kept.
func (b *blockSpace) slotsFrom(kept *grams.Set, text []byte, definitions []Definition, offset int) []uint32 {
	if kept == nil {
		return b.findAll(text, definitions, offset)
	}
	b.slots = kept.AppendTo(b.slots[:0])
	return b.slots
}

// appendNameSlots appends the slots of a block's words and definitions.
func appendNameSlots(dst []uint32, text []byte, definitions []Definition, offset int) []uint32 {
	return appendDefinitionSlots(grams.AppendWordSlots(dst, text), text, definitions, offset)
}

func appendDefinitionSlots(dst []uint32, text []byte, definitions []Definition, offset int) []uint32 {
	for _, d := range definitions {
		dst = grams.AppendDefinitionSlots(dst, text[d.Start-offset:d.End-offset], d.IsMajor())
	}
	return dst
}

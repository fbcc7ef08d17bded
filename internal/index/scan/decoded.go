package scan

import "github.com/spur-search/spur/internal/index/segment"

// keptBlocks stay decoded. A file's audit, its rank and its lines each go through its blocks, so with several
// terms over a quarter of all reads are of one of these. Charges go by the reads, whether or not they decode.
const keptBlocks = 16

// decodedTexts are those that a request has read lately.
type decodedTexts struct {
	// blocks are by their numbers, modulo keptBlocks.
	blocks [keptBlocks]decodedText
	whole  decodedText
}

type decodedText struct {
	// segment is nil unless this is a block of it.
	segment     *segment.Segment
	block       uint32
	text        []byte
	definitions []segment.Definition
}

func (d *decodedTexts) bytesHeld() int {
	held := cap(d.whole.text)
	for i := range d.blocks {
		held += cap(d.blocks[i].text)
	}
	return held
}

func (d *decodedTexts) forget() {
	for i := range d.blocks {
		d.blocks[i].segment = nil
	}
}

func (f *file) readBlock(block uint32) {
	seg, kept := f.cursors.segment, &f.buffers.decoded.blocks[block%keptBlocks]
	if kept.segment != seg || kept.block != block {
		kept.text = seg.AppendDefining(kept.text[:0], block, f.emptyDefinitions(kept))
		kept.segment, kept.block = seg, block
	}
	f.text, f.definitions = kept.text, kept.definitions
}

func (f *file) readWhole() {
	whole := &f.buffers.decoded.whole
	whole.text = f.cursors.segment.AppendDefiningText(whole.text[:0], f.doc, f.emptyDefinitions(whole))
	f.text, f.definitions = whole.text, whole.definitions
}

// emptyDefinitions returns the buffer for the definitions of a text that is to be read, or nil if none are wanted.
func (f *file) emptyDefinitions(of *decodedText) *[]segment.Definition {
	of.definitions = of.definitions[:0]
	if !f.query.wantsDefinitions {
		return nil
	}
	return &of.definitions
}

package segment

import (
	"time"
	"unicode/utf8"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment/codec"
	"github.com/spur-search/spur/internal/index/segment/grams"
)

const (
	// A line can have 300 MB. One over hugeBlock is never copied whole.
	hugeBlock = 1 << 20
	// It is folded in pieces of about foldedPiece bytes, which overlap by more than any gram takes before it is folded.
	foldedPiece, pieceOverlap = 32 << 10, 32
)

// addHugeBlock is addBlock in no more memory than the compressed text takes, which it gives back at once.
func (w *Writer) addHugeBlock(text []byte, firstLine int, definitions []Definition, offset int) {
	w.startBlock(hasFilter, len(text))
	w.slots = grams.AppendRefiningSlots(appendNameSlots(w.slots[:0], text, definitions, offset), text)
	w.writeFilterOfPieces(text)
	w.indexer.add(w.blocks-1, grams.Distinct(w.slots))

	record := disk.Allocate(mostHeaderBytes + len(w.encoded) + codec.MaxSize(len(text)))
	defer record.Free()
	w.write(w.appendRecord(record.Bytes[:0], text, firstLine))
}

// writeFilterOfPieces also adds the slots of the text's grams.
func (w *Writer) writeFilterOfPieces(text []byte) {
	filter := disk.Allocate(grams.FilterSize(len(text)))
	defer filter.Free()
	extractor := grams.NewExtractor()
	defer extractor.Release()
	for start := 0; start < len(text); start += foldedPiece {
		piece := text[runeStart(text, start):runeStart(text, start+foldedPiece+pieceOverlap)]
		w.fold(piece)
		grams.AddToFilter(filter.Bytes, w.folded)
		w.slots = extractor.AppendTextSlots(w.slots, w.folded)
		w.pacer.Did(time.Duration(len(piece)) * perIndexedByte)
	}
	w.write(le.AppendUint32(nil, uint32(len(filter.Bytes))))
	w.write(filter.Bytes)
}

// runeStart returns where the first character from an offset on starts, or the text's end.
func runeStart(text []byte, offset int) int {
	for offset < len(text) && !utf8.RuneStart(text[offset]) {
		offset++
	}
	return min(offset, len(text))
}

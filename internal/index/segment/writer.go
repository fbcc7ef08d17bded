package segment

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/pages"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment/grams"
)

var errTooLarge = errors.New("too much for one segment")

// Writer builds a segment. It holds about twice the text in memory until Finish,
// so a large segment is made by merging. It pauses for the scheduler as it goes, and fails once its context ends.
type Writer struct {
	out   *output
	pacer *sched.Pacer
	footer
	last                            Info
	docTable, blockTable, tierTable []byte
	indexer                         *indexer // nil for a small segment
	signer                          signer   // only for a small segment
	// keptSlots has the slots of each of a small segment's blocks, or nil. With keepSlots, only a long one has nil.
	keptSlots []*grams.Set
	keepSlots bool
	*blockSpace
}

// Rough times, for a Pacer.
const (
	perIndexedByte = 40 * time.Nanosecond
	perCopiedByte  = time.Nanosecond
	perPosting     = 8 * time.Nanosecond
	perList        = 100 * time.Nanosecond
	perBin         = 2 * time.Microsecond
	// perOutput is for starting or closing one, which clears a buffer or calls the kernel.
	perOutput = 100 * time.Microsecond
)

// Build makes a segment in memory. The docs' keys must increase.
func Build(ctx context.Context, docs []Doc) (*Segment, error) { return buildInMemory(ctx, docs, false) }

// BuildSearched is Build for text that will be searched often while it waits for an index. It keeps each block's
// slots, in about one and a half times the text's memory. Then neither a search nor the merge that indexes it has to find them.
func BuildSearched(ctx context.Context, docs []Doc) (*Segment, error) {
	return buildInMemory(ctx, docs, true)
}

func buildInMemory(ctx context.Context, docs []Doc, keepSlots bool) (*Segment, error) {
	size := 0
	for _, doc := range docs {
		size += len(doc.Text)
	}
	w, err := newWriter(ctx, disk.InMemory, staysSmall(disk.InMemory, uint64(size), len(docs)), sizeHint(size, len(docs)))
	if err != nil {
		return nil, err
	}
	defer w.Abort()
	w.keepSlots = keepSlots
	for _, doc := range docs {
		if err := w.Add(doc); err != nil {
			return nil, err
		}
	}
	return w.Finish()
}

// sizeHint is enough for a segment in memory, unless its text is unusual.
func sizeHint(text, docs int) int {
	if !staysSmall(disk.InMemory, uint64(text), docs) {
		return text + docs*2*docSize
	}
	blocks := text/blockSize + docs
	return text + text/64 + docs*2*docSize + min((blocks+8)*signatureSize, text) + 4*footerSize
}

// Create starts a segment in a file that must not exist yet, or in memory if path is disk.InMemory.
func Create(ctx context.Context, path disk.Path) (*Writer, error) {
	return newWriter(ctx, path, false, flushSize)
}

func newWriter(ctx context.Context, path disk.Path, small bool, sizeHint int) (*Writer, error) {
	out, err := newOutput(path, sizeHint)
	if err != nil {
		return nil, err
	}
	w := &Writer{out: out, pacer: sched.NewPacer(ctx), signer: signer{rows: grams.Rows}, blockSpace: newBlockSpace()}
	w.pacer.Did(perOutput)
	if !small {
		w.indexer = indexers.Get().(*indexer)
	}
	return w, nil
}

// Add appends a doc, whose key must be greater than the last one's. It doesn't keep the text.
func (w *Writer) Add(doc Doc) error {
	if err := w.startDoc(doc.Info); err != nil {
		return err
	}
	rest := doc.Definitions
	for offset, line := 0, 1; offset < len(doc.Text); {
		block := doc.Text[offset:][:cutBlock(doc.Text[offset:])]
		own := 0
		for own < len(rest) && rest[own].Start < offset+len(block) {
			own++
		}
		w.addBlock(block, line, rest[:own], offset, nil)
		rest = rest[own:]
		offset += len(block)
		line += bytes.Count(block, []byte{'\n'})
	}
	return w.check()
}

func (w *Writer) check() error {
	if w.docs > maxDocs || w.blocks > maxBlocks || w.out.size() > maxOffset || w.indexer != nil && len(w.indexer.blocks) > maxIndexed {
		return errTooLarge
	}
	return cmp.Or(w.out.err, w.pacer.Err())
}

func (w *Writer) startDoc(info Info) error {
	if w.docs > 0 && info.Compare(w.last.Key) <= 0 {
		return fmt.Errorf("blob %s in tier %d is out of order in a new segment", info.ID, info.Tier)
	}
	if w.docs == 0 || info.Tier != w.last.Tier {
		w.tierTable = le.AppendUint32(w.tierTable, w.docs)
		w.tiers++
	}
	w.docTable = appendDocRow(w.docTable, info, w.blocks)
	w.last = info
	w.docs++
	w.rawBytes += uint64(info.RawSize)
	return nil
}

// startBlock enters a block of the last doc, whose stored form is to be written next.
func (w *Writer) startBlock(filter blockEntry, textSize int) {
	w.blockTable = le.AppendUint64(w.blockTable, uint64(w.docs-1)<<(offsetBits+1)|uint64(filter)|w.out.size())
	w.blocks++
	w.textBytes += uint64(textSize)
}

// addBlock takes a block that starts at an offset of the text that its definitions refer to. kept has its slots, if they are known.
func (w *Writer) addBlock(text []byte, firstLine int, definitions []Definition, offset int, kept *grams.Set) {
	w.encoded = appendDefinitions(w.encoded[:0], definitions, offset)
	if len(text) > hugeBlock && w.indexer != nil {
		w.addHugeBlock(text, firstLine, definitions, offset)
		return
	}
	block := w.blocks
	w.writeBlock(text, firstLine)
	if w.indexer != nil {
		w.indexer.add(block, w.slotsFrom(kept, text, definitions, offset))
	} else {
		w.signBlock(block, kept, text, definitions, offset)
	}
	w.pacer.Did(time.Duration(len(text)) * perIndexedByte)
}

func (w *Writer) writeBlock(text []byte, firstLine int) {
	buffer := pages.Grow(w.out.buffer, len(text))
	if len(text) > longBlock {
		w.startBlock(hasFilter, len(text))
		w.fold(text)
		buffer = grams.AppendFilter(le.AppendUint32(buffer, uint32(grams.FilterSize(len(w.folded)))), w.folded)
	} else {
		w.startBlock(0, len(text))
	}
	w.out.buffer = w.appendRecord(buffer, text, firstLine)
	w.out.spill()
}

// signBlock is the end of addBlock for a small segment.
func (w *Writer) signBlock(block uint32, kept *grams.Set, text []byte, definitions []Definition, offset int) {
	var slots []uint32
	switch {
	case kept != nil:
		slots = w.slotsFrom(kept, text, definitions, offset)
	case w.keepSlots && len(text) <= longBlock:
		slots = w.findAll(text, definitions, offset)
		kept = new(grams.NewSet(slots))
	default:
		slots = w.findSigned(text, definitions, offset)
	}
	w.signer.add(block, slots)
	w.keptSlots = append(w.keptSlots, kept)
}

// appendRecord appends a block's text, with the definitions that have been encoded.
func (w *Writer) appendRecord(buffer, text []byte, firstLine int) []byte {
	start := len(buffer)
	buffer = binary.AppendUvarint(le.AppendUint32(buffer, 0), uint64(firstLine))
	buffer = binary.AppendUvarint(buffer, uint64(len(text)))
	buffer = append(binary.AppendUvarint(buffer, uint64(len(w.encoded))), w.encoded...)
	if w.indexer == nil {
		buffer = append(buffer, text...)
	} else {
		buffer = w.indexer.encoder.Append(buffer, text)
	}
	le.PutUint32(buffer[start:], disk.Checksum(buffer[start+4:]))
	return buffer
}

// Finish completes and opens the segment. It syncs the file, but not its folder.
// If it fails, the file is removed.
func (w *Writer) Finish() (*Segment, error) {
	defer w.Abort()
	return w.finish(nil)
}

// Abort removes the file. After Finish it does nothing.
func (w *Writer) Abort() {
	w.out.discard()
	w.signer.release()
	if w.blockSpace != nil {
		w.releaseSpace()
		w.blockSpace = nil
	}
	if w.indexer != nil {
		w.indexer.release()
		w.indexer = nil
	}
}

// finish writes all that follows the records, taking postings from the indexer and from sources.
func (w *Writer) finish(sources []*listSource) (*Segment, error) {
	if err := w.check(); err != nil {
		return nil, err
	}
	w.recordBytes = w.out.size()
	w.write(w.docTable)
	w.write(w.blockTable)
	w.write(w.tierTable)
	w.docTable, w.blockTable = nil, nil
	if w.indexer == nil {
		start := w.out.size()
		w.out.buffer = w.signer.appendRows(w.out.buffer, w.rowCount(), w.pacer)
		w.listBytes = w.out.size() - start
	} else if err := w.writeLists(sources); err != nil {
		return nil, err
	}
	if err := w.out.close(&w.footer); err != nil {
		return nil, err
	}
	w.pacer.Did(perOutput)
	s, err := w.out.open()
	if err != nil {
		return nil, err
	}
	for block, slots := range w.keptSlots {
		s.stored.blockSlots[block].Store(slots)
	}
	return s, nil
}

// rowCount shrinks a small segment's signatures until they are no larger than its text. Those of lines have one
// size, so that which lines a query finds doesn't depend on the others.
func (w *Writer) rowCount() int {
	count := w.signer.rows
	for !w.ofLines && count > rowBand && uint64(count*len(w.signer.columns)) > w.textBytes {
		count /= 2
	}
	return count
}

// write copies bytes to the output.
func (w *Writer) write(data []byte) {
	for piece := range slices.Chunk(data, flushSize/8) {
		w.out.buffer = append(w.out.buffer, piece...)
		w.out.spill()
		w.pacer.Did(time.Duration(len(piece)) * perCopiedByte)
	}
}

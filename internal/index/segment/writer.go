package segment

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/index/segment/postings"
	"github.com/spur-search/spur/internal/search/planner"
)

var errTooLarge = errors.New("too much for one segment")

// Writer builds a segment. It holds about twice the text in memory until Finish,
// so a large segment is made by merging.
type Writer struct {
	out *output
	footer
	last                            Info
	docTable, blockTable, tierTable []byte
	indexer                         *indexer            // nil for a small segment
	signatures                      []*grams.Signatures // only for a small segment
	// Scratch space for one block.
	folded, encoded []byte
	slots           []uint32
}

// Build makes a segment in memory. The docs' keys must increase.
func Build(docs []Doc) (*Segment, error) {
	size := 0
	for _, doc := range docs {
		size += len(doc.Text)
	}
	w, err := newWriter(disk.InMemory, staysSmall(disk.InMemory, uint64(size), len(docs)), sizeHint(size, len(docs)))
	if err != nil {
		return nil, err
	}
	defer w.Abort()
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
func Create(path disk.Path) (*Writer, error) { return newWriter(path, false, flushSize) }

func newWriter(path disk.Path, small bool, sizeHint int) (*Writer, error) {
	out, err := newOutput(path, sizeHint)
	if err != nil {
		return nil, err
	}
	w := &Writer{out: out}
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
		w.addBlock(block, line, rest[:own], offset)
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
	return w.out.err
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

// addBlock takes a block that starts at an offset of the text that its definitions refer to.
func (w *Writer) addBlock(text []byte, firstLine int, definitions []Definition, offset int) {
	w.folded = planner.Fold(w.folded[:0], text)
	w.encoded = appendDefinitions(w.encoded[:0], definitions, offset)
	w.slots = appendNameSlots(w.slots[:0], text, definitions, offset)
	buffer := w.out.buffer
	if len(text) > longBlock {
		w.startBlock(hasFilter, len(text))
		buffer = grams.AppendFilter(le.AppendUint32(buffer, uint32(grams.FilterSize(len(w.folded)))), w.folded)
	} else {
		w.startBlock(0, len(text))
	}
	start := len(buffer)
	buffer = binary.AppendUvarint(le.AppendUint32(buffer, 0), uint64(firstLine))
	buffer = binary.AppendUvarint(buffer, uint64(len(text)))
	buffer = append(binary.AppendUvarint(buffer, uint64(len(w.encoded))), w.encoded...)
	if w.indexer == nil {
		buffer = append(buffer, text...)
		w.sign(w.blocks-1, w.folded)
	} else {
		buffer = w.indexer.encoder.Append(buffer, text)
		w.slots = grams.AppendRefiningSlots(w.slots, text)
		w.indexer.add(w.blocks-1, w.folded, w.slots)
	}
	le.PutUint32(buffer[start:], disk.Checksum(buffer[start+4:]))
	w.out.buffer = buffer
	w.out.spill()
}

// appendNameSlots appends the slots of a block's words and definitions. Its arguments are as for addBlock.
func appendNameSlots(dst []uint32, text []byte, definitions []Definition, offset int) []uint32 {
	dst = grams.AppendWordSlots(dst, text)
	for _, d := range definitions {
		dst = grams.AppendDefinitionSlots(dst, text[d.Start-offset:d.End-offset])
	}
	return dst
}

// Finish completes and opens the segment. It syncs the file, but not its folder.
// If it fails, the file is removed.
func (w *Writer) Finish() (*Segment, error) {
	defer w.Abort()
	return w.finish(context.Background(), nil)
}

// Abort removes the file. After Finish it does nothing.
func (w *Writer) Abort() {
	w.out.discard()
	if w.indexer != nil {
		w.indexer.release()
		w.indexer = nil
	}
}

// finish writes all that follows the records, taking postings from the indexer and from sources.
func (w *Writer) finish(ctx context.Context, sources []*listSource) (*Segment, error) {
	if err := w.check(); err != nil {
		return nil, err
	}
	w.recordBytes = w.out.size()
	w.out.write(w.docTable)
	w.out.write(w.blockTable)
	w.out.write(w.tierTable)
	w.docTable, w.blockTable = nil, nil
	if w.indexer == nil {
		w.writeRows()
	} else if err := w.writeLists(ctx, sources); err != nil {
		return nil, err
	}
	if err := w.out.close(&w.footer); err != nil {
		return nil, err
	}
	return w.out.open()
}

func (w *Writer) writeLists(ctx context.Context, sources []*listSource) error {
	const slotsPerCheck = 256 // Even in a full shard, some tens of milliseconds.
	start := w.out.size()
	sorter := postings.NewSorter(w.blocks)
	places := w.indexer.places[:0]
	var blocks []uint32
	for slot := uint32(0); slot < grams.Slots; slot++ {
		if slot%slotsPerCheck == 0 {
			if err := errors.Join(sched.Pause(ctx), w.out.err); err != nil {
				return err
			}
		}
		if slot%binSlots == 0 && len(sources) == 0 && len(w.indexer.bins[slot/binSlots]) == 0 {
			slot += binSlots - 1
			continue
		}
		fresh := w.indexer.list(slot)
		blocks = blocks[:0]
		for _, source := range sources {
			if source.slot == slot {
				blocks = source.take(blocks)
			}
		}
		if len(fresh)+len(blocks) == 0 {
			continue
		}
		places = append(places, listPlace{slot, uint32(len(fresh) + len(blocks)), w.out.size() - start})
		if len(blocks) == 0 {
			w.out.buffer = postings.Append(w.out.buffer, fresh, w.blocks)
		} else {
			w.out.buffer = sorter.Append(w.out.buffer, append(blocks, fresh...))
		}
		w.out.spill()
	}
	w.indexer.places = places
	w.listBytes = w.out.size() - start
	w.out.buffer = appendDirectory(w.out.buffer, places, &w.footer)
	return nil
}

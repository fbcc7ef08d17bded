package segment

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment/postings"
)

// Source names one doc of a merge's output.
type Source struct {
	Segment int    // index into the inputs
	Doc     uint32 // doc number there
	Tier    uint8  // its tier in the output
}

// dropped stands for the new number of a block that a merge leaves out.
const dropped = postings.Dropped

// Merge makes a segment of the docs in order, whose new keys must increase. It
// goes in a new file, synced as by Finish, or in memory if path is disk.InMemory. Inputs'
// docs that order doesn't name are dropped. The caller keeps its references.
//
// Blocks are copied still compressed and postings are renumbered, a list at a
// time; only small inputs are indexed afresh, and not if the result is small too. It takes about
// 25 bytes of memory for each block and 40 for each doc.
func Merge(ctx context.Context, path disk.Path, inputs []*Segment, order []Source) (merged *Segment, err error) {
	small, text, size := true, uint64(0), 0
	sources := make([]*listSource, len(inputs))
	for i, s := range inputs {
		if s.Outdated() {
			return nil, fmt.Errorf("%s must be indexed again before it is merged", s.stored.path.Name)
		}
		small, text, size = small && s.stored.small(), text+s.stored.textBytes, size+int(s.Size())
		sources[i] = &listSource{from: s.forScan(), renumber: slices.Repeat([]uint32{dropped}, int(s.stored.blocks)), signatures: newColumnReader(s)}
		defer sources[i].signatures.release()
	}
	w, err := newWriter(ctx, path, small && staysSmall(path, text, len(order)), size)
	if err != nil {
		return nil, err
	}
	defer w.Abort()
	w.reserve(inputs)
	err = Guard(func() error {
		for _, next := range order {
			if next.Segment < 0 || next.Segment >= len(inputs) || next.Doc >= inputs[next.Segment].stored.docs {
				return fmt.Errorf("no doc %d in input %d of a merge", next.Doc, next.Segment)
			}
			if err := w.copyDoc(sources[next.Segment], next); err != nil {
				return err
			}
		}
		indexed := slices.DeleteFunc(slices.Clone(sources), func(source *listSource) bool { return source.from.stored.small() })
		merged, err = w.finish(indexed)
		return err
	})
	return merged, err
}

// reserve sizes the tables once: growing them would take twice the memory.
func (w *Writer) reserve(inputs []*Segment) {
	var docs, blocks int
	for _, s := range inputs {
		docs, blocks = docs+int(s.stored.docs), blocks+int(s.stored.blocks)
	}
	w.docTable, w.blockTable = make([]byte, 0, docs*docSize), make([]byte, 0, blocks*8)
}

func (w *Writer) copyDoc(source *listSource, next Source) error {
	const perDoc = 200 * time.Nanosecond
	w.pacer.Did(perDoc)
	from := source.from
	info := from.Info(next.Doc)
	info.Tier = next.Tier
	if err := w.startDoc(info); err != nil {
		return err
	}
	first, end := from.Blocks(next.Doc)
	for block := first; block < end; block++ {
		if source.renumber[block] != dropped {
			return fmt.Errorf("blob %s is named twice in a merge", info.ID)
		}
		source.renumber[block] = w.blocks
		switch {
		case !from.stored.small():
			w.copyBlock(from, block)
		case w.indexer != nil || source.signatures == nil:
			w.indexBlock(source, block)
		default:
			w.copyBlock(from, block)
			w.keptSlots = append(w.keptSlots, from.stored.blockSlots[block].Load())
		}
	}
	if w.indexer == nil && source.signatures != nil && first < end {
		w.signer.copy(source.renumber[first], source.signatures, first, end, w.pacer)
	}
	return w.check()
}

// indexBlock adds a block of a small segment as new text.
func (w *Writer) indexBlock(source *listSource, block uint32) {
	from := source.from
	start, stop := from.reader.recordExtent(block)
	stored := from.reader.view(start, stop-start)
	from.stored.requireChecksum(block, le.Uint32(stored), disk.Checksum(stored[4:]))
	r := from.stored.parseRecord(block, stored)
	source.definitions = source.definitions[:0]
	from.stored.decodeDefinitions(&definitionDecoder{into: &source.definitions, counts: new(definitionCounts), size: r.size}, r.definitions, 0)
	w.addBlock(r.body, int(r.firstLine), source.definitions, 0, from.stored.blockSlots[block].Load())
}

// copyBlock copies a block as it is stored. It goes in pieces, since one line may have hundreds of megabytes.
func (w *Writer) copyBlock(from *Segment, block uint32) {
	start, stop := from.stored.extent(block, block+1)
	recordStart, _ := from.reader.recordExtent(block)
	w.startBlock(from.stored.blockEntry(block)&hasFilter, from.reader.header(block).size)
	w.copyRange(from, start, recordStart)
	stored := from.reader.view(recordStart, 4)
	want := le.Uint32(stored)
	w.write(stored)
	from.stored.requireChecksum(block, want, w.copyRange(from, recordStart+4, stop))
}

// copyRange returns the checksum of the bytes that it has copied.
func (w *Writer) copyRange(from *Segment, start, stop uint64) (sum uint32) {
	for at := start; at < stop; at += flushSize {
		piece := from.reader.view(at, min(flushSize, stop-at))
		sum = disk.ExtendChecksum(sum, piece)
		w.write(piece)
	}
	return sum
}

// requireChecksum keeps a bit that flipped in memory from getting a good checksum in a merge's output.
func (st *stored) requireChecksum(block, want, got uint32) {
	if got != want {
		st.fail("bad checksum for block %d", block)
	}
}

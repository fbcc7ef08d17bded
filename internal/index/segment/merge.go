package segment

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/index/segment/postings"
)

// Source names one doc of a merge's output.
type Source struct {
	Segment int    // index into the inputs
	Doc     uint32 // doc number there
	Tier    uint8  // its tier in the output
}

// dropped stands for the new number of a block that a merge leaves out.
const dropped = math.MaxUint32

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
			return nil, fmt.Errorf("%s must be indexed again before it is merged", s.path.Name)
		}
		small, text, size = small && s.small(), text+s.textBytes, size+int(s.Size())
		sources[i] = &listSource{from: s.forScan(), renumber: slices.Repeat([]uint32{dropped}, int(s.blocks)), signatures: newColumnReader(s)}
	}
	w, err := newWriter(ctx, path, small && staysSmall(path, text, len(order)), size)
	if err != nil {
		return nil, err
	}
	defer w.Abort()
	w.reserve(inputs)
	err = Guard(func() error {
		for _, next := range order {
			if next.Segment < 0 || next.Segment >= len(inputs) || next.Doc >= inputs[next.Segment].docs {
				return fmt.Errorf("no doc %d in input %d of a merge", next.Doc, next.Segment)
			}
			if err := w.copyDoc(sources[next.Segment], next); err != nil {
				return err
			}
		}
		indexed := slices.DeleteFunc(slices.Clone(sources), func(source *listSource) bool { return source.from.small() })
		for _, source := range indexed {
			source.advance()
		}
		merged, err = w.finish(indexed)
		if err != nil {
			return err
		}
		for _, source := range sources {
			merged.inheritSlots(source)
		}
		return nil
	})
	return merged, err
}

// reserve sizes the tables once: growing them would take twice the memory.
func (w *Writer) reserve(inputs []*Segment) {
	var docs, blocks int
	for _, s := range inputs {
		docs, blocks = docs+int(s.docs), blocks+int(s.blocks)
	}
	w.docTable, w.blockTable = make([]byte, 0, docs*docSize), make([]byte, 0, blocks*8)
}

func (w *Writer) copyDoc(source *listSource, next Source) error {
	const perDoc, perSignature = 200 * time.Nanosecond, 2 * time.Microsecond
	w.pacer.Did(perDoc)
	from := source.from
	info := from.Info(next.Doc)
	info.Tier = next.Tier
	if err := w.startDoc(info); err != nil {
		return err
	}
	for block, end := from.Blocks(next.Doc); block < end; block++ {
		if source.renumber[block] != dropped {
			return fmt.Errorf("blob %s is named twice in a merge", info.ID)
		}
		source.renumber[block] = w.blocks
		if from.small() && (w.indexer != nil || source.signatures == nil) {
			w.indexBlock(source, block)
			continue
		}
		w.copyBlock(from, block)
		if from.small() {
			w.signer.copy(w.blocks-1, source.signatures, block)
			w.keptSlots = append(w.keptSlots, from.blockSlots[block].Load())
			w.pacer.Did(perSignature)
		}
	}
	return w.check()
}

// indexBlock adds a block of a small segment as new text.
func (w *Writer) indexBlock(source *listSource, block uint32) {
	from := source.from
	start, stop := from.recordExtent(block)
	stored := from.view(start, stop-start)
	from.requireChecksum(block, le.Uint32(stored), disk.Checksum(stored[4:]))
	r := from.parseRecord(block, stored)
	source.definitions = source.definitions[:0]
	from.decodeDefinitions(&definitionDecoder{into: &source.definitions, counts: new(definitionCounts), size: r.size}, r.definitions, 0)
	w.addBlock(r.body, int(r.firstLine), source.definitions, 0, from.blockSlots[block].Load())
}

// copyBlock copies a block as it is stored. It goes in pieces, since one line may have hundreds of megabytes.
func (w *Writer) copyBlock(from *Segment, block uint32) {
	start, stop := from.extent(block, block+1)
	recordStart, _ := from.recordExtent(block)
	w.startBlock(from.blockEntry(block)&hasFilter, from.header(block).size)
	w.copyRange(from, start, recordStart)
	stored := from.view(recordStart, 4)
	want := le.Uint32(stored)
	w.write(stored)
	from.requireChecksum(block, want, w.copyRange(from, recordStart+4, stop))
}

// copyRange returns the checksum of the bytes that it has copied.
func (w *Writer) copyRange(from *Segment, start, stop uint64) (sum uint32) {
	for at := start; at < stop; at += flushSize {
		piece := from.view(at, min(flushSize, stop-at))
		sum = disk.ExtendChecksum(sum, piece)
		w.write(piece)
	}
	return sum
}

// requireChecksum keeps a bit that flipped in memory from getting a good checksum in a merge's output.
func (s *Segment) requireChecksum(block, want, got uint32) {
	if got != want {
		s.fail("bad checksum for block %d", block)
	}
}

// listSource reads one input's postings in slot order.
type listSource struct {
	from     *Segment
	renumber []uint32 // the output's number for each block
	// The next list. After the last, its slot is grams.Slots.
	bucketReader
	nextBucket uint32

	signatures  *columnReader // nil unless they can be copied
	definitions []Definition  // scratch space
}

// firstSlot returns the lowest slot for which a source has a list left, or grams.Slots.
func firstSlot(sources []*listSource) uint32 {
	first := uint32(grams.Slots)
	for _, source := range sources {
		first = min(first, source.slot)
	}
	return first
}

// takeLists appends the blocks that the sources have for a slot, and returns the slot that comes next.
func takeLists(dst []uint32, sources []*listSource, slot uint32, pacer *sched.Pacer) (blocks []uint32, next uint32) {
	for _, source := range sources {
		if source.slot == slot {
			pacer.Did(perList + time.Duration(source.count)*perPosting)
			dst = source.take(dst)
		}
	}
	return dst, firstSlot(sources)
}

func (l *listSource) advance() {
	for !l.next(l.from) {
		if l.nextBucket == l.from.bucketCount() {
			l.slot = grams.Slots
			return
		}
		l.bucketReader = l.from.readBucket(l.nextBucket)
		l.nextBucket++
	}
}

// take appends the next list's new block numbers, unordered, and moves on.
func (l *listSource) take(dst []uint32) []uint32 {
	kept, slot := len(dst), l.slot
	dst = postings.AppendValues(dst, l.from.listData(l.listPlace), l.count, l.from.blocks)
	renumber := l.renumber
	for _, block := range dst[kept:] {
		if int(block) >= len(renumber) {
			l.from.fail("slot %d lists block %d", slot, block)
		}
		block = renumber[block]
		if block != dropped {
			dst[kept] = block
			kept++
		}
	}
	l.advance()
	if l.slot <= slot {
		l.from.fail("slot %d is out of order", l.slot)
	}
	return dst[:kept]
}

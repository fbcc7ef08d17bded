package segment

import (
	"time"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/index/segment/postings"
)

// listsWriter writes a segment's lists in slot order. Each joins the indexer's blocks with those of the inputs that had an index.
type listsWriter struct {
	*Writer
	sources []*listSource
	// nextMerged is the lowest slot for which a source has a list left, or grams.Slots.
	nextMerged uint32
	sorter     *postings.Sorter
	joined     []uint32
}

func (w *Writer) writeLists(sources []*listSource) error {
	start := w.out.size()
	lists := listsWriter{Writer: w, sources: sources, nextMerged: grams.Slots}
	w.indexer.bins.close()
	for _, source := range sources {
		source.advance()
		lists.nextMerged = min(lists.nextMerged, source.slot)
	}
	if len(sources) > 0 {
		lists.sorter = postings.NewSorter(w.blocks)
	}
	for bin := range uint32(binCount) {
		if err := w.check(); err != nil {
			return err
		}
		if w.indexer.bins.counts[bin] > 0 {
			lists.writeFresh(w.indexer.sort(bin))
		}
		lists.mergeBefore((bin + 1) * binSlots)
	}
	w.listBytes = w.out.size() - start
	w.indexer.directory.finish(&w.footer, w.pacer, w.write)
	return nil
}

// writeFresh writes a bin's lists, and those of the sources that come between them.
func (w *listsWriter) writeFresh(lists []freshList, blocks []uint32) {
	w.pacer.Did(perBin)
	var start uint32
	for _, list := range lists {
		w.mergeBefore(list.slot)
		if list.slot == w.nextMerged {
			w.mergeNext(blocks[start:list.end])
		} else {
			w.writeList(list.slot, blocks[start:list.end])
		}
		start = list.end
	}
}

func (w *listsWriter) mergeBefore(slot uint32) {
	for w.nextMerged < slot {
		w.mergeNext(nil)
	}
}

// mergeNext writes the list of nextMerged, with some more blocks.
func (w *listsWriter) mergeNext(fresh []uint32) {
	slot, next := w.nextMerged, uint32(grams.Slots)
	blocks := w.joined[:0]
	blocks = append(blocks, fresh...)
	for _, source := range w.sources {
		if source.slot == slot {
			w.pacer.Did(perList + time.Duration(source.count)*perPosting)
			blocks = source.take(blocks)
		}
		next = min(next, source.slot)
	}
	w.joined, w.nextMerged = blocks, next
	switch {
	case len(blocks) == 0:
	case postings.Dense(uint32(len(blocks)), w.blocks):
		w.writeList(slot, blocks)
	default:
		w.writeList(slot, w.sorter.Sort(blocks))
	}
}

func (w *listsWriter) writeList(slot uint32, blocks []uint32) {
	w.indexer.directory.add(slot, len(blocks))
	w.out.buffer = postings.Append(w.out.buffer, blocks, w.blocks)
	if len(w.out.buffer) >= flushSize {
		w.out.spill()
	}
	w.pacer.Did(perList + time.Duration(len(blocks))*perPosting)
}

// listSource is one input of a merge. It reads the postings in slot order.
type listSource struct {
	from     *Segment
	renumber []uint32 // the output's number for each block
	// The next list. After the last, its slot is grams.Slots.
	bucketReader
	nextBucket uint32
	// window has the bytes of the lists from windowAt on, and slack. Most lists have only a few.
	window   []byte
	windowAt uint64

	signatures  *columnReader // nil unless they can be copied
	definitions []Definition  // scratch space
}

func (l *listSource) advance() {
	for !l.next(l.from.stored) {
		if l.nextBucket == l.from.stored.bucketCount() {
			l.slot = grams.Slots
			return
		}
		l.bucketReader = l.from.stored.readBucket(l.nextBucket)
		l.nextBucket++
	}
}

// take appends the next list's new block numbers, unordered, and moves on.
func (l *listSource) take(dst []uint32) []uint32 {
	slot := l.slot
	dst, ok := postings.AppendRenumbered(dst, l.nextData(), l.count, l.renumber)
	if !ok {
		l.from.stored.fail("slot %d has a bad list", slot)
	}
	l.advance()
	if l.slot <= slot {
		l.from.stored.fail("slot %d is out of order", l.slot)
	}
	return dst
}

// nextData returns bytes that begin with the next list and its slack.
func (l *listSource) nextData() []byte {
	const leastWindow = 8 * disk.PageSize
	size, offset := uint64(postings.Size(l.count, l.from.stored.blocks)), l.at-l.windowAt
	if offset < uint64(len(l.window)) && offset+size+postings.Slack <= uint64(len(l.window)) {
		return l.window[offset:]
	}
	if l.at > l.from.stored.listBytes || size > l.from.stored.listBytes-l.at {
		l.from.stored.fail("the list of slot %d is out of range", l.slot)
	}
	size = min(max(size, leastWindow), l.from.stored.listBytes-l.at)
	l.window, l.windowAt = l.from.reader.view(l.from.stored.listsAt+l.at, size)[:size+postings.Slack], l.at
	return l.window
}

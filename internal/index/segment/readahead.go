package segment

import (
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment/postings"
)

// The slowest searches of a shard that outgrows its cache wait for the disk dozens of times, mostly for lists. So where
// several lists are about to be read, the kernel is asked for them together:
//
//   - A union samples each of its parts, so it asks for all that those will read. The spellings of a word lie side by side, and share one read.
//   - An intersection may not need its later lists. It asks for them only in a request that has waited manyWaits times already.
//
// Which lists those are depends on no hidden block, and one that is absent is asked for like any other.

// About one request in ten has manyWaits, so what those read in vain adds 1% to all reads.
const manyWaits = 6

// usualSpans are kept on the stack.
const usualSpans = 32

// readsListsAhead reports whether that may spare the view's request a wait.
func (rd *reader) readsListsAhead() bool {
	return rd.stored.file != nil && rd.stored.file.MayMiss() && rd.meter != nil && !rd.meter.Background
}

// prefetchLeading starts to read the list that each of some sets begins with, if several are on disk.
func (st *stored) prefetchLeading(sets []blockSet) {
	var space [usualSpans]disk.Span
	if spans := appendLeading(space[:0], sets); len(spans) > 1 {
		st.file.Prefetch(spans...)
	}
}

func appendLeading(spans []disk.Span, sets []blockSet) []disk.Span {
	for _, set := range sets {
		switch set := set.(type) {
		case *listSet:
			if list := set.found(); !list.sampled && needsDisk(set) {
				spans = append(spans, span(list.at, list.at+uint64(postings.Size(list.stored, set.finder.stored.blocks))))
			}
		case *allOf:
			spans = appendLeading(spans, set.parts[:min(1, len(set.parts))])
		case *anyOf:
			spans = appendLeading(spans, set.parts)
		}
	}
	return spans
}

// Prefetch starts to read some blocks from disk, and doesn't wait for them.
func (s *Segment) Prefetch(blocks []uint32) {
	if s.stored.file == nil {
		return
	}
	var space [usualSpans]disk.Span
	spans := space[:0]
	for _, block := range blocks {
		if stored := span(s.stored.extent(block, block+1)); !s.stored.file.Has(stored) {
			spans = append(spans, stored)
		}
	}
	s.stored.file.Prefetch(spans...)
}

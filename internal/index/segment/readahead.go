package segment

import (
	"slices"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment/postings"
)

// The slowest searches of a shard that outgrows its cache wait for the disk dozens of times, mostly for lists. So where
// several lists are about to be read, the kernel is asked for them together:
//
//   - A union samples each of its parts, so it asks for all that those will read. The spellings of a word lie side by side, and share one read.
//   - Its alternatives then take their further steps together: see narrowing.
//   - An intersection may not need its later lists. It asks for them only in a request that has waited manyWaits times already.
//   - A request that has had someWaits asks for a list in all its large segments at once: see askElsewhere.
//
// Which lists those are depends on no hidden block, and one that is absent is asked for like any other.

// What requests with manyWaits read in vain adds about 2% to all reads.
const manyWaits = 4

// someWaits tell a disk from a thread that was merely descheduled.
const someWaits = 2

// usualSpans are kept on the stack.
const usualSpans = 32

// mayMiss reports whether the segment is read through a cache that can't hold everything.
func (st *stored) mayMiss() bool { return st.file != nil && st.file.MayMiss() }

// MayStayOnDisk reports whether the segment is a file that is large, or that the cache may have no room for.
func (s *Segment) MayStayOnDisk() bool {
	return s.stored.file != nil && !s.IsShort() || s.stored.mayMiss()
}

// readsListsAhead reports whether that may spare the view's request a wait.
func (rd *reader) readsListsAhead() bool {
	return rd.stored.mayMiss() && rd.meter != nil && !rd.meter.Background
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
				spans = append(spans, set.finder.spanOf(&list.openList))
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
	s.stored.file.Prefetch(s.stored.appendMissingText(space[:0], blocks)...)
}

// appendMissingText appends the spans of the blocks that are neither cached nor asked for.
func (st *stored) appendMissingText(spans []disk.Span, blocks []uint32) []disk.Span {
	for _, block := range blocks {
		if stored := span(st.extent(block, block+1)); !st.file.Has(stored) {
			spans = append(spans, stored)
		}
	}
	return spans
}

// rehearsal is a source of lists that reads nothing from disk. It gives zeros for what isn't cached.
type rehearsal struct {
	reader *reader
	missed bool
}

// Fill implements postings.Source.
func (r *rehearsal) Fill(dst []byte, at, start, end uint64) {
	r.missed = r.missed || !r.reader.stored.file.Has(span(at, at+uint64(len(dst))))
	if r.missed {
		clear(dst)
	} else {
		r.reader.Fill(dst, at, start, end)
	}
}

// wouldMiss reports whether looking for some blocks in a list would read from disk.
func (fd *finder) wouldMiss(list *openList, blocks []uint32) bool {
	sc := fd.scratch
	if fd.stored.file.Has(fd.spanOf(list)) {
		return false
	}
	sc.rehearsal = rehearsal{reader: fd.reader}
	rehearsed, copied := postings.Open(&sc.rehearsal, list.at, list.stored, fd.stored.blocks), append(sc.takeBlocks(), blocks...)
	rehearsed.Probe(&sc.buffers, copied)
	sc.giveBlocks(copied)
	sc.rehearsal.reader = nil
	return sc.rehearsal.missed
}

// mostOutgrown covers the large segments of a full shard. One with under leastOutgrown blocks seldom needs a second list.
const mostOutgrown, leastOutgrown = 8, mostShortBlocks / 2

// noteView remembers one for askElsewhere, if its caller can read much of a segment that may be on disk.
func (sc *Scratch) noteView(fd *finder) {
	if len(sc.outgrown) == mostOutgrown || !fd.stored.mayMiss() || fd.stored.ofLines || fd.stored.isPaged || fd.seenBlocks() < leastOutgrown {
		return
	}
	if !slices.ContainsFunc(sc.outgrown, func(known *finder) bool { return known.stored == fd.stored }) {
		sc.outgrown = append(sc.outgrown, fd)
	}
}

// askElsewhere is called before a slot's list is read. If that is on disk, it asks for the slot's lists in the request's other
// large segments. Each of those is a fair sample of the same code, so the request will most likely come to the same list there.
func (fd *finder) askElsewhere(slot uint32, own *seenList) {
	// A segment that is farSmaller has often run out of blocks by then.
	const farSmaller = 4
	if own.isAskedElsewhere || own.isCopied || fd.stored.ofLines || fd.scratch.hasFewDocs {
		return
	}
	if !fd.reader.readsListsAhead() || fd.reader.meter.Slow < someWaits {
		return
	}
	if _, isCached := fd.stored.file.Peek(int64(own.at)); isCached {
		return
	}
	own.isAskedElsewhere = true
	// Damage is left for the search to meet, which knows whose it is.
	_ = Guard(func() error {
		for _, other := range fd.scratch.outgrown {
			if other.stored != fd.stored && other.seenBlocks() >= fd.seenBlocks()/farSmaller {
				other.stored.prefetchList(slot)
			}
		}
		return nil
	})
}

// prefetchList starts to read a slot's list or its stand-in, unless the start of that is cached.
func (st *stored) prefetchList(slot uint32) {
	place, _ := st.placeOf(slot)
	if at := st.listsAt + place.at; !st.file.Has(span(at, at+1)) {
		st.prefetch(at, at+uint64(postings.Size(place.count, st.blocks)))
	}
}

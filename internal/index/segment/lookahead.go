package segment

import (
	"github.com/spur-search/spur/internal/base/prefetch"
	"github.com/spur-search/spur/internal/index/segment/postings"
)

// A lookahead overlaps the waits for memory of many segments.
//
// Most segments have nothing for a query, and their first list or two show that. Getting to a list takes four reads, each
// of which needs the one before and misses the processor's cache: the bucket, its entry in the directory, the file's table of
// pages, and the page. So a request first says what it expects to ask of all its segments. Preload then takes
// each of those steps for all the lists together, and the search finds their bytes at hand.
//
// Waits for the disk overlap in the same way: if several lists that are sure to be read aren't cached, it asks the kernel for them all.
//
// It does the same for a list that is absent as for one that isn't.
type lookahead []expectedList

type expectedList struct {
	in *stored
	lead
	// at and size are in the file, once the directory has been read.
	at   uint64
	size int
}

const (
	// leadsOfConjunction are its rarest slots, after which it is usually empty.
	leadsOfConjunction = 3
	// mostLeads keeps a long alternation from pushing its own lists out of the processor's cache again.
	mostLeads = 16
	// leadingRows of a literal usually leave a small segment no block.
	leadingRows = 4
	// preloadedBytes are all of a short list, and the skips of a longer one.
	preloadedBytes = 384
)

// lead is a list that a search for a query reads first in any segment.
type lead struct {
	slot uint32
	// isFirst marks the one that its conjunction samples, whatever the others hold.
	isFirst bool
}

// PreloadHeader asks the processor for what every search reads of the segment itself.
func (s *Segment) PreloadHeader() { prefetch.Value(s.stored) }

// Expect notes that the request is about to ask a segment for a query's candidates.
func (sc *Scratch) Expect(s *Segment, q *Query) {
	if s.stored.small() {
		signatures := s.stored.signatures()
		signatures.Preload(q)
		return
	}
	if s.stored.isPaged { // Finding its lists may itself wait for the disk.
		return
	}
	for _, list := range q.root.orderedFor(s.stored.ofLines).leads {
		sc.expectList(s.stored, list)
	}
}

func (sc *Scratch) expectList(in *stored, list lead) {
	prefetch.Value(&in.buckets[list.slot>>in.bucketShift*4])
	sc.ahead = append(sc.ahead, expectedList{in: in, lead: list})
}

// Preload brings the lists that are expected into the processor's cache. With fromDisk, it starts to read those that aren't in memory.
func (sc *Scratch) Preload(fromDisk bool) {
	for _, list := range sc.ahead {
		prefetch.Slice(list.in.bucketEntry(list.slot >> list.in.bucketShift))
	}
	for i := range sc.ahead {
		list := &sc.ahead[i]
		place, _ := list.in.placeOf(list.slot)
		list.at, list.size = list.in.listsAt+place.at, postings.Size(place.count, list.in.blocks)
		if list.in.file != nil {
			list.in.file.PreloadPlace(int64(list.at))
		}
	}
	for _, list := range sc.ahead {
		list.in.preload(list.at, min(list.size, preloadedBytes))
	}
	if fromDisk {
		sc.ahead.readMissing()
	}
	clear(sc.ahead)
	sc.ahead = sc.ahead[:0]
}

// readMissing leaves the first to the search itself, which needs it at once.
func (lists lookahead) readMissing() {
	missing := 0
	for _, list := range lists {
		file := list.in.file
		if !list.isFirst || file == nil || file.Has(span(list.at, list.at+1)) {
			continue
		}
		missing++
		if missing > 1 {
			file.Prefetch(span(list.at, list.at+uint64(list.size)))
		}
	}
}

// preload asks the processor for some bytes of the segment, if they are in memory.
func (st *stored) preload(at uint64, size int) {
	if st.file != nil {
		st.file.Preload(int64(at), size)
	} else {
		prefetch.Range(prefetch.Address(st.data)+uintptr(at), size)
	}
}

// A mask of up to fewPages is asked for whole. Most of a larger one isn't read.
const fewPages = 4

// PreloadTables asks the processor for what leads to the mask's pages.
func (v *Mask) PreloadTables() {
	prefetch.Slice(v.regions)
	prefetch.Slice(v.blocks.pages[:min(len(v.blocks.pages), fewPages)])
}

// PreloadPages asks for the start of each page of a small mask's blocks.
func (v *Mask) PreloadPages() {
	if len(v.blocks.pages) <= fewPages {
		for _, page := range v.blocks.pages {
			prefetch.Value(&page.used)
		}
	}
}

package segment

import (
	"github.com/spur-search/spur/internal/index/arena"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment/postings"
)

// Scratch is the memory for one request's Candidates. A page sets up dozens of them, at
// 1 to 10 KB each. It belongs to one goroutine, and the zero Scratch is ready for use.
type Scratch struct {
	// Meter, if set, counts the request's reading.
	Meter *disk.Meter

	views      arena.Arena[Segment]
	candidates arena.Arena[Candidates]
	scans      arena.Arena[blockScan]
	unions     arena.Arena[anyOf]
	parts      arena.Arena[allOf]
	sets       arena.Arena[blockSet]
	listSets   arena.Arena[listSet]
	lists      arena.Arena[postings.List]
	// places is a stack, with the lists of each conjunction that is being bound.
	places []listPlace
	// first is where scanBlocks looks for any candidate at all.
	first postings.Window
}

// Reset ends a request. Its views of segments, and their Candidates, must not be used afterwards.
func (sc *Scratch) Reset() {
	sc.Meter, sc.places = nil, sc.places[:0]
	sc.views.Reset()
	sc.candidates.Reset()
	sc.scans.Reset()
	sc.unions.Reset()
	sc.parts.Reset()
	sc.sets.Reset()
	sc.listSets.Reset()
	sc.lists.Reset()
}

// Using returns a view of the segment for the request that has sc. The view has no reference of its own.
func (s *Segment) Using(sc *Scratch) *Segment {
	view := sc.views.New()
	view.stored, view.meter, view.scratch = s.stored, sc.Meter, sc
	return view
}

// appendSet is append, with room for a usual conjunction from the arena.
func (sc *Scratch) appendSet(sets allOf, set blockSet) allOf {
	const usual = 4
	if sets == nil {
		sets = sc.sets.Make(usual)[:0]
	}
	return append(sets, set)
}

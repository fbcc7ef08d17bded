package scan

import (
	"slices"
	"sync/atomic"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
)

// outline says who can read what of a tiny shard, in a few lines of memory: see glance.go.
//
// Each part of such a shard has signatures, of its blocks or of its paths. An outline has a mask for the public and one for each
// reader list, with a bit for each signature. That is set if its block or path has a live location which they can read.
// The masks that a caller reads together stand for their visibility masks. It is immutable, and the same for all callers.
type outline struct {
	// still is the epochs for which it is right.
	still locations.Period
	// parts has those of the segments, and from firstRun on those of the runs. It is nil if the shard isn't tiny.
	parts    []outlinedPart
	firstRun int
	// readers begin with the public, and are in order of their lists.
	readers []outlinedReaders
	// masks has maskWords for each of those.
	masks     []uint64
	maskWords int
}

type outlinedPart struct {
	segment.Signatures
	// firstWord is where its bits begin in a mask.
	firstWord int
}

func (p *outlinedPart) in(mask []uint64) []uint64 { return mask[p.firstWord:][:p.Words()] }

// outlinedReaders are those of one list, which is 0 for the public.
type outlinedReaders struct {
	list uint32
	// An answer tells of these even if nothing matches.
	obstacles    query.Obstacles
	hasOversized bool
}

// notTiny is the outline of every other shard.
var notTiny = &outline{still: locations.Period{Until: locations.Forever}}

func (o *outline) mask(readers int) []uint64 { return o.masks[readers*o.maskWords:][:o.maskWords] }

func (o *outline) isFor(epoch uint64) bool {
	return o != nil && o.still.Since <= epoch && epoch < o.still.Until
}

// Outlines keeps those that searches have made of one set of parts. The zero Outlines is ready for use.
type Outlines struct {
	// kept has the last that were made, latest first. Searches trail the log, and the busier a process is, the more epochs they are spread over.
	// With room for too few, they would take turns to make the same ones again.
	kept [6]atomic.Pointer[outline]
}

func (all *Outlines) add(o *outline) {
	for i := 0; i < len(all.kept) && o != nil; i++ {
		o = all.kept[i].Swap(o)
	}
}

// outline returns the shard's at the content epoch. The first request that needs it makes it.
func (s *shardView) outline() *outline {
	for i := range s.Outlines.kept {
		if o := s.Outlines.kept[i].Load(); o.isFor(s.view.ContentEpoch) {
			return o
		}
	}
	o := notTiny
	s.guard(func() { o = s.newOutline() })
	s.Outlines.add(o)
	return o
}

func (s *shardView) newOutline() *outline {
	o := &outline{firstRun: len(s.Contents), parts: make([]outlinedPart, 0, len(s.Contents)+len(s.Stack))}
	for _, in := range s.Contents {
		if !o.addPart(in.Signatures()) {
			return notTiny
		}
	}
	s.shared = append(s.shared[:0], 0)
	for i, run := range s.Stack {
		if run.Len() > mostOutlined || !o.addPart(run.PathSignatures(&s.scratch)) {
			return notTiny
		}
		s.shared = append(s.shared, s.Masks.lives[i].Lists()...)
	}
	slices.Sort(s.shared)
	s.shared = slices.Compact(s.shared)
	o.readers, o.masks = make([]outlinedReaders, len(s.shared)), make([]uint64, len(s.shared)*o.maskWords)
	for i, list := range s.shared {
		o.readers[i].list = list
	}
	o.still = s.Stack.StillAround(s.view.ContentEpoch)
	s.outlinePublicBlocks(o)
	for i, run := range s.Stack {
		live := s.Masks.lives[i].LiveAt(run, s.view.ContentEpoch, &s.scratch)
		s.outlinePaths(o, i, &live)
		s.outlinePrivateBlocks(o, i, &live)
		o.addObstacles(run, &live)
		s.spend(run.Len() * costOfOutlining)
	}
	return o
}

// A run of mostOutlined events takes about 20 µs to outline, which a few dozen searches save again.
const mostOutlined, costOfOutlining = 2048, 10

// addPart takes a part's signatures if they are ok, and passes that on.
func (o *outline) addPart(signatures segment.Signatures, ok bool) bool {
	if ok {
		o.parts = append(o.parts, outlinedPart{signatures, o.maskWords})
		o.maskWords += signatures.Words()
	}
	return ok
}

// seekReaders returns the index of a list's readers, which is no less than from.
func (o *outline) seekReaders(from int, list uint32) int {
	for o.readers[from].list != list {
		from++
	}
	return from
}

// outlinePublicBlocks marks what an anonymous caller's masks of the segments have.
func (s *shardView) outlinePublicBlocks(o *outline) {
	for i := range s.Contents {
		in, blocks := &s.Masks.contents[i], o.parts[i].in(o.mask(0))
		in.public.Mark(blocks)
		for doc := range in.endings.At(s.view.ContentEpoch) {
			in.segment.Extent(doc).Mark(blocks)
		}
	}
}

// outlinePrivateBlocks marks the text at the live private positions of one of the runs.
func (s *shardView) outlinePrivateBlocks(o *outline, run int, live *segment.Subset) {
	for i := range s.Contents {
		private, readers := &s.Masks.contents[i].private[run], 0
		for n, list := range private.lists {
			readers = o.seekReaders(readers, list)
			for _, doc := range private.docs[private.starts[n]:private.starts[n+1]] {
				if live.Has(doc.Position) {
					doc.Extent.Mark(o.parts[i].in(o.mask(readers)))
				}
			}
		}
	}
}

// outlinePaths marks the paths at the live positions of one of the runs.
func (s *shardView) outlinePaths(o *outline, index int, live *segment.Subset) {
	run, readers := s.Stack[index], 0
	for list, positions := range run.ByReaders() {
		readers = o.seekReaders(readers, list)
		run.MarkPaths(positions, live, o.parts[o.firstRun+index].in(o.mask(readers)))
	}
}

// addObstacles notes who has a live location in a run that an answer tells of.
func (o *outline) addObstacles(run *locations.Run, live *segment.Subset) {
	readersAt := func(position uint32) *outlinedReaders {
		return &o.readers[o.seekReaders(0, run.At(position).Word().List())]
	}
	for _, position := range run.With(locations.IsOversized, 0) {
		if live.Has(position) {
			readersAt(position).hasOversized = true
		}
	}
	for _, list := range obstacleLists {
		for _, position := range run.With(list.kind, 0) {
			if live.Has(position) {
				readersAt(position).obstacles |= list.obstacle
			}
		}
	}
}

package scan

import (
	"slices"
	"sync/atomic"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
)

// outline says who can read what of a tiny shard, in a few lines of memory: see glance.go.
//
// Each part of such a shard has signatures, of its blocks or of its paths. An outline has a mask for the public and one for each
// reader list, with a bit for each signature. That is set if its block or path has a live location which they can read.
// A caller's masks together stand for their sights. It is immutable, and the same for all callers.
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
	// Searches trail the log, so after each push they need an earlier one for a while.
	newest, earlier atomic.Pointer[outline]
}

// outline returns the shard's at the content epoch. The first request that needs it makes it.
func (s *shardView) outline() *outline {
	epoch, kept := s.view.ContentEpoch, s.Outlines
	if o := kept.newest.Load(); o.isFor(epoch) {
		return o
	}
	if o := kept.earlier.Load(); o.isFor(epoch) {
		return o
	}
	o := notTiny
	s.guard(func() { o = s.newOutline() })
	if o.still.IsOpen() {
		kept.newest.Store(o)
	} else {
		kept.earlier.Store(o)
	}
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
		s.shared = append(s.shared, s.Sights.lives[i].Lists()...)
	}
	slices.Sort(s.shared)
	s.shared = slices.Compact(s.shared)
	o.readers, o.masks = make([]outlinedReaders, len(s.shared)), make([]uint64, len(s.shared)*o.maskWords)
	for i, list := range s.shared {
		o.readers[i].list = list
	}
	o.still = s.Stack.StillAround(s.view.ContentEpoch)
	for run := range s.Stack {
		s.outlineRun(o, run, s.shared)
	}
	return o
}

// A run of mostOutlined events takes about 50 µs to outline, which a few dozen searches save again.
const mostOutlined, costOfOutlining = 2048, 25

// addPart takes a part's signatures if they are ok, and passes that on.
func (o *outline) addPart(signatures segment.Signatures, ok bool) bool {
	if ok {
		o.parts = append(o.parts, outlinedPart{signatures, o.maskWords})
		o.maskWords += signatures.Words()
	}
	return ok
}

// outlineRun adds the live locations of one of the runs of the shard, given the lists of the outline's readers.
func (s *shardView) outlineRun(o *outline, index int, lists []uint32) {
	run, paths := s.Stack[index], &o.parts[o.firstRun+index]
	var lastBlob blob.ID
	lastReaders := -1
	for position, at := range s.Sights.lives[index].LiveAt(run, s.view.ContentEpoch) {
		readers, _ := slices.BinarySearch(lists, at.Word().List())
		o.readers[readers].add(at)
		mask := o.mask(readers)
		setBit(paths.in(mask), run.PathSignatureOf(position))
		if readers != lastReaders || at.Blob() != lastBlob {
			lastBlob, lastReaders = at.Blob(), readers
			s.outlineBlob(o, mask, lastBlob)
		}
	}
	s.spend(run.Len() * costOfOutlining)
}

// outlineBlob sets the bits of all of a blob's copies in a mask.
func (s *shardView) outlineBlob(o *outline, mask []uint64, id blob.ID) {
	for i, in := range s.Contents {
		blocks := o.parts[i].in(mask)
		for doc := range in.Copies(id) {
			for block, end := in.Blocks(doc); block < end; block++ {
				setBit(blocks, block)
			}
		}
	}
}

func setBit(words []uint64, n uint32) { words[n/64] |= 1 << (n % 64) }

func (r *outlinedReaders) add(at locations.Ref) {
	r.hasOversized = r.hasOversized || at.Is(locations.IsOversized)
	for _, list := range obstacleLists {
		if at.Is(list.kind) {
			r.obstacles |= list.obstacle
		}
	}
}

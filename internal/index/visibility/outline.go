package visibility

import (
	"slices"
	"sync/atomic"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
)

// Outline says who can read what of a tiny shard, in a few lines of memory: see Glance.
//
// Each part of such a shard has signatures, of its blocks or of its paths. An outline has a mask for the public and one for each
// reader list, with a bit for each signature. That is set if its block or path has a live location which they can read.
// The masks that a caller reads together stand for their visibility masks. It is immutable, and the same for all callers.
type Outline struct {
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

// NotTiny is the outline of every other shard.
var NotTiny = &Outline{still: locations.Period{Until: locations.Forever}}

func (o *Outline) mask(readers int) []uint64 { return o.masks[readers*o.maskWords:][:o.maskWords] }

func (o *Outline) isFor(epoch uint64) bool {
	return o != nil && o.still.Since <= epoch && epoch < o.still.Until
}

// Outlines keeps those that searches have made of one set of parts. The zero Outlines is ready for use.
type Outlines struct {
	// kept has the last that were made, latest first. Searches trail the log, and the busier a process is, the more epochs they are spread over.
	// With room for too few, they would take turns to make the same ones again.
	kept [6]atomic.Pointer[Outline]
}

func (all *Outlines) add(o *Outline) {
	for i := 0; i < len(all.kept) && o != nil; i++ {
		o = all.kept[i].Swap(o)
	}
}

// KeptOutline returns the shard's outline at the content epoch, or nil if no request has made it yet.
func (v *View) KeptOutline() *Outline {
	for i := range v.parts.Outlines.kept {
		if o := v.parts.Outlines.kept[i].Load(); o.isFor(v.request.view.ContentEpoch) {
			return o
		}
	}
	return nil
}

// MakeOutline makes the shard's outline at the content epoch, and keeps it for later requests.
// It must run inside locations.Guard. If it meets damage, later requests get NotTiny.
func (v *View) MakeOutline() *Outline {
	o := NotTiny
	defer func() { v.parts.Outlines.add(o) }()
	o = v.newOutline()
	return o
}

func (v *View) newOutline() *Outline {
	o := &Outline{firstRun: len(v.parts.Contents), parts: make([]outlinedPart, 0, len(v.parts.Contents)+len(v.parts.Stack))}
	for _, in := range v.parts.Contents {
		if !o.addPart(in.Signatures()) {
			return NotTiny
		}
	}
	v.request.shared = append(v.request.shared[:0], 0)
	for i, run := range v.parts.Stack {
		if run.Len() > mostOutlined || !o.addPart(run.Paths.Signatures(v.request.scratch)) {
			return NotTiny
		}
		v.request.shared = append(v.request.shared, v.parts.Masks.lives[i].Lists()...)
	}
	slices.Sort(v.request.shared)
	v.request.shared = slices.Compact(v.request.shared)
	o.readers, o.masks = make([]outlinedReaders, len(v.request.shared)), make([]uint64, len(v.request.shared)*o.maskWords)
	for i, list := range v.request.shared {
		o.readers[i].list = list
	}
	o.still = v.parts.Stack.StillAround(v.request.view.ContentEpoch)
	v.outlinePublicBlocks(o)
	for i, run := range v.parts.Stack {
		live := v.parts.Masks.lives[i].LiveAt(run, v.request.view.ContentEpoch, v.request.scratch)
		v.outlinePaths(o, i, &live)
		v.outlinePrivateBlocks(o, i, &live)
		o.addObstacles(run, &live)
		v.request.meter.Spend(run.Len() * costOfOutlining)
	}
	return o
}

// A run of mostOutlined events takes about 20 µs to outline, which a few dozen searches save again.
const mostOutlined, costOfOutlining = 2048, 10

// addPart takes a part's signatures if they are ok, and passes that on.
func (o *Outline) addPart(signatures segment.Signatures, ok bool) bool {
	if ok {
		o.parts = append(o.parts, outlinedPart{signatures, o.maskWords})
		o.maskWords += signatures.Words()
	}
	return ok
}

// seekReaders returns the index of a list's readers, which is no less than from.
func (o *Outline) seekReaders(from int, list uint32) int {
	for o.readers[from].list != list {
		from++
	}
	return from
}

// outlinePublicBlocks marks what an anonymous caller's masks of the segments have.
func (v *View) outlinePublicBlocks(o *Outline) {
	for i := range v.parts.Contents {
		in, blocks := &v.parts.Masks.contents[i], o.parts[i].in(o.mask(0))
		in.public.Mark(blocks)
		for doc := range in.endings.At(v.request.view.ContentEpoch) {
			in.segment.Extent(doc).Mark(blocks)
		}
	}
}

// outlinePrivateBlocks marks the text at the live private positions of one of the runs.
func (v *View) outlinePrivateBlocks(o *Outline, run int, live *segment.Subset) {
	for i := range v.parts.Contents {
		private, readers := &v.parts.Masks.contents[i].private[run], 0
		for n, list := range private.lists {
			readers = o.seekReaders(readers, list)
			for _, doc := range private.docs.All(int(private.starts[n]), int(private.starts[n+1])) {
				if live.Has(doc.position) {
					doc.extent.Mark(o.parts[i].in(o.mask(readers)))
				}
			}
		}
	}
}

// outlinePaths marks the paths at the live positions of one of the runs.
func (v *View) outlinePaths(o *Outline, index int, live *segment.Subset) {
	run, readers := v.parts.Stack[index], 0
	for list, positions := range run.Lists.ByReaders() {
		readers = o.seekReaders(readers, list)
		run.Paths.Mark(positions, live, o.parts[o.firstRun+index].in(o.mask(readers)))
	}
}

// addObstacles notes who has a live location in a run that an answer tells of.
func (o *Outline) addObstacles(run *locations.Run, live *segment.Subset) {
	readersAt := func(position uint32) *outlinedReaders {
		return &o.readers[o.seekReaders(0, run.At(position).Word().List())]
	}
	for position := range run.Lists.With(locations.IsOversized, 0).All() {
		if live.Has(position) {
			readersAt(position).hasOversized = true
		}
	}
	for _, list := range ObstacleLists {
		for position := range run.Lists.With(list.Kind, 0).All() {
			if live.Has(position) {
				readersAt(position).obstacles |= list.Obstacle
			}
		}
	}
}

// ObstacleLists are a run's lists of the locations that an answer tells of even if nothing matches.
var ObstacleLists = []struct {
	Obstacle query.Obstacles
	Kind     locations.Kind
}{
	{query.BinarySources, locations.IsBinarySource},
	{query.LFSSources, locations.IsLFSPointer},
	{query.LossyFiles, locations.IsLossy},
	{query.Notebooks, locations.IsNotebook},
	{query.CROnlyFiles, locations.IsCROnly},
}

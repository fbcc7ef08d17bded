package shard

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/tiering"
	"github.com/spur-search/spur/internal/index/visibility"
)

const segmentExt = ".seg"

// partData is what segments and runs have in common.
type partData interface {
	Retain()
	Release()
	Size() int64
}

// part is the bookkeeping of one segment or run.
type part struct {
	*storedFiles
	data partData
	name string // unique in the cluster
	made time.Time
	// onDisk is false for a part that was built in memory. Save writes its files.
	onDisk bool
	// madeWhileBusy means that it was made while the shard was changing.
	madeWhileBusy bool
	// ofHugePush marks a segment that may be kept apart.
	ofHugePush bool
	// ofPatches marks a segment that only pushes to histories have filled. No merge joins it with one that isn't, so
	// other searches find nothing placed in it, and skip it.
	ofPatches bool
	// isRefiled marks a run that a large change of access has made.
	isRefiled bool

	// Under state.write.
	claimed bool  // by a merge
	dead    int64 // bytes of a segment's docs that audits found unneeded, or of the runs' expired events
	// deadSince is when it was first found to have any. The manifest keeps it, so restarts don't put off a sweep.
	deadSince time.Time
	findings  findings
}

// letGo ends the hold and the reference that a new part comes with.
func (p *part) letGo() {
	p.drop()
	p.data.Release()
}

// content is a tiering.Content with its bookkeeping.
type content struct {
	*segment.Segment
	*part
	promoted tiering.Promotions
	demoted  *tiering.Demotions
	// dropping holds the docs that a merge is dropping, which no new push may depend on. It may be nil.
	dropping *roaring.Bitmap
}

func (c *content) isDropping(doc uint32) bool { return c.dropping != nil && c.dropping.Contains(doc) }

type run struct {
	*locations.Run
	*part
}

// version is the immutable state of a shard. It holds a reference to each of its parts.
type version struct {
	contents []content
	runs     []run // see stacksOf
	// stack has all runs, and defaultStack those of default branches.
	stack, defaultStack locations.Stack
	// searchable has one for each of contents.
	searchable []tiering.Content
	// masks is nil until the shard is open.
	masks *visibility.Masks
	// placed and placedMasks are what searches get of those two.
	placed      []tiering.Content
	placedMasks *visibility.Masks
	outlines    visibility.Outlines
	stats       Stats
	// outdated means that some segment is of an earlier release.
	outdated bool
	// unwritten is the size of the segments that are only in memory.
	unwritten int64
	// runsInMemory is the size of the runs that are, and pushedInMemory that of those among them which no refiling has made.
	runsInMemory, pushedInMemory int64
	refs                         atomic.Int32
}

func stackOf(runs []run) locations.Stack {
	stack := make(locations.Stack, len(runs))
	for i, r := range runs {
		stack[i] = r.Run
	}
	return stack
}

func searchable(contents []content) []tiering.Content {
	all := make([]tiering.Content, len(contents))
	for i, c := range contents {
		all[i] = tiering.Content{Segment: c.Segment, Promoted: c.promoted, Demoted: c.demoted}
	}
	return all
}

func newVersion(contents []content, runs []run) *version {
	v := &version{contents: contents, runs: runs, stack: stackOf(runs), searchable: searchable(contents)}
	v.defaultStack = v.stack[:len(stacksOf(runs)[0])]
	v.refs.Store(1)
	for p := range v.parts() {
		p.data.Retain()
		v.stats.IndexBytes += uint64(p.data.Size())
	}
	v.stats.RunBytes = v.stats.IndexBytes
	var unindexed uint64
	for _, c := range contents {
		v.stats.RunBytes -= uint64(c.data.Size())
		v.stats.Blobs += uint64(c.Len())
		v.stats.ContentBytes += uint64(c.RawBytes())
		if !c.onDisk {
			v.unwritten += c.Size()
			v.stats.UnwrittenBytes = uint64(v.unwritten)
			v.stats.UnwrittenContent += uint64(c.RawBytes())
		} else if !c.Indexed() {
			unindexed += uint64(c.TextBytes())
		}
		if c.Outdated() {
			v.outdated = true
			v.stats.Unsearchable = true
			v.stats.OutdatedBytes += uint64(c.RawBytes())
		}
	}
	if unindexed > segment.SmallText { // Less never gets an index.
		v.stats.UnwrittenContent += unindexed
	}
	for _, r := range runs {
		if !r.onDisk {
			v.runsInMemory += r.Size()
		}
		if !r.onDisk && !r.isRefiled {
			v.pushedInMemory += r.Size()
		}
	}
	v.stats.UnwrittenRuns = uint64(v.runsInMemory)
	v.stats.Segments, v.stats.Runs, v.stats.Events = len(contents), len(runs), v.stack.Len()
	return v
}

func (v *version) parts() iter.Seq[*part] {
	return func(yield func(*part) bool) {
		for _, c := range v.contents {
			if !yield(c.part) {
				return
			}
		}
		for _, r := range v.runs {
			if !yield(r.part) {
				return
			}
		}
	}
}

// Release ends one reference.
func (v *version) Release() {
	if v.refs.Add(-1) == 0 {
		for p := range v.parts() {
			p.data.Release()
		}
	}
}

// Find returns where a blob's content is to stay: an index into contents, and a doc.
func (v *version) Find(id blob.ID) (index int, doc uint32, ok bool) {
	for i := range v.contents {
		if doc, ok := v.contents[i].Find(id); ok && !v.contents[i].isDropping(doc) {
			return i, doc, true
		}
	}
	return 0, 0, false
}

// grammarsOf returns the grammars whose definitions the copies of a blob hold, of those that are to stay.
func (v *version) grammarsOf(id blob.ID) (grammars segment.Grammars) {
	for i := range v.contents {
		if doc, ok := v.contents[i].Find(id); ok && !v.contents[i].isDropping(doc) {
			grammars |= v.contents[i].Info(doc).Grammars
		}
	}
	return grammars
}

// with returns c with more promotions.
func (c content) with(gained tiering.Promotions) content {
	c.promoted = c.promoted.With(gained)
	return c
}

// promote returns c with the promotions that a run calls for.
func (c content) promote(r *locations.Run) content {
	c.demoted = c.demotionsAfter(r)
	return c.with(c.promotionsFor(locations.Stack{r}, sched.NewPacer(context.Background())))
}

// promotionsFor returns those that some runs call for. For each, it walks whichever is quicker.
func (c content) promotionsFor(runs locations.Stack, pacer *sched.Pacer) tiering.Promotions {
	const perBlob, lookupsPerProbe = 100 * time.Nanosecond, 8
	gained, unpromoted := tiering.Promotions{}, tiering.Content{Segment: c.Segment}
	for _, r := range runs {
		switch {
		case r.Positions() == 0, r.HoldsRefs(): // The promotions of refs are part of their masks.
		case int(c.Len()) < r.Blobs()/lookupsPerProbe:
			for doc := range c.Len() {
				pacer.Did(perBlob)
				span, _ := r.Span(c.Key(doc).ID)
				unpromoted.Promote(gained, doc, span.Tiers())
			}
		default:
			for id, tiers := range r.BlobTiers() {
				pacer.Did(perBlob)
				if doc, ok := c.Find(id); ok {
					unpromoted.Promote(gained, doc, tiers)
				}
			}
		}
	}
	for tier, docs := range gained {
		slices.SortFunc(docs, sched.Paced(pacer, cmp.Compare[uint32]))
		gained[tier] = slices.Compact(docs)
	}
	return gained
}

// latest is an epoch at which every event counts.
const latest = math.MaxUint64

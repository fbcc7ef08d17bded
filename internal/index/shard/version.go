package shard

import (
	"cmp"
	"context"
	"crypto/rand"
	"iter"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/disk"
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

	// Under Shard.write.
	claimed bool  // by a merge
	dead    int64 // bytes of a segment's docs that the last audit found unneeded, or of the runs' expired events
	// deadSince is when it was first found to have any. The manifest keeps it, so restarts don't put off a sweep.
	deadSince time.Time
}

// letGo ends the hold and the reference that a new part comes with.
func (p *part) letGo() {
	p.drop()
	p.data.Release()
}

// place says where a new part goes, and what the policy is to know of it.
type place struct {
	name                              string
	base                              disk.Path // name, with its folder
	made, deadSince                   time.Time
	onDisk, madeWhileBusy, ofHugePush bool
}

func randomName() string {
	const nameLen = 16 // 80 bits
	return strings.ToLower(rand.Text()[:nameLen])
}

func (s *Shard) newPlace(onDisk bool) place {
	at := s.savedPlace(savedPart{Name: randomName(), Made: s.now()})
	at.onDisk, at.madeWhileBusy = onDisk, true
	return at
}

func (s *Shard) savedPlace(saved savedPart) place {
	return place{name: saved.Name, base: s.dir.Join(saved.Name), made: saved.Made, deadSince: saved.DeadSince, onDisk: true}
}

// mergedPlace is where a merge's output goes. What stays in memory is as old as its oldest input that was there.
func (s *Shard) mergedPlace(inputs []*part, large, quiet bool) place {
	at := s.newPlace(large || quiet)
	oldest := at.made
	for _, p := range inputs {
		if !p.onDisk && p.made.Before(oldest) {
			oldest = p.made
		}
	}
	at.onDisk = at.onDisk || at.made.Sub(oldest) >= maxInMemory
	if !at.onDisk {
		at.made = oldest
	}
	at.madeWhileBusy = !quiet
	return at
}

// target is the argument that makes a builder write there.
func (p place) target(ext string) disk.Path {
	if !p.onDisk {
		return disk.InMemory
	}
	return p.base.WithExt(ext)
}

func (p place) part(data partData, files []disk.Stored) *part {
	made := &part{storedFiles: &storedFiles{files: files}, data: data, name: p.name, made: p.made, deadSince: p.deadSince, onDisk: p.onDisk, madeWhileBusy: p.madeWhileBusy}
	made.ofHugePush = p.ofHugePush
	made.written.Store(p.onDisk)
	made.hold()
	return made
}

func (p place) content(seg *segment.Segment) content {
	file := disk.Stored{Path: p.base.WithExt(segmentExt), Checksums: seg.Checksums()}
	return content{Segment: seg, part: p.part(seg, []disk.Stored{file})}
}

func (p place) run(r *locations.Run) run { return run{r, p.part(r, r.Files(p.base))} }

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
	refs      atomic.Int32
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
	for _, c := range contents {
		v.stats.Blobs += uint64(c.Len())
		v.stats.ContentBytes += uint64(c.RawBytes())
		if !c.onDisk {
			v.unwritten += c.Size()
		}
		if c.Outdated() {
			v.outdated = true
			v.stats.Unsearchable = v.stats.Unsearchable || !c.Searchable()
			v.stats.OutdatedBytes += uint64(c.RawBytes())
		}
	}
	for _, r := range runs {
		v.stats.TableBytes += r.Price()
	}
	v.stats.Segments, v.stats.Runs = len(contents), len(runs)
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

// install makes a new current version, and runs also, if set, at the same instant.
// Large new parts should come with masks that were prepared for them. The caller holds write.
func (s *Shard) install(contents []content, runs []run, also func(), prepared ...*visibility.Masks) {
	s.installWith(s.nextMasks(contents, runs, prepared...), contents, runs, also)
}

// nextMasks is the part of install that may read from disk, and so must be inside a Guard. It changes nothing.
func (s *Shard) nextMasks(contents []content, runs []run, prepared ...*visibility.Masks) *visibility.Masks {
	if s.current.masks != nil {
		prepared = append(prepared, s.current.masks)
	}
	if len(prepared) == 0 {
		return nil
	}
	return visibility.NewMasks(searchable(contents), stackOf(runs), s.progress.Horizon, sched.NewPacer(context.Background()), prepared...)
}

// installWith is the rest of install.
func (s *Shard) installWith(masks *visibility.Masks, contents []content, runs []run, also func()) {
	old, next := s.current, newVersion(contents, runs)
	next.masks = masks
	if masks != nil {
		next.placed, next.placedMasks = masks.Placed(next.searchable)
	}
	for p := range next.parts() {
		p.hold()
	}
	s.mu.Lock()
	s.current = next
	if also != nil {
		also()
	}
	s.mu.Unlock()
	for p := range old.parts() {
		p.drop()
	}
	old.Release()
}

// masksFor returns those that the shard would have with other parts. It spares install that work, so the caller mustn't hold write.
func (s *Shard) masksFor(ctx context.Context, change func(*version) ([]content, []run)) (*visibility.Masks, error) {
	snap, err := s.snapshot()
	if err != nil {
		return nil, err
	}
	defer snap.Release()
	contents, runs := change(snap.version)
	return visibility.NewMasks(searchable(contents), stackOf(runs), snap.Horizon, sched.NewPacer(ctx), snap.masks), ctx.Err()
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

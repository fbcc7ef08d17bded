package shard

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/shard/locations"
)

const (
	// testsPerLookup is the cost of finding one reader list's positions, in tests of a location.
	testsPerLookup = 8
	// maxScopeLists bounds the lookups that a search makes in each run to learn what its caller can read.
	maxScopeLists = 256
)

// canRead reports whether the caller may read a live location at the access epoch.
func (r *request) canRead(at locations.Ref) bool {
	if r.view.AccessEpoch == r.view.ContentEpoch {
		return r.run.Reader.CanRead(at.Word())
	}
	return r.run.Reader.CanRead(r.reading.table.Word(at.Repo(), r.view.AccessEpoch))
}

// readable returns a run's positions in [first, end) that are public or have one of lists,
// which may be nil. If changed, it adds those that may have become readable since the content epoch.
func (r *request) readable(in *locations.Run, first, end uint32, lists *roaring.Bitmap, changed bool) segment.Iterator {
	kids := []segment.Iterator{new(locations.List)}
	add := func(kind locations.Kind, id uint32) bool {
		if list := in.With(kind, id).Within(first, end); len(list) > 0 {
			kids = append(kids, new(list))
		}
		r.spend(testsPerLookup * costOfTest)
		return true // A scan trusts its streams even after its budget has run out.
	}
	add(locations.ByReaders, 0)
	if lists != nil {
		lists.Iterate(func(list uint32) bool { return add(locations.ByReaders, list) })
	}
	if changed && r.view.AccessEpoch != r.view.ContentEpoch {
		for _, repo := range r.changedRepos() {
			add(locations.ByRepo, repo)
		}
	}
	return segment.Or(kids...)
}

// changedRepos lists the readable repositories whose events at the content epoch may name other readers.
func (r *request) changedRepos() []uint32 {
	if table := r.reading.table; r.changed == nil {
		r.changed = slices.DeleteFunc(table.ChangedAfter(r.view.ContentEpoch), func(repo uint32) bool {
			return !r.run.Reader.CanRead(table.Word(repo, r.view.AccessEpoch))
		})
	}
	return r.changed
}

// readableSources returns sources for all that the caller can read or rank by in the shard
// being read, if that is cheaper than a cover of this cost. It is, where most is private.
func (r *request) readableSources(cost int) (sources []*placeSource, ok bool) {
	if r.run.Reader.Admin || r.run.Ranker.Admin {
		return nil, false
	}
	for _, in := range r.reading.stack {
		if cost -= placeWeight * len(in.With(locations.ByReaders, 0)); cost <= 0 {
			return nil, false
		}
	}
	lists := roaring.New()
	for _, own := range []*roaring.Bitmap{r.run.Reader.Lists, r.run.Ranker.Lists} {
		if own != nil && own.GetCardinality() > maxScopeLists {
			return nil, false
		} else if own != nil {
			lists.Or(own)
		}
	}
	for _, in := range r.reading.stack {
		src := &placeSource{request: r, Run: in, lists: lists}
		cost -= placeWeight * (src.iterator().Estimate() - len(in.With(locations.ByReaders, 0)))
		sources = append(sources, src)
	}
	return sources, cost > 0
}

package scan

import (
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

// couldRead reports whether the caller could read a live location at the content epoch.
func (r *request) couldRead(at locations.Ref) bool {
	return r.run.Ranker.CanRead(at.Word()) && !r.view.Withholds(at.Repo())
}

// canRead reports whether the caller could read a live location at the content epoch, and still can.
func (r *request) canRead(at locations.Ref) bool {
	if !r.couldRead(at) {
		return false
	}
	return r.view.AccessEpoch == r.view.ContentEpoch || r.run.Reader.CanRead(r.reading.Table.Word(at.Repo(), r.view.AccessEpoch))
}

// readable returns a run's positions in [first, end) that are public or have one of lists, which may be nil.
func (r *request) readable(in *locations.Run, first, end uint32, lists *roaring.Bitmap) segment.Iterator {
	kids := []segment.Iterator{new(locations.List)}
	add := func(id uint32) bool {
		if list := in.With(locations.ByReaders, id).Within(first, end); len(list) > 0 {
			kids = append(kids, new(list))
		}
		r.spend(testsPerLookup * costOfTest)
		return true // A scan trusts its streams even after its budget has run out.
	}
	add(0)
	if lists != nil {
		lists.Iterate(add)
	}
	return segment.Or(kids...)
}

// readableSources returns sources for all that the caller could read in the shard
// being read, if that is cheaper than a cover of this cost. It is, where most is private.
func (r *request) readableSources(cost int) (sources []*placeSource, ok bool) {
	if r.run.Ranker.Admin {
		return nil, false
	}
	for _, in := range r.reading.Stack {
		if cost -= placeWeight * len(in.With(locations.ByReaders, 0)); cost <= 0 {
			return nil, false
		}
	}
	lists := r.run.Ranker.Lists
	if lists != nil && lists.GetCardinality() > maxScopeLists {
		return nil, false
	}
	for _, in := range r.reading.Stack {
		src := &placeSource{request: r, Run: in, lists: lists}
		cost -= placeWeight * (src.iterator().Estimate() - len(in.With(locations.ByReaders, 0)))
		sources = append(sources, src)
	}
	return sources, cost > 0
}

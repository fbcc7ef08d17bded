package scan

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
	// One who has more can read enough that a page soon fills from the private shelves.
	maxScopeLists = 4096
	// readerWeight is the cost of a candidate from a reader list, in candidates that turn out unreadable.
	readerWeight = 4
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

// mayReadPrivate reports whether the caller could read any private repository at the content epoch.
func (r *request) mayReadPrivate() bool {
	who := r.run.Ranker
	return who.Admin || who.Lists != nil && !who.Lists.IsEmpty()
}

// listed returns a run's positions in [first, end) that have one of some reader lists, which may be nil.
func (r *request) listed(in *locations.Run, first, end uint32, lists *roaring.Bitmap) segment.Iterator {
	var all locations.List
	if lists != nil {
		lists.Iterate(func(id uint32) bool {
			all = append(all, in.With(locations.ByReaders, id).Within(first, end)...)
			r.spend(testsPerLookup * costOfTest)
			return true // A scan trusts its streams even after its budget has run out.
		})
	}
	slices.Sort(all)
	return &all
}

// readerSources is all the private locations that the caller could read in the shard being read.
type readerSources struct {
	sources []source // nil until they are looked up
	count   int
}

// cheaperThan reports whether going through them is cheaper than a pass of this cost over private shelves.
func (own *readerSources) cheaperThan(r *request, cost int) bool {
	lists, runs := r.run.Ranker.Lists, r.reading.Stack
	if r.run.Ranker.Admin || lists.GetCardinality() > maxScopeLists {
		return false
	}
	lookups := int(lists.GetCardinality()) * len(runs)
	if own.sources == nil && lookups <= cost {
		r.spend(lookups * testsPerLookup * costOfTest)
		for _, in := range runs {
			lists.Iterate(func(id uint32) bool {
				own.count += len(in.With(locations.ByReaders, id))
				return true
			})
			positions := func() segment.Iterator { return r.listed(in, 0, in.Positions(), lists) }
			own.sources = append(own.sources, &placeSource{request: r, Run: in, positions: positions})
		}
	}
	return own.sources != nil && readerWeight*own.count < cost
}

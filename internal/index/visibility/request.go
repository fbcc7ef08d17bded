// Package visibility says which locations and docs of a shard a caller may learn of.
//
// How long a search takes must tell no more than its answer does. So a request reads every index through a visibility mask,
// which takes out what its caller can't read before anything is counted, intersected or planned. No code above this package meets that.
//
// The package owns three things.
//
//   - Masks are what all callers' masks are made from. A shard derives them as it changes, and they are immutable.
//   - A View is one request's masks of one shard. Making it takes a few nanoseconds for each private file that the caller
//     reads, and at most a few bits for each file of the shard. Nothing of it outlasts the Request.
//   - An Outline stands in for the masks of a tiny shard, so that a search can rule the shard out without making a View's.
//
// A mask has every location that is live at the content epoch and that the caller could read then. It may also have public
// locations that came later, so a location is shown only after View.CanRead has passed it.
package visibility

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/arena"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/segment/postings"
	"github.com/spur-search/spur/internal/wire"
)

// Caller is who asks, at each of the epochs that a request is evaluated at.
type Caller struct {
	// Reader is the caller at the access epoch, and Ranker at the content epoch.
	Reader, Ranker access.Reader
	// FirstPageReader is the caller at the view's FirstPageEpoch, if it has one.
	FirstPageReader access.Reader
	// Damaged and DamagedSince are the view's, decoded, or nil.
	Damaged, DamagedSince *roaring.Bitmap
}

// Request is what the Views of one request share: the caller, the meter and memory. It belongs to
// one goroutine, and is used again for one request after another.
type Request struct {
	caller  Caller
	view    *wire.View
	meter   *meter.Meter
	scratch *segment.Scratch
	// ownLists has the reader lists of the Ranker, once hasOwnLists is set.
	ownLists    locations.List
	hasOwnLists bool
	// borrowed has those of them that count only for some repositories.
	borrowed []uint32

	shared []uint32
	// What these give out lasts until Reset.
	numbers          arena.Arena[uint32]
	seenLists        arena.Arena[seenList]
	seenListTables   arena.Arena[[]seenList]
	listArena        arena.Arena[locations.List]
	postingsArena    arena.Arena[locations.Postings]
	seenListArena    arena.Arena[locations.SeenList]
	runMaskArena     arena.Arena[locations.Mask]
	contentMaskArena arena.Arena[segment.Mask]
	runMaskLists     arena.Arena[*locations.Mask]
	contentMaskLists arena.Arena[*segment.Mask]
	outlineWords     arena.Arena[uint64]
}

// Start begins a request. Its masks take the scratch's memory, and their work is spent on the meter.
func (r *Request) Start(view *wire.View, caller Caller, m *meter.Meter, scratch *segment.Scratch) {
	r.view, r.caller, r.meter, r.scratch = view, caller, m, scratch
	r.borrowLists()
}

// Reset ends the request. Its Views must not be used afterwards.
func (r *Request) Reset() {
	r.view, r.caller, r.meter, r.scratch, r.hasOwnLists = nil, Caller{}, nil, nil, false
	r.seenLists.Reset()
	r.seenListTables.Reset()
	r.numbers.Reset()
	r.listArena.Reset()
	r.seenListArena.Reset()
	r.postingsArena.Reset()
	r.runMaskArena.Reset()
	r.contentMaskArena.Reset()
	r.runMaskLists.Reset()
	r.contentMaskLists.Reset()
	r.outlineWords.Reset()
}

// ownListsAmong returns the caller's reader lists that are among a run's, given its Lists and its ListSet.
func (r *Request) ownListsAmong(filed locations.List, filedSet *roaring.Bitmap) locations.List {
	// Looking for a list takes about as long as passing so many in a merge.
	const passedPerSearch = 32
	own := r.caller.Ranker.Lists
	if own == nil || len(filed) == 0 {
		return nil
	}
	r.shared = r.shared[:0]
	switch count := int(own.GetCardinality()); {
	case min(count, len(filed)) >= locations.ManyLists:
		return roaring.And(own, filedSet).ToArray()
	case len(filed)*passedPerSearch < count && !r.hasOwnLists:
		r.shared = slices.DeleteFunc(append(r.shared, filed...), func(list uint32) bool { return !own.Contains(list) })
	case count*passedPerSearch < len(filed):
		for i := range r.listOwn(count).IndexesIn(filed) {
			r.shared = append(r.shared, filed[i])
		}
	default:
		r.shared = postings.AppendShared(r.shared, r.listOwn(count), filed)
	}
	return r.numbers.Clone(r.shared)
}

// listOwn takes the number of the caller's reader lists, and returns them.
func (r *Request) listOwn(count int) locations.List {
	if !r.hasOwnLists {
		r.ownLists, r.hasOwnLists = slices.Grow(r.ownLists[:0], count)[:count], true
		r.caller.Ranker.Lists.ToExistingArray((*[]uint32)(&r.ownLists))
	}
	return r.ownLists
}

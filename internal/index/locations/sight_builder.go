package locations

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/index/segment"
)

// Rough times of building a sight. A step takes about perStep.
const (
	perListed = 40 * time.Nanosecond
	perLookup = 200 * time.Nanosecond
	perSieved = 500 * time.Nanosecond
	perStep   = 100 * time.Microsecond
)

// SightBuilder makes the Sight of some reader lists in short steps. It keeps neither the run nor the
// lists, so it may wait in a cache, and one request may go on where another stopped.
type SightBuilder struct {
	// own has the positions of the lists before list, and the first listed of that one's.
	own    *roaring.Bitmap
	list   uint32
	listed int
	// sight is nil until own is whole.
	sight *Sight
}

// NewSightBuilder is for a run whose PublicSight isn't nil.
func NewSightBuilder() *SightBuilder { return &SightBuilder{own: roaring.New(), list: 1} }

// Step must be given the same run and lists each time. It returns the work that it did on the caller's own
// positions, and whether the sight is now whole.
func (b *SightBuilder) Step(r *Run, lists *roaring.Bitmap) (work time.Duration, done bool) {
	if b.sight == nil {
		work, done = b.listMore(r, lists)
		if !done {
			return work, false
		}
		b.startSight(r)
	}
	own := &b.sight.own
	if own.sieve == nil {
		return work, true
	}
	work += time.Duration(own.index(r, int(perStep/perSieved))) * perSieved
	return work, own.sieve.Len() == len(own.firsts)
}

// listMore goes by turns through the caller's lists and the run's, since either may be far fewer.
func (b *SightBuilder) listMore(r *Run, lists *roaring.Bitmap) (work time.Duration, done bool) {
	callers := lists.Iterator()
	for lookups := time.Duration(0); work+lookups < perStep; lookups += perLookup {
		callers.AdvanceIfNeeded(b.list)
		if !callers.HasNext() {
			return work, true
		}
		list, ok := r.firstListFrom(callers.PeekNext())
		if !ok {
			return work, true
		}
		b.list = list
		if list != callers.PeekNext() {
			continue
		}
		rest := r.With(ByReaders, list)[b.listed:]
		some := rest[:min(len(rest), int(perStep/perListed))]
		b.own.AddMany(some)
		b.listed += len(some)
		work += perLookup + time.Duration(len(some))*perListed
		if len(some) == len(rest) {
			b.list, b.listed = list+1, 0
		}
	}
	return work, false
}

// firstListFrom returns the first reader list, from one on, that some position has.
func (r *Run) firstListFrom(list uint32) (first uint32, ok bool) {
	key := r.keys[r.seekKeyRow(ByReaders, list)]
	return key.id, key.kind == uint32(ByReaders)
}

func (b *SightBuilder) startSight(r *Run) {
	if b.own.IsEmpty() {
		b.sight, b.own = r.PublicSight(), nil
		return
	}
	sight := *r.PublicSight()
	sight.Positions.AddLoose(b.own.ToArray()...)
	own := sight.Positions.Loose()
	if r.pathIndex != nil && sight.Positions.Estimate() < int(r.Positions()) {
		sight.own = sievedPaths{sieve: segment.NewSieve(len(own)), firsts: own}
	}
	b.sight, b.own = &sight, nil
}

// Sight returns what was built, once Step has said that it is whole.
func (b *SightBuilder) Sight(r *Run) *Sight {
	if b.sight.Positions.Estimate() == int(r.Positions()) {
		return nil
	}
	return b.sight
}

// Bytes is about the memory that it takes. What it shares with the run's PublicSight doesn't count.
func (b *SightBuilder) Bytes() int {
	if b.sight == nil {
		return int(b.own.GetSizeInBytes())
	}
	return 4*len(b.sight.Positions.Loose()) + segment.SieveBytes(len(b.sight.own.firsts))
}

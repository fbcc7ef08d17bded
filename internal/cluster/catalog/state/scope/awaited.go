package scope

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/catalog/state/awaited"
	"github.com/spur-search/spur/internal/index/access"
)

// mostTrailingCompared is how many of the histories that have long trailed a report of lag chooses the furthest from. It counts them all.
const mostTrailingCompared = 1000

// indexedHistories is what a scope takes from the awaited.Index: the histories in scope that haven't changed since the snapshot.
type indexedHistories struct {
	// withheld has all that no search may show. Shards are told only of withPatches, since they have nothing of the others.
	withheld, withPatches roaring.Bitmap
	// The rest is of those that the caller may know of. listed is for histories.withheld.
	listed        roaring.Bitmap
	ofFolders     int32
	trailing      map[uint32]awaited.Since
	otherTrailing uint32
}

// takeIndexedHistories fills in histories.indexed and histories.alone.
func (s *scope) takeIndexedHistories() error {
	waiting := roaring.New()
	for repo := range s.catalog.waiting(s.content) {
		waiting.Add(repo.id)
	}
	var changed *roaring.Bitmap
	var isKept bool
	var lists int
	s.catalog.Awaited.Read(func(index awaited.Reader) {
		changed, isKept = index.ChangedAfter(s.content)
		// The table is read after the index has been stopped, since it is never behind that.
		exceptions := s.singledOut()
		exceptions.AddMany(s.catalog.Table.ChangedAfter(s.content))
		selectBy := func(reader access.Reader, includes func(uint32) bool) *awaited.Sets {
			selected, visited := index.Select(s.selectionOf(reader), exceptions, includes)
			selected.AndNot(changed)
			lists += visited
			return index.Divide(selected)
		}
		known := selectBy(s.readerThenAndNow(), s.concerns)
		ranking := known
		if s.content != s.access {
			ranking = selectBy(s.then, func(id uint32) bool { return s.mayMeet(id) && s.isInScope(id) })
		}
		s.histories.indexed = newIndexedHistories(known, ranking)
		s.histories.indexed.takeTrailing(index, &known.Trailing, roaring.Or(waiting, roaring.AndNot(index.Recent(s.catalog.Meta), &known.Withheld)))
	})
	if !isKept {
		return errSnapshotExpired()
	}
	s.histories.alone = roaring.New()
	for id := range roaring.Values(changed) {
		if s.mayMeet(id) && s.isInScope(id) {
			s.histories.alone.Add(id)
		}
	}
	indexed := &s.histories.indexed
	rowsToRead := 2 * s.histories.alone.GetCardinality()
	if s.isOfWatch {
		rowsToRead += indexed.withPatches.GetCardinality()
	}
	s.groupsWork += cost.CatalogStep * time.Duration(lists+len(indexed.trailing)+int(indexed.withPatches.GetCardinality()))
	return s.chargeHistories(rowsToRead, cost.CatalogRow)
}

// mayMeet reports whether a repository may rank the search's results, or be named in its answer.
func (vp *viewpoint) mayMeet(repo uint32) bool { return vp.couldRead(repo) || vp.mayKnow(repo) }

func newIndexedHistories(known, ranking *awaited.Sets) indexedHistories {
	indexed := indexedHistories{withheld: ranking.Withheld, withPatches: ranking.WithPatches, ofFolders: int32(known.OfFolders.GetCardinality())}
	indexed.listed = *roaring.Or(firstOf(&known.OfCommits, api.MaxWithheld), roaring.And(&known.OfCommits, &known.WithPatches))
	return indexed
}

// takeTrailing keeps the times of the first that trail, and of those that may not count as behind, or may be counted already.
func (h *indexedHistories) takeTrailing(index awaited.Reader, all, doubtful *roaring.Bitmap) {
	timed := roaring.Or(firstOf(all, mostTrailingCompared), roaring.And(all, doubtful))
	h.trailing = make(map[uint32]awaited.Since, timed.GetCardinality())
	for id := range roaring.Values(timed) {
		h.trailing[id] = index.TrailsSince(id)
	}
	h.otherTrailing = uint32(all.GetCardinality() - timed.GetCardinality())
}

func firstOf(set *roaring.Bitmap, count int) *roaring.Bitmap {
	first := make([]uint32, min(uint64(count), set.GetCardinality()))
	set.ManyIterator().NextMany(first)
	return roaring.BitmapOf(first...)
}

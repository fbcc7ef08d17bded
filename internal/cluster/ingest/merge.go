package ingest

import (
	"cmp"
	"hash/maphash"

	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/base/patch"
)

var patchSeed = maphash.MakeSeed()

// merge is what a push has sent so far of one mainline commit and its side commits. It tells which of that commit's patches repeat theirs.
type merge struct {
	// given has a hash of each patch's commit and path, and sideBlobs one of each side patch's path and blob.
	given, sideBlobs map[uint64]bool
	// sidesArrived has, by a hash of each path, the last arrival of its side patches, or 0 if any is new.
	sidesArrived map[uint64]uint64
	// earliestSide is the least of the side patches' dates, or Unknown if there is none.
	earliestSide date.Date
	// hasOldSide says that a side commit was passed over, since an earlier merge has it. A line that comes from there is added again.
	hasOldSide bool
}

func newMerge() merge {
	return merge{given: map[uint64]bool{}, sideBlobs: map[uint64]bool{}, sidesArrived: map[uint64]uint64{}}
}

func hashWithPath[T comparable](path []byte, value T) uint64 {
	return 3*maphash.Bytes(patchSeed, path) + maphash.Comparable(patchSeed, value)
}

// note takes a patch as its line gives it, and reports whether it is its commit's first to that path.
func (m *merge) note(commit patch.Commit, f *file) bool {
	place := hashWithPath(f.Path, commit)
	if m.given[place] {
		return false
	}
	m.given[place] = true
	if commit.Side {
		m.sideBlobs[hashWithPath(f.Path, f.Blob)] = true
	}
	return true
}

func (m *merge) noteSideDate(dated date.Date) {
	dated = max(1, dated)
	m.earliestSide = min(cmp.Or(m.earliestSide, dated), dated)
}

// markRepeats takes a patch of the mainline commit, as its line gives it.
func (m *merge) markRepeats(record *patch.Record, f *file) {
	if !f.Oversized && (f.isMerged && !m.hasOldSide || m.sideBlobs[hashWithPath(f.Path, f.Blob)]) {
		record.Repeats, record.Own = m.earliestSide, f.own
	}
}

// followArrival takes each patch's arrival, or 0 for a new one. A pull's merge only repeats old patches. It gets
// their arrival, and so is no news even to a query that finds none of them.
func (m *merge) followArrival(record *patch.Record, path []byte, arrived uint64) {
	hash := maphash.Bytes(patchSeed, path)
	ofSides, hasSides := m.sidesArrived[hash]
	switch {
	case !record.Commit.Side:
		if arrived == 0 && record.OnlyRepeats() {
			record.Arrived = ofSides
		}
	case arrived == 0, hasSides && ofSides == 0:
		m.sidesArrived[hash] = 0
	default:
		m.sidesArrived[hash] = max(ofSides, arrived)
	}
}

package locations

import (
	"slices"

	"github.com/spur-search/spur/internal/index/segment"
)

// Selection is the visible positions that some refs or repositories have in one run.
// A pointer to one is a segment.Iterator that keeps no place.
type Selection struct {
	positions segment.Subset
	// Distinct has the first position of each blob in each tier. A repository's refs share most of their files, so these are far fewer.
	Distinct List
}

const (
	// costOfMatching is that of looking for a position's id among the selected, in nanoseconds.
	costOfMatching = 50
	// CostOfID is that of looking for an id among a large run's.
	CostOfID = 1000
)

// Lookups say where the positions of some ids lie among a run's postings. They hold for every mask, and don't keep the run in memory.
type Lookups []struct{ first, end uint32 }

// LookUp looks some ids up. It tells sc.Spend of its work. If that says to stop, the result isn't whole.
func (r *Run) LookUp(ids List, sc *segment.Scratch) (spans Lookups) {
	for _, id := range idsFor(r, ids) {
		if !sc.Spend(CostOfID) {
			break
		}
		if own := r.Lists.With(ByRepo, id); own.Len() > 0 {
			spans = append(spans, struct{ first, end uint32 }{own.start(), own.end})
		}
	}
	return spans
}

// Select finds the positions of some ids. It takes sc's memory, and tells sc.Spend of its work. If that says to stop, the result isn't whole.
//
// It goes through the ids, or through the visible positions if those are fewer. Walking the ids and the run's own side by side
// would often be shorter, but its steps would count the hidden repositories that lie among the selected ones.
func (r *Run) Select(v *Mask, ids List, sc *segment.Scratch) *Selection {
	return r.SelectBy(v, ids, sc, func() Lookups { return r.LookUp(ids, sc) })
}

// SelectBy is Select for a caller that may have kept the result of LookUp.
func (r *Run) SelectBy(v *Mask, ids List, sc *segment.Scratch, spans func() Lookups) *Selection {
	const costOfBlob = 30
	empty := segment.NewSubset(r.Positions())
	all := &Selection{positions: empty.Fork(sc)}
	ids = idsFor(r, ids)
	if seen := r.Seen(v); seen.Estimate() < len(ids) {
		all.addByPosition(r, seen, ids, sc)
	} else {
		all.addLookedUp(r, v, spans(), sc)
	}
	for position := all.Seek(0); position != segment.End && sc.Spend(costOfBlob); position = all.Seek(r.SkipBlob(position)) {
		all.Distinct = append(all.Distinct, position)
	}
	return all
}

func (s *Selection) addByPosition(r *Run, seen segment.Iterator, ids List, sc *segment.Scratch) {
	for position := seen.Seek(0); position != segment.End && sc.Spend(costOfMatching); position = seen.Seek(position + 1) {
		if _, isSelected := slices.BinarySearch(ids, r.At(position).Repo()); isSelected {
			s.positions.Add(position)
		}
	}
}

func (s *Selection) addLookedUp(r *Run, v *Mask, spans Lookups, sc *segment.Scratch) {
	const costOfPosition, positionsAtOnce = 3, 512
	var space [positionsAtOnce]uint32
	for _, span := range spans {
		if !sc.Spend(costOfMatching) {
			return
		}
		for some := range postingsIn(&r.postings, span.first, span.end).Chunks(positionsAtOnce) {
			seen := space[:0]
			for _, position := range some {
				if v.Has(position) {
					seen = append(seen, position)
				}
			}
			s.positions.AddAll(seen)
			sc.Spend(len(seen) * costOfPosition)
		}
	}
}

// Seek implements segment.Iterator.
func (s *Selection) Seek(position uint32) uint32 { return s.positions.Seek(position) }

// Estimate implements segment.Iterator. It counts a blob once in each tier, as a scan meets it.
func (s *Selection) Estimate() int { return len(s.Distinct) }

package locations

import (
	"slices"

	"github.com/spur-search/spur/internal/index/segment"
)

// Selection is the positions in sight that some refs or repositories have in one run.
// A pointer to one is a segment.Iterator that keeps no place.
type Selection struct {
	positions segment.Subset
	// Distinct has the first position of each blob in each tier. A repository's refs share most of their files, so these are far fewer.
	Distinct List
}

// Select finds the positions of some ids. It takes sc's memory, and tells sc.Spend of its work. If that says to stop, the result isn't whole.
func (r *Run) Select(v *Sight, ids List, sc *segment.Scratch) *Selection {
	const costOfID, costOfPosition, costOfBlob, positionsAtOnce = 50, 3, 30, 512
	empty := segment.NewSubset(r.Positions())
	all := &Selection{positions: empty.Fork(sc)}
	var space [positionsAtOnce]uint32
	for id := ids.Seek(0); id != segment.End && sc.Spend(costOfID); {
		rows := r.keys[r.seekKeyRow(ByRepo, id):]
		if Kind(rows[0].kind) != ByRepo {
			break
		}
		if rows[0].id != id {
			id = ids.Seek(rows[0].id)
			continue
		}
		for some := range slices.Chunk(r.postings[rows[0].start:rows[1].start], positionsAtOnce) {
			seen := space[:0]
			for _, position := range some {
				if v.Has(position) {
					seen = append(seen, position)
				}
			}
			all.positions.AddAll(seen)
			sc.Spend(len(seen) * costOfPosition)
		}
		id = ids.Seek(id + 1)
	}
	for position := all.Seek(0); position != segment.End && sc.Spend(costOfBlob); position = all.Seek(r.SkipBlob(position)) {
		all.Distinct = append(all.Distinct, position)
	}
	return all
}

// Seek implements segment.Iterator.
func (s *Selection) Seek(position uint32) uint32 { return s.positions.Seek(position) }

// Estimate implements segment.Iterator. It counts a blob once in each tier, as a scan meets it.
func (s *Selection) Estimate() int { return len(s.Distinct) }

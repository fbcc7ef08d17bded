package locations

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/index/segment"
)

// A whole company may read the same million files, while no two of its people have the same reader lists. So a list
// with many positions has a sight of its own, which all its readers share, and a caller's sight is joined from parts.

// largeList is the number of positions from which a list's part is shared. It takes a few milliseconds to build.
const largeList = 2048

// LargeLists returns the reader lists whose parts are shared.
func (r *Run) LargeLists() *roaring.Bitmap {
	r.largeListsMade.Do(func() {
		r.largeLists = roaring.New()
		for list, ok := r.firstListFrom(1); ok; list, ok = r.firstListFrom(list + 1) {
			if len(r.With(ByReaders, list)) >= largeList {
				r.largeLists.Add(list)
			}
		}
	})
	return r.largeLists
}

// JoinPositions returns the positions that are in any of some sights.
func (r *Run) JoinPositions(parts []*Sight) segment.Subset {
	own := roaring.New()
	for _, part := range parts {
		own.AddMany(part.Positions.Loose())
	}
	positions := r.PublicSight().Positions
	positions.AddLoose(own.ToArray()...)
	return positions
}

// Join returns the sight of some parts together, given their JoinPositions.
func (r *Run) Join(parts []*Sight, positions segment.Subset) *Sight {
	if positions.Estimate() == int(r.Positions()) {
		return nil
	}
	joined := *r.PublicSight()
	joined.Positions, joined.parts = positions, parts
	return &joined
}

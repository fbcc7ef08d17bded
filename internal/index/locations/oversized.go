package locations

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/index/access"
)

const (
	// leastBunch locations take about as long to count as one takes to test.
	leastBunch = 32
	// LargestBunch paths are matched in under a millisecond, so a request that must stop loses little of that work.
	LargestBunch = 4096
)

// UnbunchedOversized names the list of the oversized files that are in none of OversizedBunches. It isn't stored.
var UnbunchedOversized = ListName{kind: IsOversized, id: 1}

// Bunch is some of a run's oversized files, live or not, which differ in nothing that a query or a right can test but their paths.
type Bunch struct {
	List List
	// Set has the same positions.
	Set *roaring.Bitmap
}

// oversizedFiles divides a run's list of those. Every search of content must count them, and one push may bring millions.
type oversizedFiles struct {
	bunches []Bunch
	rest    List
}

// OversizedBunches returns what the caller must not change. The first call reads all oversized positions.
func (x *Lists) OversizedBunches() []Bunch { return x.divideOversized().bunches }

func (x *Lists) divideOversized() oversizedFiles {
	if known := x.run.origin.Lists.oversized.Load(); known != nil {
		return *known
	}
	type properties struct {
		repo, owner uint32
		word        access.Word
		flags       Flags
		language    string
	}
	alike := map[properties]List{}
	for position := range x.With(IsOversized, 0).All() {
		at := x.run.At(position)
		key := properties{at.Repo(), at.Owner(), at.Word(), at.Flags(), at.Language()}
		alike[key] = append(alike[key], position)
	}
	var files oversizedFiles
	for _, all := range alike {
		for list := range slices.Chunk(all, LargestBunch) {
			if len(list) >= leastBunch {
				files.bunches = append(files.bunches, Bunch{list, roaring.BitmapOf(list...)})
			} else {
				files.rest = append(files.rest, list...)
			}
		}
	}
	slices.Sort(files.rest)
	x.run.origin.Lists.oversized.Store(&files)
	return files
}

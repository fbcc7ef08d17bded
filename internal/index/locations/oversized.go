package locations

import (
	"slices"

	"github.com/spur-search/spur/internal/index/access"
)

// leastBunch locations take about as long to count as one takes to test.
const leastBunch = 32

// UnbunchedOversized names the list of the oversized files that are in none of OversizedBunches. It isn't stored.
var UnbunchedOversized = ListName{kind: IsOversized, id: 1}

// oversizedFiles divides a run's list of those. Every search of content must count them, and one push may bring millions.
type oversizedFiles struct {
	bunches []List
	rest    List
}

// OversizedBunches returns long lists of oversized files, live or not. Those of one list have the same repository, word and owner,
// so one of them tells who can read them all. The first call reads all of their positions.
func (r *Run) OversizedBunches() []List { return r.divideOversized().bunches }

func (r *Run) divideOversized() oversizedFiles {
	if known := r.oversized.Load(); known != nil {
		return *known
	}
	type filing struct {
		repo, owner uint32
		word        access.Word
	}
	alike := map[filing]List{}
	for _, position := range r.With(IsOversized, 0) {
		at := r.At(position)
		key := filing{at.Repo(), at.Owner(), at.Word()}
		alike[key] = append(alike[key], position)
	}
	var files oversizedFiles
	for _, list := range alike {
		if len(list) >= leastBunch {
			files.bunches = append(files.bunches, list)
		} else {
			files.rest = append(files.rest, list...)
		}
	}
	slices.Sort(files.rest)
	r.oversized.Store(&files)
	return files
}

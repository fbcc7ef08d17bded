package ingest

import (
	"slices"
	"time"
)

const (
	// With mostExtraWrites, the groups being stored have most of the small pushes' memory.
	mostExtraWrites = 8
	// comparedWrites are some seconds of an import.
	comparedWrites = 64
)

// writeWindow says how many full groups may be being stored. They can grow no further, so groupWrites would bound an import's rate.
//
// More writes at once help if the store is only far away, and harm if it is busy: its own calls then time out. So the window
// grows by one with each write that takes about as long as the quickest did before it grew. Any other halves what it has gained.
type writeWindow struct {
	extra int
	// times are those of the last writes that ended with no extra.
	times []time.Duration
}

func (w *writeWindow) size() int { return groupWrites + w.extra }

// note takes the outcome of a full group's write.
func (w *writeWindow) note(took time.Duration, err error) {
	if err != nil {
		w.extra = 0
		return
	}
	if w.extra == 0 {
		w.times = append(w.times[max(0, len(w.times)+1-comparedWrites):], took)
	}
	if took <= slices.Min(w.times)*3/2 {
		w.extra = min(w.extra+1, mostExtraWrites)
	} else {
		w.extra /= 2
	}
}

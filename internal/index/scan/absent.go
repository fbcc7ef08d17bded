package scan

import (
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/search/rank"
)

// absence is whether a shard has no file at all in a class. A file with several paths takes a walk through its locations
// for each class, and most classes are empty. So after a few such walks, the class's lists are asked once for all files.
type absence struct {
	walks    uint8
	isProven bool
}

// walksPerProof take about as long as asking a shard's lists does.
const walksPerProof = 6

// lacks reports whether the caller surely sees no file of a class of definitions or paths in the shard. Each call stands for a walk.
func (s *shardView) lacks(class rank.Class) bool {
	a := &s.absences[class]
	if a.walks < walksPerProof {
		a.walks++
		a.isProven = a.walks == walksPerProof && !s.mayHave(class) && s.meter.Err() == nil
	}
	return a.isProven
}

func (s *shardView) mayHave(class rank.Class) bool {
	if class.Basis() == rank.ByPath {
		return slices.ContainsFunc(s.parts.Stack, func(in *locations.Run) bool { return s.named(class, in).Estimate() > 0 })
	}
	for i := range s.parts.Contents {
		if s.request.inClass(class, s.probeCursors(i), false).Estimate() > 0 {
			return true
		}
	}
	return false
}

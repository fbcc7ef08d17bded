package cost

import (
	"math"
	"time"
)

const (
	// surveyPart is the part of the limit that a survey aims to take. It leaves a little of a tenth for the round before it.
	surveyPart = 0.09
	// These are the chances that each step misses all the hits of a page that has just enough. The API
	// lets a page near the limit go either way, so the second step can be small when the first was costly.
	firstStepMisses, secondStepMissesAtMost = 0.001, 0.4
	// A larger page than the default gets as many shards as that does, and so is missed far less often.
	usualWanted = 51
)

// Survey plans the two steps after which a search of many shards that has found no hit may be refused.
//
// Blobs are placed by hash, so each hit is on a random shard, wherever it ranks. If a page's n hits are all within some depth,
// then a share s of the shards has none within that depth with probability (1-s)^n. For a page of 50 files, the steps
// ask 13% and about 11% of the shards. A smaller page needs more. journal/cheap-refusals.md has the other options.
type Survey struct {
	Limit time.Duration
	// Shards are in scope, and the page needs Wanted hits.
	Shards, Wanted int
	// Lookups is the charge for asking one shard.
	Lookups time.Duration
}

// Step is a round that searches so many shards until each has done Depth of work in all.
type Step struct {
	Shards int
	Depth  time.Duration
}

// First goes as deep as a page that is sure to be answered.
func (s Survey) First() Step {
	return Step{Shards: s.shardsToMiss(firstStepMisses), Depth: SurelyAnswered(s.Limit) / time.Duration(s.Shards)}
}

// Second takes some of the first step's shards as deep as a narrow search goes, with the work that is left.
// reached is the first step's real depth. Its scans finish their last files, and those of the second will overrun as much.
func (s Survey) Second(reached time.Duration) Step {
	first, depth := s.First(), scale(s.Limit, nearlyAll)/time.Duration(s.Shards)
	overrun := max(0, reached-first.Depth)
	left := scale(s.Limit, surveyPart) - time.Duration(first.Shards)*(reached+s.Lookups+overrun)
	affordable := int(left / max(1, depth-reached+s.Lookups))
	return Step{Shards: min(first.Shards, max(affordable, s.shardsToMiss(secondStepMissesAtMost))), Depth: depth}
}

func (s Survey) shardsToMiss(chance float64) int {
	share := 1 - math.Pow(chance, 1/float64(min(s.Wanted, usualWanted)))
	return int(math.Ceil(share * float64(s.Shards)))
}

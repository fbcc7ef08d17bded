package scan

import (
	"math"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
)

// countOversized counts, by shard, the locations in scope that are too large to be searched whole.
// For symbol: and uses:, those with more definitions than are indexed are too.
func (r *request) countOversized() (counts map[uint32]uint32) {
	for _, shard := range r.shards {
		var count uint32
		shard.guard(func() { count = shard.oversizedInScope() })
		if count == 0 {
			continue
		}
		if counts == nil {
			counts = map[uint32]uint32{}
		}
		counts[shard.Shard] = count
	}
	return counts
}

func (s *shardView) oversizedInScope() uint32 {
	count := s.countInScope(locations.IsOversized, locations.UnbunchedOversized, math.MaxUint32) + s.bunchedInScope()
	if s.readsCode() {
		count += s.crowdedInScope()
	}
	return count
}

// crowdedInScope counts the locations in scope whose language finds more definitions than are indexed.
func (s *shardView) crowdedInScope() (count uint32) {
	seen := map[blob.ID]bool{}
	for _, in := range s.Contents {
		for _, doc := range in.MayBeCrowded() {
			id := in.Key(doc).ID
			if !seen[id] {
				seen[id] = true
				s.Stack.Find(id, nil).Each(s.view.ContentEpoch, crowdedFilter{s}, func(locations.Ref) { count++ })
			}
		}
	}
	return count
}

// crowdedFilter is the locations.Filter of crowdedInScope.
type crowdedFilter struct{ *shardView }

// Narrow implements locations.Filter.
func (f crowdedFilter) Narrow(rest locations.Remainder) segment.Iterator { return f.seen(rest.Run) }

// Test implements locations.Filter.
func (f crowdedFilter) Test(at locations.Ref) locations.Verdict {
	if !f.spend(costOfTest) {
		return locations.Stop
	}
	if !f.inScope(at) {
		return locations.Reject
	}
	for _, in := range f.Contents {
		if doc, ok := in.Find(at.Blob()); ok && in.CrowdedFor(doc)&segment.GrammarsOf(grammarAt(at)) != 0 {
			return locations.Accept
		}
	}
	return locations.RejectPath
}

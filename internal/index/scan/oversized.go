package scan

import (
	"math"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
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
		counts[shard.number] = count
	}
	return counts
}

func (s *shardView) oversizedInScope() uint32 {
	count := s.countInScope(locations.IsOversized, locations.UnbunchedOversized, math.MaxUint32) + s.bunchedInScope()
	if s.query.readsCode() {
		count += s.crowdedInScope()
	}
	return count
}

// crowdedInScope counts the locations in scope whose language finds more definitions than are indexed.
func (s *shardView) crowdedInScope() (count uint32) {
	seen := map[blob.ID]bool{}
	for _, in := range s.parts.Contents {
		for _, doc := range in.MayBeCrowded() {
			id := in.Key(doc).ID
			if !seen[id] {
				seen[id] = true
				s.parts.Stack.Find(id, nil).Each(s.request.view.ContentEpoch, crowdedFilter{s}, func(locations.Ref) { count++ })
			}
		}
	}
	return count
}

// crowdedFilter is the locations.Filter of crowdedInScope.
type crowdedFilter struct{ shard *shardView }

func (f crowdedFilter) Skip() locations.Verdict     { return skip(f.shard.meter) }
func (f crowdedFilter) Tier(at locations.Ref) uint8 { return tierIn(f.shard.request.view, at) }

// Narrow implements locations.Filter.
func (f crowdedFilter) Narrow(rest locations.Remainder) segment.Iterator {
	return f.shard.visible.Seen(rest.Run)
}

// Test implements locations.Filter.
func (f crowdedFilter) Test(at locations.Ref) locations.Verdict {
	if !f.shard.meter.Spend(meter.CostOfTest) {
		return locations.Stop
	}
	if !f.shard.inScope(at) {
		return locations.Reject
	}
	for _, in := range f.shard.parts.Contents {
		if doc, ok := in.Find(at.Blob()); ok && in.CrowdedFor(doc)&segment.GrammarsOf(grammarAt(at)) != 0 {
			return locations.Accept
		}
	}
	return locations.RejectPath
}

package scan

import (
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
)

// countOversized counts, by shard, the locations in scope that are too large to be searched whole.
// For a symbol: term, those with more definitions than are indexed are too.
func (r *request) countOversized() (counts map[uint32]uint32) {
	add := func(locations.Ref) {
		if counts == nil {
			counts = map[uint32]uint32{}
		}
		counts[r.reading.Shard]++
	}
	oversized := func(in *locations.Run) []uint32 { return in.With(locations.IsOversized, 0) }
	for _, shard := range r.shards {
		r.reading = shard
		for at := range shard.Stack.LiveIn(r.view.ContentEpoch, oversized) {
			if !r.spend(costOfSeek) {
				return counts
			}
			if r.inScope(at) {
				add(at)
			}
		}
		if r.hasSymbol {
			r.eachCrowded(add)
		}
	}
	return counts
}

// eachCrowded visits the locations in scope, of the shard being read, whose language finds more definitions than are indexed.
func (r *request) eachCrowded(visit func(locations.Ref)) {
	seen := map[blob.ID]bool{}
	for _, in := range r.reading.Contents {
		for _, doc := range in.MayBeCrowded() {
			id := in.Key(doc).ID
			if !seen[id] {
				seen[id] = true
				r.reading.Stack.Find(id, nil).Each(r.view.ContentEpoch, crowdedFilter{request: r}, visit)
			}
		}
	}
}

// crowdedFilter is the locations.Filter of eachCrowded.
type crowdedFilter struct{ *request }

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
	for _, in := range f.reading.Contents {
		if doc, ok := in.Find(at.Blob()); ok && in.CrowdedFor(doc)&segment.GrammarsOf(grammarAt(at)) != 0 {
			return locations.Accept
		}
	}
	return locations.RejectPath
}

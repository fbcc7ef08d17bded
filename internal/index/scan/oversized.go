package scan

import (
	"math"
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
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

func (s *shardView) oversizedInScope() (count uint32) {
	if slices.ContainsFunc(s.Terms, tellsFilesApart) {
		count = s.countInScope(locations.IsOversized, locations.ListOf(locations.IsOversized, 0), math.MaxUint32)
	} else {
		count = s.countInScope(locations.IsOversized, locations.UnbunchedOversized, math.MaxUint32) + s.bunchedInScope()
	}
	if s.readsCode() {
		count += s.crowdedInScope()
	}
	return count
}

// tellsFilesApart reports whether a term may rule out some of a repository's oversized files, and not others.
func tellsFilesApart(t query.Term) bool { return !readsContent(t.Kind) && !readsRepo(t.Kind) }

// bunchedInScope counts the oversized files of repositories that have many, with one test for each repository.
func (s *shardView) bunchedInScope() (count uint32) {
	for i, run := range s.Stack {
		var inScope []locations.List
		for _, bunch := range run.OversizedBunches() {
			if s.spend(costOfTest) && s.inScope(run.At(bunch[0])) {
				inScope = append(inScope, bunch)
			}
		}
		if len(inScope) > 0 {
			count += s.Sights.lives[i].CountAt(run, s.view.ContentEpoch, inScope, &s.scratch)
		}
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

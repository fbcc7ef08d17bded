package fanout

import (
	"bytes"
	"slices"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/wire"
)

// condense makes an owner's answer of its processes' scans, which it changes. The search wants so many hits, and is
// likely to show the files of only the first few from this part. It fetches any other that it shows after all.
//
// The scans that the search has no more to ask of are joined into one, so that its gateway's work grows with the hits
// that it may show, and not with the processes. If the part alone has more hits than are wanted, no later one can be on
// the page. The joined scan then ends at the last that is wanted, as one that had reached its limit would.
//
// A scan stays as it is if the search may go on with it, or judges its work apart from that of others.
func condense(scans []*wire.SearchResponse, wanted, likelyShown int) []*wire.SearchResponse {
	hits := hitsInOrder(scans)
	for _, hit := range hits[min(likelyShown, len(hits)):] {
		hit.File = nil
	}
	joined := &wire.SearchResponse{Work: &wire.Work{}}
	if wanted > 0 && len(hits) > wanted {
		joined.Covered = hits[wanted-1].Key
	}
	var apart []*wire.SearchResponse
	for _, scan := range scans {
		if mayJoin(joined, scan) {
			join(joined, scan)
		} else {
			apart = append(apart, scan)
		}
	}
	if len(joined.Answered) == 0 {
		return apart
	}
	slices.SortFunc(joined.Hits, byKey)
	return append(apart, joined)
}

func byKey(a, b *wire.Hit) int { return bytes.Compare(a.Key, b.Key) }

// hitsInOrder lists each hit once, though twins may both have found it.
func hitsInOrder(scans []*wire.SearchResponse) (hits []*wire.Hit) {
	for _, scan := range scans {
		hits = append(hits, scan.Hits...)
	}
	slices.SortFunc(hits, byKey)
	return slices.CompactFunc(hits, func(a, b *wire.Hit) bool { return byKey(a, b) == 0 })
}

// mayJoin reports whether a scan has got as far as the joined one, and leaves that one brief.
func mayJoin(joined, scan *wire.SearchResponse) bool {
	reachedEnd := len(scan.Covered) == 0
	farEnough := reachedEnd || len(joined.Covered) > 0 && bytes.Compare(scan.Covered, joined.Covered) >= 0
	both := joined.Work.IndexNs + scan.Work.GetIndexNs()
	brief := cost.IsBrief(scan.Work.GetIndexNs(), len(scan.Answered)) && cost.IsBrief(both, len(joined.Answered)+len(scan.Answered))
	return farEnough && brief && !scan.OutOfBudget && scan.Census == nil
}

func join(joined, scan *wire.SearchResponse) {
	joined.Answered = append(joined.Answered, scan.Answered...)
	for _, hit := range scan.Hits {
		if len(joined.Covered) == 0 || bytes.Compare(hit.Key, joined.Covered) <= 0 {
			joined.Hits = append(joined.Hits, hit)
		}
	}
	for shard, files := range scan.Oversized {
		if joined.Oversized == nil {
			joined.Oversized = map[uint32]uint32{}
		}
		joined.Oversized[shard] = max(joined.Oversized[shard], files)
	}
	joined.Obstacles |= scan.Obstacles
	joined.Work.Add(scan.Work)
}

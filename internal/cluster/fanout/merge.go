package fanout

import (
	"bytes"
	"maps"
	"slices"

	"github.com/spur-search/spur/internal/wire"
)

// Merge merges the answers to a request's parts, no two of which have a shard in common.
func Merge(req *wire.SearchRequest, responses []*wire.SearchResponse) *wire.SearchResponse {
	parts := make([]part[*wire.SearchResponse], len(responses))
	for i, resp := range responses {
		parts[i] = part[*wire.SearchResponse]{resp, resp.Answered}
	}
	return mergeSearch(req, parts)
}

// mergeSearch merges hits down to the key that every part has covered. A stopped shard holds nothing back.
func mergeSearch(req *wire.SearchRequest, parts []part[*wire.SearchResponse]) *wire.SearchResponse {
	merged := &wire.SearchResponse{Work: &wire.Work{}, Load: &wire.Load{}, Stopped: map[uint32][]byte{}}
	for _, part := range parts {
		resp := part.resp
		merged.Answered = append(merged.Answered, part.fresh...)
		merged.Hits = append(merged.Hits, resp.Hits...)
		merged.OutOfBudget = merged.OutOfBudget || resp.OutOfBudget
		pick(resp.Stopped, part.fresh, merged.Stopped)
		if len(resp.Covered) > 0 && (merged.Covered == nil || bytes.Compare(resp.Covered, merged.Covered) < 0) {
			merged.Covered = resp.Covered
		}
		if merged.Oversized == nil {
			merged.Oversized = resp.Oversized
		} else {
			maps.Copy(merged.Oversized, resp.Oversized)
		}
		merged.Obstacles |= resp.Obstacles
		merged.Work.Add(resp.Work)
		merged.Load.Add(resp.Load)
	}
	slices.SortFunc(merged.Hits, func(a, b *wire.Hit) int { return bytes.Compare(a.Key, b.Key) })
	// Two replicas may both have answered for a shard.
	merged.Hits = slices.CompactFunc(merged.Hits, func(a, b *wire.Hit) bool { return bytes.Equal(a.Key, b.Key) })
	if merged.Covered != nil {
		merged.Hits = slices.DeleteFunc(merged.Hits, func(hit *wire.Hit) bool { return bytes.Compare(hit.Key, merged.Covered) > 0 })
	}
	if limit := int(req.Limit); len(merged.Hits) > limit {
		merged.Hits, merged.Covered = merged.Hits[:limit], merged.Hits[limit-1].Key
	}
	if merged.Covered != nil {
		maps.DeleteFunc(merged.Stopped, func(_ uint32, key []byte) bool { return bytes.Compare(key, merged.Covered) >= 0 })
	}
	return merged
}

func mergeDigests(parts []part[*wire.DigestResponse]) *wire.DigestResponse {
	merged := &wire.DigestResponse{}
	for _, part := range parts {
		merged.Answered = append(merged.Answered, part.fresh...)
		for _, digest := range part.resp.Digests {
			if slices.Contains(part.fresh, digest.Shard) {
				merged.Digests = append(merged.Digests, digest)
			}
		}
	}
	return merged
}

// wants is a request's wants, with their places in it by shard.
type wants struct {
	list   []*wire.Want
	places map[uint32][]int
}

func byShard(list []*wire.Want) wants {
	w := wants{list, map[uint32][]int{}}
	for i, want := range list {
		w.places[want.Shard] = append(w.places[want.Shard], i)
	}
	return w
}

func (w wants) shards() []uint32 { return slices.Sorted(maps.Keys(w.places)) }

// of keeps the request's order, so that its first want is the first to be given room.
func (w wants) of(shards []uint32) []*wire.Want {
	var places []int
	for _, shard := range shards {
		places = append(places, w.places[shard]...)
	}
	slices.Sort(places)
	list := make([]*wire.Want, len(places))
	for i, place := range places {
		list[i] = w.list[place]
	}
	return list
}

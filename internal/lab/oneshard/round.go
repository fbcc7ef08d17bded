package oneshard

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/wire"
)

// scan sends one round, and joins the answers of all the process's scans.
func (r Replica) scan(ctx context.Context, req *wire.SearchRequest) (*wire.SearchResponse, error) {
	var all []*wire.SearchResponse
	for _, part := range r.requestsFor(req) {
		scans, err := r.Shard.Search(ctx, part)
		if err != nil {
			return nil, err
		}
		if len(scans.Answered) < len(part.Shards) {
			return nil, errors.New("a shard was missing")
		}
		all = append(all, scans.List...)
	}
	return joinScans(all), nil
}

func (r Replica) requestsFor(req *wire.SearchRequest) (parts []*wire.SearchRequest) {
	if !r.Apart {
		return []*wire.SearchRequest{req}
	}
	for _, shard := range req.Shards {
		part := proto.CloneOf(req)
		part.Shards, part.Limit = []uint32{shard}, quota(1)
		parts = append(parts, part)
	}
	return parts
}

// joinScans covers only as much as the scan that covered least.
func joinScans(scans []*wire.SearchResponse) *wire.SearchResponse {
	joined := &wire.SearchResponse{Work: new(wire.Work)}
	var remaining uint64
	for _, scan := range scans {
		joined.Hits = append(joined.Hits, scan.Hits...)
		joined.Work.Add(scan.Work)
		remaining += scan.Work.GetRemainingUs()
		joined.OutOfBudget = joined.OutOfBudget || scan.OutOfBudget
		if len(scan.Covered) > 0 && (len(joined.Covered) == 0 || bytes.Compare(scan.Covered, joined.Covered) < 0) {
			joined.Covered = scan.Covered
		}
	}
	joined.Work.RemainingUs = remaining
	slices.SortFunc(joined.Hits, func(a, b *wire.Hit) int { return bytes.Compare(a.Key, b.Key) })
	return joined
}

package fanout

import (
	"context"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

// Count implements Shards.
func (s *Spread) Count(ctx context.Context, req *wire.CountRequest, patience Patience) (*wire.CountResponse, Verdict) {
	return s.count(ctx, s.countPlan(req, patience), req, req.Shards)
}

func (s *Spread) countPlan(req *wire.CountRequest, patience Patience) plan {
	p := s.plan(req.View, patience)
	p.work, p.waits = milliseconds(req.BudgetMs), toDeadline // A count that lacks a shard is of little use.
	return p
}

func narrowCount(req *wire.CountRequest, view *wire.View, shards []uint32) *wire.CountRequest {
	return &wire.CountRequest{
		View: view, Shards: shards, By: req.By, Rate: req.Rate,
		BudgetUs: req.BudgetUs, BudgetMs: req.BudgetMs, GroupsPerShard: req.GroupsPerShard,
	}
}

// count asks some of a request's shards.
func (s *Spread) count(ctx context.Context, p plan, req *wire.CountRequest, shards []uint32) (*wire.CountResponse, Verdict) {
	parts, verdict := scatter(ctx, s, p, shards, question[*wire.CountResponse]{
		method: wire.Shards_Count_FullMethodName, views: newViews(req.View), newAnswer: newOf[wire.CountResponse],
		request: func(view *wire.View, shards []uint32) mux.Message { return narrowCount(req, view, shards) },
	})
	// Two replicas may both have answered for a shard, which must count once.
	counts := make([]*wire.CountResponse, len(parts))
	for i, part := range parts {
		fresh := roaring.BitmapOf(part.fresh...)
		counts[i] = part.resp
		counts[i].Answered = part.fresh
		counts[i].Counts = slices.DeleteFunc(part.resp.Counts, func(c *wire.ShardCount) bool { return !fresh.Contains(c.Shard) })
	}
	return MergeCounts(counts), verdict
}

// MergeCounts adds up the responses for sets of shards that don't overlap.
func MergeCounts(parts []*wire.CountResponse) *wire.CountResponse {
	merged := &wire.CountResponse{Work: &wire.Work{}, Oversized: map[uint32]uint32{}}
	for _, part := range parts {
		merged.Answered = append(merged.Answered, part.Answered...)
		merged.Counts = append(merged.Counts, part.Counts...)
		merged.OutOfBudget = merged.OutOfBudget || part.OutOfBudget
		merged.ExactUs += part.ExactUs
		maps.Copy(merged.Oversized, part.Oversized)
		merged.Obstacles |= part.Obstacles
		merged.Work.Add(part.Work)
	}
	if merged.OutOfBudget {
		merged.Counts = nil
	}
	return merged
}

package node

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/wire"
)

// Count implements wire.ShardsServer. A count with a budget beyond the allowance is spread over the cores.
func (n *Node) Count(ctx context.Context, req *wire.CountRequest) (*wire.CountResponse, error) {
	job := jobFor(req.View)
	job.Deadline = stopTime(ctx, time.Duration(req.BudgetMs)*time.Millisecond)
	cores := 1
	if req.BudgetUs > 0 {
		cores = max(1, int(n.Cores+0.5))
	}
	parts := slices.Collect(slices.Chunk(req.Shards, max(1, (len(req.Shards)+cores-1)/cores)))
	job.Allowance /= time.Duration(max(1, len(parts)))
	counts := make([]*wire.CountResponse, len(parts))
	group, ctx := errgroup.WithContext(ctx)
	for i, shards := range parts {
		budget := max(cost.Allowance, time.Duration(req.BudgetUs)*time.Microsecond*time.Duration(len(shards)))
		group.Go(func() (err error) {
			counts[i], err = evaluate(ctx, n, req.View, shards, job, func(engines []*shard.Shard, run scan.Run) (*wire.CountResponse, error) {
				return scan.Count(ctx, engines, req, budget, run)
			})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return fanout.MergeCounts(counts), nil
}

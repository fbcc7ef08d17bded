package gateway

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/wire"
)

func TestACountThatLacksShardsIsNotExact(t *testing.T) {
	c := start(t)
	c.push("c1", `{"path": "a", "content": "needle\n"}`)
	require.True(t, as[api.CountResponse](c, c.ok(root, "GET count?q=needle&timeout_ms=10000", "")).Exact)
	c.stopNode()
	counted := as[api.CountResponse](c, c.ok(root, "GET count?q=needle&by=repo", ""))
	require.Equal(t, []string{api.ReasonShardsMissing}, counted.PartialReasons)
	require.False(t, counted.Exact)
}

// crowdedShard counts as if one shard had a file that 200,000 repositories share. That is over a quarter of a round's groups.
type crowdedShard struct{ fanout.Shards }

func (s crowdedShard) Count(ctx context.Context, req *wire.CountRequest, patience fanout.Patience) (*wire.CountResponse, fanout.Verdict) {
	counted, verdict := s.Shards.Count(ctx, req, patience)
	counted.OutOfBudget = counted.OutOfBudget || float64(req.GroupsPerShard) < 200_000*req.Rate
	return counted, verdict
}

func TestACountByRepositoryIsExactThoughOneShardHasAllItsGroups(t *testing.T) {
	c := start(t, func(cfg *Config) {
		s := cfg.Searcher.(*searcher.Searcher)
		s.Shards = crowdedShard{s.Shards}
	})
	c.push("c1", `{"path": "a", "content": "needle\n"}`)
	counted := as[api.CountResponse](c, c.ok(root, "GET count?q=needle&by=repo&timeout_ms=10000", ""))
	require.True(t, counted.Exact)
	require.Len(t, counted.Groups, 1)
}

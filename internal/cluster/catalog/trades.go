package catalog

import (
	"fmt"
	"log/slog"

	"github.com/spur-search/spur/internal/cluster/catalog/leader"
)

// logTrade takes nil too.
func logTrade(t *leader.Trade) {
	if t != nil {
		slog.Info("two processes trade their shards, since all of a shard's machines are slow", "shard", t.Shard,
			"slowness", fmt.Sprintf("%.2f", t.Slowness), "slow", t.Slow, "quick", t.Quick, "replicas", t.Replicas)
	}
}

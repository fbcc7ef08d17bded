package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestRankingByClassWaitsAgainAfterAnUpgradeFromFormat3(t *testing.T) {
	h := openAt(t, t.TempDir())
	first := &wire.Batch{Format: 3, Cluster: &wire.Cluster{Id: "example", Shards: 1}, HasKinds: true}
	h.apply(h.Position().Next(encoded(first)))
	h.apply(h.Position().Next(encoded(&wire.Batch{Format: 3})))
	require.EqualValues(t, 1, h.Meta().KindsFrom)

	h.write(&wire.Batch{})
	require.Zero(t, h.Meta().KindsFrom)
	require.EqualValues(t, 1, h.Meta().ClassesFrom, "symbol: isn't refused")
	h.write(&wire.Batch{Reindexed: true, HasKinds: true})
	h.write(&wire.Batch{})
	require.EqualValues(t, 4, h.Meta().KindsFrom)
}

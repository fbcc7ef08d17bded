package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

func TestTheTimeLeftOfAResizeFollowsTheBytesThatAreLeft(t *testing.T) {
	asked := time.Unix(1e9, 0)
	cluster := &wire.Cluster{Shards: 4, Growth: &wire.Growth{Target: 16, AskedMs: asked.UnixMilli()}, Splits: &wire.Splits{Begun: 2}}
	split := func() *api.Split { return shardsOf(&wire.ClusterStatus{Cluster: cluster}, asked.Add(time.Hour)).Split }
	require.Equal(t, &api.Split{Shards: 2}, split())

	cluster.Splits = &wire.Splits{Begun: 5, Switched: 4, Retired: 4}
	require.Equal(t, &api.Split{Shards: 1, Done: 0.5, SecondsLeft: 3601}, split(), "the eight that are left are half as large")

	cluster.Splits = &wire.Splits{Begun: 12, Switched: 12, Retired: 12}
	require.Nil(t, split())
}

func TestAResizeToEqualShardsIsAdvisedNearTheLimit(t *testing.T) {
	const gb = 1e9
	for _, c := range []struct {
		splits  uint32
		largest uint64
		advised int
	}{{0, 7 * gb, 0}, {0, 8 * gb, 48}, {0, 17 * gb, 96}, {10, 9 * gb, 48}, {24, 9 * gb, 96}} {
		cluster := &wire.Cluster{Shards: 24, Splits: &wire.Splits{Begun: c.splits, Switched: c.splits, Retired: c.splits}}
		require.Equal(t, c.advised, shardsOf(&wire.ClusterStatus{Cluster: cluster, LargestShardBytes: c.largest}, time.Now()).Advised, c)
	}
}

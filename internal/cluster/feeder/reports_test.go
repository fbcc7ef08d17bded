package feeder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/topology"
)

func TestMoreGatewaysSendTheLeaderNoMoreReports(t *testing.T) {
	perSecond := func(feeders int) float64 {
		return float64(feeders) / forwardEvery(topology.Tick(1000), feeders).Seconds()
	}
	for _, feeders := range []int{16, 32, 64} {
		require.InEpsilon(t, perSecond(8), perSecond(feeders), 0.01)
	}
	require.Less(t, forwardEvery(topology.Tick(1000), 1000), time.Second/3, "the leader takes a second of silence for its own")
}

package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestAReplicaThatDeclinesIsNotAskedUntilItHasCaughtUp(t *testing.T) {
	bubble(t, func(t *testing.T) {
		const searches = 5000
		p := newPairs()
		stale := p.twins[7][0]
		stale.lacks = []uint32{7}
		took, missing := p.searchTimes(t, searches)
		require.Zero(t, missing)
		require.EqualValues(t, 1, stale.calls.Load())
		require.InDelta(t, int(took/probeEvery), stale.probes.Load(), 1)

		time.Sleep(probeEvery)
		stale.lacks = nil
		p.searchTimes(t, 1)
		p.searchTimes(t, searches)
		require.EqualValues(t, 1+searches/2, stale.calls.Load())
	})
}

func TestAReplicaThatIsBehindGetsNoHedgeButStandsInForADeadTwin(t *testing.T) {
	bubble(t, func(t *testing.T) {
		stale, twin := &fake{lacks: all}, &fake{takes: 5 * delay}
		spread, _ := over(stale, twin)
		for range 10 {
			require.Equal(t, all, search(t, spread).answered)
		}
		require.EqualValues(t, 1, stale.calls.Load())

		stale.lacks, twin.takes = nil, paused
		require.Equal(t, all, search(t, spread).answered)
	})
}

func TestAProcessThatReturnsIsAskedOnlyOnceItHasCaughtUp(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		gateway, returned := &c.gateways[0], &c.processes[0]
		for _, isDown := range []bool{true, false} {
			c.layout.Nodes[0].Down = isDown
			gateway.router.Adopt(c.layout)
		}
		searchFor := func(length time.Duration) (calls int64) {
			for range length / longestGap {
				require.Equal(t, c.shards, c.search(t, gateway.Spread, &wire.View{}).answered)
				time.Sleep(longestGap)
			}
			return returned.searches.Load()
		}
		returned.isBehind.Store(true)
		require.Zero(t, searchFor(3*probeEvery))
		returned.isBehind.Store(false)
		require.Positive(t, searchFor(2*probeEvery))
	})
}

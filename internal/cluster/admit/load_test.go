package admit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Each of 32 gateways has about ten wide rounds a second at the peak, among narrow ones that seldom meet a full machine.
func TestOneGatewayOfManyKnowsWhenMostWideRoundsWaitForCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New()
		waitsAfter := func(waitingOfTen int) bool {
			for round := range 100 {
				load := Load{Cores: 500, IsWide: true, Delays: Delays{InFlight: 1}}
				if round%10 < waitingOfTen {
					load.LongestWait = lineWait
				}
				q.Report(load)
				q.Report(Load{Cores: 500, Delays: Delays{InFlight: 1}})
				time.Sleep(100 * time.Millisecond)
			}
			return q.WaitsForShardCores()
		}
		require.False(t, waitsAfter(3))
		require.True(t, waitsAfter(8))
		require.False(t, waitsAfter(3))
	})
}

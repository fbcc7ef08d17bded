package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestAGatewayWithNoRangeIsUsedAgainOnceItHasRecovered(t *testing.T) {
	bubble(t, func(t *testing.T) {
		defer time.Sleep(2 * pingTimeout)
		c := newWideCluster()
		first := c.gateways[0].Owners
		first.dial = func(string) wire.RangesClient { return gatewayLink{&c.gateways[0], &c.gateways[3]} }
		first.List([]string{"0", "1", "2", "3", "spare"})
		first.judge(first.ownerAt("spare"), (*reputation).fail)
		require.True(t, first.Bypasses("spare"))
		c.traffic(t, trialTimeout+(trialsToReturn+2)*trialEvery)
		require.False(t, first.Bypasses("spare"))
	})
}

func TestTheSharesOfAnAnswerDoNotGrowWithTheWidth(t *testing.T) {
	const bytes, processes = 512 << 10, 500
	require.LessOrEqual(t, processes*shareOf(bytes, 4, 4*processes), uint32(3*bytes))
}

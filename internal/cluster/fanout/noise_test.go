package fanout

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func TestWhichGatewaysAreNoisy(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		hops  []time.Duration
		noisy int
	}{
		"all are alike":                       {[]time.Duration{5 * ms, 5 * ms, 6 * ms, 6 * ms, 6 * ms, 6 * ms}, 0},
		"one is much slower":                  {[]time.Duration{5 * ms, 5 * ms, 5 * ms, 5 * ms, 6 * ms, 9 * ms}, 1},
		"most are, but a third can be spared": {[]time.Duration{5 * ms, 5 * ms, 5 * ms, 9 * ms, 10 * ms, 11 * ms}, 2},
		"a quick network's differences":       {[]time.Duration{ms / 10, ms / 10, ms / 10, ms / 10, ms / 10, ms}, 0},
		"neither of two can be spared":        {[]time.Duration{ms, 50 * ms}, 0},
	} {
		for i, own := range c.hops {
			n := noise{usualHop: own}
			n.compare(append(c.hops[:i:i], c.hops[i+1:]...))
			require.Equal(t, i >= len(c.hops)-c.noisy, n.isNoisy, "%s: gateway %d", name, i)
		}
	}
}

func TestOneStallHardlyMovesTheUsualHop(t *testing.T) {
	var n noise
	for range hopWindow {
		require.Zero(t, n.reported())
		n.note(4*time.Millisecond, 0)
	}
	n.note(time.Minute, 0)
	require.InEpsilon(t, 4*time.Millisecond, n.reported(), 0.02)
}

// searchEverywhere has every gateway search for a while, and returns how many parts each was sent in the last second.
func (c *wideCluster) searchEverywhere(t *testing.T, length time.Duration) (parts [wideGateways]int64) {
	const apart = 10 * time.Millisecond
	var searches sync.WaitGroup
	for left := length; left > 0; left -= apart {
		for i := range c.gateways {
			if left == time.Second {
				c.gateways[i].parts.Store(0)
			}
			searches.Go(func() { c.search(t, c.gateways[i].Owners, &wire.View{}) })
		}
		time.Sleep(apart)
	}
	searches.Wait()
	for i := range parts {
		parts[i] = c.gateways[i].parts.Load()
	}
	return parts
}

func TestANoisyGatewayOwnsNoRangeUntilItIsQuietAgain(t *testing.T) {
	tier.Integration(t)
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		for i := range c.gateways {
			c.gateways[i].toOwners.slowBy(time.Millisecond)
		}
		noisy := &c.gateways[2]
		noisy.toOwners.slowBy(4 * time.Millisecond) // That loses no race.
		parts := c.searchEverywhere(t, 3*time.Second)
		require.Zero(t, parts[2], "not even trials")
		require.Positive(t, min(parts[0], parts[1], parts[3]))

		noisy.toOwners.slowBy(time.Millisecond)
		parts = c.searchEverywhere(t, 4*time.Second)
		require.Positive(t, parts[2])
	})
}

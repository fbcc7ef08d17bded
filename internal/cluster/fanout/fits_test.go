package fanout

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sharedCore serves calls in order, and other tenants take it for half of the time, by fits.
type sharedCore struct {
	each, meanFit time.Duration
	random        *rand.Rand

	mu sync.Mutex
	// These are readings of clock: when the line will be empty, and when the next fit begins.
	freeAt, nextFit time.Duration
}

// book returns how long a call takes. A nil core takes no time.
func (c *sharedCore) book() time.Duration {
	if c == nil {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	draw := func() time.Duration { return time.Duration(c.random.ExpFloat64() * float64(c.meanFit)) }
	now := clock()
	c.freeAt = max(c.freeAt, now)
	for c.nextFit <= c.freeAt {
		fitEnds := c.nextFit + draw()
		c.freeAt, c.nextFit = max(c.freeAt, fitEnds), fitEnds+draw()
	}
	c.freeAt += c.each
	return c.freeAt - now
}

func TestATwinlessMachineThatStandsStillByFitsIsAskedOnceForEachSearch(t *testing.T) {
	bubble(t, func(t *testing.T) {
		defer time.Sleep(2 * pingTimeout)
		c := newWideCluster()
		c.loseTwin(time.Millisecond)
		full := &c.processes[twinlessProcess]
		full.core = &sharedCore{each: searchesApart * 2 / 5, meanFit: 20 * time.Millisecond, random: rand.New(rand.NewPCG(1, 2)), nextFit: clock()}
		c.traffic(t, time.Second)
		time.Sleep(time.Second / 2)
		full.searches.Store(0)
		waits := c.traffic(t, 4*time.Second)
		require.EqualValues(t, len(waits), full.searches.Load())
	})
}

func TestAnOwnerWithATwinlessMachineIsStillBypassedForItsOwnFaults(t *testing.T) {
	for _, fault := range []string{"killed", "silent", "slow", "cut off from the shards"} {
		t.Run(fault, func(t *testing.T) {
			bubble(t, func(t *testing.T) {
				defer time.Sleep(2 * pingTimeout)
				c := newWideCluster()
				c.loseTwin(5 * time.Millisecond)
				c.traffic(t, time.Second/2)
				ownerFaults[fault](c, &c.gateways[1])
				c.traffic(t, time.Second)
				require.True(t, c.gateways[0].Bypasses("1"))
			})
		})
	}
}

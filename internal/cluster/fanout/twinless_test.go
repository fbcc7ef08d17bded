package fanout

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

// These two processes share a machine, in the second gateway's range. The first has lost its twin.
const twinlessProcess, neighbour = 60, 62

// loseTwin makes the twinless process so slow. Its neighbour stays quick, as the kernel gives a process with little work its core at once.
func (c *wideCluster) loseTwin(latency time.Duration) {
	c.layout.Nodes[twinlessProcess].Machine, c.layout.Nodes[neighbour].Machine = "full", "full"
	c.layout.Nodes[twinlessProcess+1].Down = true
	pause(&c.processes[twinlessProcess+1].way)
	c.processes[twinlessProcess].slowBy(latency)
	for i := range c.gateways {
		c.gateways[i].router.peers.Store(nil)
		c.gateways[i].router.Adopt(c.layout)
	}
}

func TestAFullTwinlessMachineGetsOnlyTheCallsThatNoOtherCanTake(t *testing.T) {
	bubble(t, func(t *testing.T) {
		defer time.Sleep(2 * pingTimeout)
		c := newWideCluster()
		c.loseTwin(300 * time.Millisecond)
		c.traffic(t, 4*time.Second)

		c.processes[twinlessProcess].searches.Store(0)
		c.processes[neighbour].searches.Store(0)
		c.processes[neighbour+1].slowBy(10 * time.Millisecond) // Its calls are now late, and their hedges would go to the neighbour.
		waits := c.traffic(t, 2*time.Second)
		require.EqualValues(t, len(waits), c.processes[twinlessProcess].searches.Load(), "no race asks it again")
		require.Zero(t, c.processes[neighbour].searches.Load())
		require.False(t, c.gateways[0].Bypasses("1"))
	})
}

func TestAMachineThatHasCaughtUpGetsItsTurnsBack(t *testing.T) {
	bubble(t, func(t *testing.T) {
		defer time.Sleep(2 * pingTimeout)
		c := newWideCluster()
		c.loseTwin(10 * time.Millisecond)
		c.traffic(t, time.Second)
		c.processes[twinlessProcess].slowBy(time.Millisecond)
		c.traffic(t, 8*time.Second)
		c.processes[neighbour].searches.Store(0)
		waits := c.traffic(t, time.Second)
		require.InDelta(t, len(waits)/2, c.processes[neighbour].searches.Load(), 2)
	})
}

// departures notes when calls are to leave.
type departures struct {
	mux.Caller
	times []time.Time
	view  *wire.View
}

func (d *departures) Start(call *mux.Call) {
	d.times = append(d.times, call.SendAt)
	d.view = call.Request.(*wire.SearchRequest).View
	d.Caller.Start(call)
}

func TestCallsForATwinlessMachineThatIsBehindSharePackets(t *testing.T) {
	for latency, packets := range map[time.Duration]int{60 * time.Millisecond: 40, 400 * time.Millisecond: 20} {
		bubble(t, func(t *testing.T) {
			spread, route := over(&fake{}, &fake{takes: paused})
			route.Peers[1].list(true)
			peer := route.Peers[0]
			noted := &departures{Caller: peer.caller}
			peer.caller = noted
			for range 1000 {
				peer.twinless.set(latency)
				require.Equal(t, all, search(t, spread).answered)
				time.Sleep(time.Millisecond)
			}
			require.InDelta(t, packets, len(slices.CompactFunc(noted.times, time.Time.Equal)), 1)
			require.True(t, noted.view.Twinless)
		})
	}
}

func TestAProcessThatIsTooLateStillShowsInTheDelays(t *testing.T) {
	for name, c := range map[string]struct{ before, delay time.Duration }{
		"it was filling": {700 * time.Millisecond, 700 * time.Millisecond}, "it is stuck": {time.Millisecond, time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			bubble(t, func(t *testing.T) {
				only := &fake{takes: c.before}
				spread, _ := over(only)
				search(t, spread)
				only.takes = 2 * roundTime
				ctx, cancel := context.WithTimeout(t.Context(), roundTime)
				defer cancel()
				found, verdict := spread.Search(ctx, &wire.SearchRequest{View: turn(0), Shards: all}, 0)
				require.Equal(t, all, verdict.Late)
				require.Equal(t, []uint64{uint64(c.delay.Microseconds())}, found.Loads.DelaysUs)
			})
		})
	}
}

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func downNodes(w *world) (names []string) {
	for _, n := range w.layout().Nodes {
		if n.Down {
			names = append(names, n.Name)
		}
	}
	return names
}

func TestALeaderThatHearsNoGatewayLeavesNoShardBehind(t *testing.T) {
	gatewaysAway := func(steps int) func(*world) {
		return func(w *world) {
			w.gatewaysAway = true
			w.settle(steps)
			require.True(w.t, w.meta().Deaf)
		}
	}
	for name, fault := range map[string]func(*world){
		"the gateways are away for 5 s":      gatewaysAway(10),
		"the gateways are away for a minute": gatewaysAway(120),
		"the leader stalls": func(w *world) {
			w.now = w.now.Add(time.Minute)
			w.write()
		},
		"a new leader hears none either": func(w *world) {
			gatewaysAway(20)(w)
			w.restartCatalog(false)
			w.settle(20)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 2, 2)
			old := w.push("o/mono", files{"x": 0})
			w.settle(4)
			for _, n := range w.nodes {
				n.stuck = func(*wire.Push) bool { return true }
			}
			large := w.push("o/mono", files{"x": 1, "y": 2})
			w.settle(2)
			applied := w.meta().Epoch

			fault(w)
			// The processes find a gateway only some time after it has found the leader.
			w.gatewaysAway, w.nodes[0].paused, w.nodes[1].paused = false, true, true
			w.settle(4)
			require.Empty(t, downNodes(w))
			require.Less(t, w.meta().Visible, applied, "every replica has the visible epoch")
			require.False(t, w.meta().Deaf)

			w.nodes[0].paused, w.nodes[1].paused = false, false
			w.settle(40)
			require.Equal(t, old, w.indexed("o/mono"), "no replica has staged the push")
			w.nodes[0].stuck, w.nodes[1].stuck = nil, nil
			w.settle(4)
			require.Equal(t, large, w.indexed("o/mono"))
		})
	}
}

func TestAProcessThatDiesWhileNoGatewayIsHeardIsDownSoonAfter(t *testing.T) {
	w := newWorld(t, 2, 1)
	w.gatewaysAway, w.nodes[0].paused = true, true
	w.settle(10)
	w.gatewaysAway = false
	w.settle(8)
	require.Equal(t, []string{"n0"}, downNodes(w))

	w.gatewaysAway = true
	w.settle(4)
	w.gatewaysAway = false
	w.settle(1)
	require.Equal(t, []string{"n0"}, downNodes(w), "a break doesn't bring it back")
}

func TestANewLeaderCountsItsGatewaysBeforeItCallsAProcessDown(t *testing.T) {
	w := newWorld(t, 2, 2)
	w.nodes[1].paused = true
	w.restartCatalog(false)
	w.settle(1)
	require.Zero(t, w.meta().GatewaysHeard, "some may have yet to find it")
	w.settle(4)
	require.EqualValues(t, 1, w.meta().GatewaysHeard)
	require.Empty(t, downNodes(w))
}

func TestASittingLeaderMissesAGatewayBeforeItCallsAProcessDown(t *testing.T) {
	w := newWorld(t, 2, 2)
	w.settle(5)
	w.leader.Feeders(w.now, "beyond the firewall")
	w.settle(1)
	require.EqualValues(t, 2, w.meta().GatewaysHeard)
	w.nodes[1].paused = true
	w.settle(2)
	require.EqualValues(t, 1, w.meta().GatewaysHeard)
	require.Empty(t, downNodes(w))
}

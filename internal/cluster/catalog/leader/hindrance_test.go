package leader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

// outlastPatience plans for longer than a hindered process is waited for, and not twice as long.
func (f *farm) outlastPatience(afterRound func()) {
	for range f.leader.config.RebuildAfter * 3 / 2 / planEvery {
		f.round()
		afterRound()
	}
}

func TestNoReplicaIsDroppedForOneThatGatewaysCannotCall(t *testing.T) {
	f := newFarm(t, 8, 1)
	f.add(1)
	f.settle(1)
	f.add(1)
	require.True(t, f.round(), "moves have begun")

	f.editReport = func(report *wire.NodeReport) { report.Unreached = report.Node.Name == "m1-0" }
	f.outlastPatience(func() {
		for _, p := range f.layout.Placements {
			require.Contains(t, p.Nodes, "m0-0")
		}
	})
	require.Equal(t, []int{0, 8}, f.settle(1))
}

func TestADrainEndsThoughAnotherProcessCanBuildNothing(t *testing.T) {
	f := newFarm(t, 8, 2)
	f.add(1, 1, 1)
	f.settle(2)
	f.add(1)
	f.layout.Nodes[2].Draining = true
	f.editReport = func(report *wire.NodeReport) {
		if report.Node.Name != "m3-0" {
			return
		}
		for _, replica := range report.Replicas {
			report.Unbuilt = append(report.Unbuilt, replica.Shard)
		}
		report.Replicas = nil
	}
	f.outlastPatience(func() {})
	for _, p := range f.layout.Placements {
		require.ElementsMatch(t, []string{"m0-0", "m1-0"}, p.Nodes)
	}
}

func TestAFirstPlacementWaitsForNoDrainedProcess(t *testing.T) {
	f := newFarm(t, 4, 1)
	f.leader.config.MinNodes = 3
	f.add(1, 1, 1)
	f.layout.Nodes[2].Draining = true
	require.Equal(t, []int{0, 2}, f.settle(1))
}

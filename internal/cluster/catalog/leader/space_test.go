package leader

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestRoomIsWhatEachShardsBestDiskHasBesideAMerge(t *testing.T) {
	f := newFarm(t, 2, 2)
	f.add(1, 1)
	f.settle(2)
	require.Equal(t, math.Inf(1), f.leader.Space(f.now, f.meta).Room)

	spaceWith := func(free map[string]uint64, edit func(machine string, replica *wire.ReplicaReport)) Space {
		f.editReport = func(report *wire.NodeReport) {
			report.FreeBytes = new(free[report.Node.Machine])
			for _, replica := range report.Replicas {
				replica.MergeBytes = 100
				edit(report.Node.Machine, replica)
			}
		}
		f.round()
		return f.leader.Space(f.now, f.meta)
	}
	// Each byte takes one of each disk, and half a byte more for the larger merge.
	unchanged := func(string, *wire.ReplicaReport) {}
	require.EqualValues(t, 200, spaceWith(map[string]uint64{"m0": 400, "m1": 0}, unchanged).Room)
	require.EqualValues(t, 0, spaceWith(map[string]uint64{"m0": 100, "m1": 100}, unchanged).Room)

	merging := spaceWith(map[string]uint64{"m0": 300, "m1": 0}, func(machine string, replica *wire.ReplicaReport) {
		replica.PassingBytes = 50
		if machine == "m1" && replica.Shard == 0 {
			replica.Holdings = &wire.Holdings{ByOwner: map[uint32]uint64{7: 30}}
		}
	})
	require.Equal(t, Space{Room: 200, Holdings: map[uint32]float64{7: 60}}, merging)
}

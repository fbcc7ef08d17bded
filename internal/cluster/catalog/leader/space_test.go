package leader

import (
	"math"
	"strings"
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

// withFree has each machine report so much free space.
func (f *farm) withFree(free map[string]uint64, edit func(*wire.NodeReport)) Space {
	f.editReport = func(report *wire.NodeReport) {
		report.FreeBytes = new(free[report.Node.Machine])
		edit(report)
	}
	f.round()
	f.leader.Feeders(f.now, "gateway")
	return f.leader.Space(f.now, f.meta)
}

func TestRoomGoesByTheMachinesThatAreUpAndKeepUp(t *testing.T) {
	free := map[string]uint64{"m0": 300, "m1": 3000}
	for name, fault := range map[string]func(*farm, *wire.NodeReport){
		"down":       func(_ *farm, report *wire.NodeReport) { report.Node.Down = true },
		"rebuilding": func(_ *farm, report *wire.NodeReport) { report.Replicas = nil },
		"not heard by a new leader": func(f *farm, report *wire.NodeReport) {
			report.Node.Down, f.leader.roster.nodes[report.Node.Name].freeBytes = true, nil
		},
	} {
		f := newFarm(t, 2, 2)
		f.add(1, 1)
		f.settle(2)
		require.EqualValues(t, 2000, f.withFree(free, func(*wire.NodeReport) {}).Room)
		var space Space
		for range 2 * downAfter / planEvery {
			space = f.withFree(free, func(report *wire.NodeReport) {
				if report.Node.Machine == "m1" {
					fault(f, report)
				}
			})
		}
		require.EqualValues(t, 200, space.Room, name)
	}
}

func TestTheReserveHoldsASecondRowForEachLocation(t *testing.T) {
	f := newFarm(t, 2, 1)
	f.add(1)
	f.settle(1)
	spaceWith := func(free uint64) Space {
		return f.withFree(map[string]uint64{"m0": free}, func(report *wire.NodeReport) {
			for _, replica := range report.Replicas {
				replica.MergeBytes, replica.RefilingBytes, replica.BytesPerRow = 300, 100, 170
			}
		})
	}
	require.Equal(t, Space{Room: 200, RefilingReserve: 200, BytesPerRow: 170, Holdings: map[uint32]float64{}}, spaceWith(800))
	require.EqualValues(t, 50, spaceWith(350).RefilingReserve)
}

func TestAReplicaThatHasYieldedForRoomIsBuiltElsewhere(t *testing.T) {
	f := newFarm(t, 1, 2)
	f.add(1, 1, 1)
	f.settle(2)
	short := f.layout.Placements[0].Nodes[0]
	f.editReport = func(report *wire.NodeReport) {
		report.FreeBytes = new(uint64(1000))
		if report.Node.Name == short {
			report.FreeBytes = new(uint64(150))
		}
		for _, replica := range report.Replicas {
			replica.IndexBytes = 100
			if report.Node.Name == short {
				report.WithoutRoom, replica.Pushes = []uint32{0}, map[uint64]wire.PushState{1: wire.PushState_FAILING}
			}
		}
	}
	f.settle(2)
	require.NotContains(t, f.layout.Placements[0].Nodes, short)
}

func TestAReplicaThatIsBeingBuiltCountsOnce(t *testing.T) {
	f := newFarm(t, 2, 1)
	f.add(1)
	f.settle(1)
	for _, written := range []uint64{0, 100, 300} {
		space := f.withFree(map[string]uint64{"m0": 900 - written}, func(report *wire.NodeReport) {
			report.Replicas, report.BuildingBytes = report.Replicas[:1], map[uint32]uint64{1: written}
			report.Replicas[0].IndexBytes, report.Replicas[0].MergeBytes = 300, 300
		})
		require.EqualValues(t, 200, space.Room)
	}
}

func TestProcessesThatShareADiskShareItsRoom(t *testing.T) {
	f := newFarm(t, 2, 2)
	f.add(1, 1)
	f.settle(2)
	space := f.withFree(map[string]uint64{"m0": 1000, "m1": 1000}, func(report *wire.NodeReport) { report.LoopbackDevice = new(uint64(7)) })
	require.EqualValues(t, 400, space.Room, "each byte is written twice, and half a byte more is for the larger merge")
	f.settle(2)
}

func TestAnOwnerWhoFillsOneShardHoldsAsMuchAsIfItFilledAll(t *testing.T) {
	f := newFarm(t, 8, 1)
	f.add(1, 1)
	f.settle(1)
	const filled = 5
	free := map[string]uint64{"m0": 9000, "m1": 9000}
	free[strings.TrimSuffix(f.layout.Placements[filled].Nodes[0], "-0")] -= 1000
	space := f.withFree(free, func(report *wire.NodeReport) {
		for _, replica := range report.Replicas {
			replica.IndexBytes, replica.Holdings = 100, &wire.Holdings{ByOwner: map[uint32]uint64{1: 100}}
			if replica.Shard == filled {
				replica.IndexBytes, replica.Holdings.ByOwner[2] = 1100, 1000
			}
		}
	})
	require.Equal(t, map[uint32]float64{1: 800, 2: 8000}, space.Holdings)
}

func TestANewReplicaNeedsRoomForTheReserveThatItBrings(t *testing.T) {
	for free, isGiven := range map[uint64]bool{500: false, 520: true} {
		f := newFarm(t, 2, 1)
		f.add(1)
		f.settle(1)
		f.add(1)
		f.withFree(map[string]uint64{"m0": 1000, "m1": free}, func(report *wire.NodeReport) {
			for _, replica := range report.Replicas {
				replica.IndexBytes, replica.MergeBytes, replica.RefilingBytes = 100, 300, 100
			}
		})
		require.Equal(t, isGiven, f.built > 0, free)
	}
}

package leader

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/topology"
	"github.com/spur-search/spur/internal/wire"
)

// zonedFarm has two replicas of each shard, placed on zones of so many equal machines.
func zonedFarm(t *testing.T, shards uint32, processes int, machinesByZone ...int) *farm {
	f := newFarm(t, shards, 2)
	for zone, machines := range machinesByZone {
		before := len(f.layout.Nodes)
		f.add(slices.Repeat([]int{processes}, machines)...)
		for _, n := range f.layout.Nodes[before:] {
			n.Zone = fmt.Sprint("zone", zone)
		}
	}
	f.settle(2)
	return f
}

// work returns the shards that each machine answers for in two searches, while a zone is lost.
func (f *farm) work(lostZone string) map[string]int {
	shards := map[string]int{}
	for _, replicas := range topology.Replicas(f.layout).All() {
		up := slices.DeleteFunc(slices.Clone(replicas), func(n *wire.Node) bool { return n.Zone == lostZone })
		for _, n := range up {
			shards[n.Machine] += 2 / len(up)
		}
	}
	return shards
}

func TestALostZoneGivesEachOtherMachineHalfAsMuchAgain(t *testing.T) {
	for _, c := range []struct{ machines, processes int }{{42, 8}, {336, 1}, {7, 3}, {1, 2}} {
		f := zonedFarm(t, 2016, c.processes, c.machines, c.machines, c.machines)
		require.Zero(t, f.built, "%+v: nothing moves after the first placement", c)
		calm := f.work("")
		for zone := range 3 {
			survivors := f.work(fmt.Sprint("zone", zone))
			require.Len(t, survivors, 2*c.machines)
			for machine, shards := range survivors {
				require.Equal(t, 3*calm[machine], 2*shards, "%+v: %s without zone %d", c, machine, zone)
			}
		}
	}
}

func TestASearchOfARingCallsHalfOfTheMachines(t *testing.T) {
	f := zonedFarm(t, 2016, 8, 42, 42, 42)
	for index := range 2 {
		processes, machines := map[string]bool{}, map[string]bool{}
		for _, replicas := range topology.Replicas(f.layout).All() {
			processes[replicas[index].Name], machines[replicas[index].Machine] = true, true
		}
		require.Len(t, processes, 504)
		require.Len(t, machines, 63)
	}
}

func TestARingOfUnequalZonesIsEvenAndKeepsTwinsApart(t *testing.T) {
	const shards = 240
	for sizes := range 6 * 6 * 6 * 3 {
		zones := []int{1 + sizes%6, 1 + sizes/6%6, 1 + sizes/36%6, sizes / 216}
		machines := zones[0] + zones[1] + zones[2] + zones[3]
		if 2*slices.Max(zones) > machines {
			continue
		}
		f := zonedFarm(t, shards, 2, zones...)
		require.Equal(t, 1, f.mostInAZone(), zones)
		require.Zero(t, f.built, zones)
		require.LessOrEqual(t, f.runs(), 2*machines+1, zones)
		loads := slices.Collect(maps.Values(f.work("")))
		require.LessOrEqual(t, slices.Max(loads)-slices.Min(loads), 1, zones)
	}
}

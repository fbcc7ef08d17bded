package leader

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestNewProcessesGetShardsThoughEveryMachineHasThemAll(t *testing.T) {
	f := newFarm(t, 8, 2)
	f.add(1, 1)
	f.settle(2)
	f.layout.Nodes = append(f.layout.Nodes, &wire.Node{Name: "m0-1", Machine: "m0"}, &wire.Node{Name: "m1-1", Machine: "m1"})
	require.Equal(t, []int{4, 4}, f.settle(2))
}

func TestTwoReplicasOnOneMachineDoNotCoverForEachOther(t *testing.T) {
	s := &survey{meta: &wire.Meta{Cluster: &wire.Cluster{Replicas: 2}}}
	on := func(machine string) *node { return &node{logged: &wire.Node{Machine: machine}} }
	require.Len(t, s.withoutCover([]*node{on("a"), on("a")}), 2)
	require.Empty(t, s.withoutCover([]*node{on("a"), on("a"), on("b")}))
}

func TestChangesOfTheReplicasLeaveRunsWhole(t *testing.T) {
	f := newFarm(t, 120, 2)
	f.add(slices.Repeat([]int{1}, 12)...)
	f.settle(2)
	fresh := f.runs()
	for _, replicas := range []int{3, 1, 2} {
		f.meta.Cluster.Replicas = uint32(replicas)
		f.settle(replicas)
	}
	require.Equal(t, fresh, f.runs())
}

func TestAChangeOfTheReplicasCopiesNoMoreThanItMust(t *testing.T) {
	for _, c := range []struct{ shards, machines, processes int }{{100, 7, 1}, {64, 4, 2}, {2000, 250, 4}} {
		f := newFarm(t, uint32(c.shards), 2)
		f.add(slices.Repeat([]int{c.processes}, c.machines)...)
		f.settle(2)
		f.built = 0
		for _, replicas := range []int{3, 1, 2} {
			f.meta.Cluster.Replicas = uint32(replicas)
			loads := f.settle(replicas)
			require.LessOrEqual(t, loads[1]-loads[0], 1)
		}
		require.Equal(t, 2*c.shards, f.built)
	}
}

func TestAChangeOfTheReplicasLeavesRunsWholeAcrossAnElection(t *testing.T) {
	f := newFarm(t, 120, 2)
	f.add(slices.Repeat([]int{1}, 12)...)
	f.settle(2)
	fresh := f.runs()
	f.meta.Cluster.Replicas = 3
	f.round()
	f.leader.TakeOffice(f.now)
	f.settle(3)
	require.LessOrEqual(t, f.runs(), 2*fresh)
}

func TestAChangeOfTheReplicasLeavesRunsWholeOnUnequalMachines(t *testing.T) {
	f := newFarm(t, 120, 2)
	f.add(slices.Repeat([]int{1}, 12)...)
	for i, n := range f.layout.Nodes {
		n.Weight = 1
		if i%3 == 0 {
			n.Weight = 2
		}
	}
	f.settle(2)
	fresh := f.runs()
	f.meta.Cluster.Replicas, f.built = 3, 0
	f.settle(3)
	t.Logf("%d runs became %d, with %d copies", fresh, f.runs(), f.built)
	require.LessOrEqual(t, f.runs(), fresh+len(f.layout.Nodes), "the runs were scattered")
}

func TestAThirdReplicaGivesEachUnequalMachineOneMoreRun(t *testing.T) {
	for _, c := range []struct{ shards, machinesInZone, zones int }{{120, 12, 1}, {1000, 50, 1}, {600, 10, 3}} {
		f, random := newFarm(t, uint32(c.shards), 2), rand.New(rand.NewPCG(1, 2))
		f.add(slices.Repeat([]int{1}, c.zones*c.machinesInZone)...)
		for i, n := range f.layout.Nodes {
			n.Zone, n.Weight = fmt.Sprint("zone", i%c.zones), float32(2+random.IntN(3))
		}
		f.settle(2)
		runs := f.runs()
		f.meta.Cluster.Replicas, f.built = 3, 0
		f.settle(3)
		require.LessOrEqual(t, f.runs(), runs+len(f.layout.Nodes), "%+v", c)
		require.LessOrEqual(t, f.built, c.shards*21/20, "%+v", c)
	}
}

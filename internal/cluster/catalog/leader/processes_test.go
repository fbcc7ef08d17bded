package leader

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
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
	knownbug.Expect(t, "a change of the replicas scatters each process's shards, so a search makes more calls")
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

package leader

import (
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

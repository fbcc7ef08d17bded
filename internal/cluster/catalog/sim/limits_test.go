package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func TestFirstPlacementLargerThanAnEntryAppearsWholeDespiteRestarts(t *testing.T) {
	tier.Integration(t)
	const nodes, shards, replicas = 2400, 2000, 3
	w := foundWorld(t, state.Format, nodes, &wire.Cluster{Id: cluster, Shards: shards, Replicas: replicas})
	var placements []*wire.Placement
	for round := 0; len(placements) == 0; round++ {
		require.Less(t, round, 40, "the shards are never placed")
		for i := range nodes {
			name := fmt.Sprintf("%0*d", limits.NameBytes, i)
			w.leader.Report(w.now, &wire.NodeReport{Node: &wire.Node{Name: name, Machine: name}})
		}
		w.write()
		w.restartCatalog(round%4 == 0)
		placements = w.layout().Placements
	}
	require.Len(t, placements, shards)
	used := map[string]bool{}
	for shard, p := range placements {
		require.EqualValues(t, shard, p.Shard)
		require.Len(t, p.Nodes, replicas)
		for _, name := range p.Nodes {
			used[name] = true
		}
	}
	require.Len(t, used, nodes)
}

func TestALargeBacklogIsToldApartByOwner(t *testing.T) {
	w := newWorld(t, 1, 1)
	w.nodes[0].stuck = func(*wire.Push) bool { return true }
	for i := range 3 {
		cmd := w.prepare(fmt.Sprint("o/r", i), files{"x": i})
		cmd.GetAccept().Bytes = 1 << 30
		require.Empty(t, w.run(cmd))
	}
	w.settle(4)
	require.Zero(t, w.repo("o/any").OthersPendingBytes)
	require.EqualValues(t, 2<<30, w.repo("other/any").OthersPendingBytes)
}

func TestPendingBytesLeaveOutTheLargestPush(t *testing.T) {
	w := newWorld(t, 1, 1)
	stuck := map[uint64]bool{}
	w.nodes[0].stuck = func(p *wire.Push) bool { return stuck[p.Bytes] }
	pending := func() uint64 { w.settle(4); return w.repo("o/any").PendingBytes }
	for i, step := range []struct{ bytes, want uint64 }{{500, 0}, {20, 20}, {3000, 520}, {3000, 3520}, {1, 3521}} {
		stuck[step.bytes] = true
		cmd := w.prepare(fmt.Sprint("o/r", i), files{"x": i})
		cmd.GetAccept().Bytes = step.bytes
		require.Empty(t, w.run(cmd))
		require.Equal(t, step.want, pending())
	}
	w.restartCatalog(false)
	require.EqualValues(t, 3521, pending())
	require.Empty(t, w.run(deleteRepo("o/r2")))
	require.EqualValues(t, 521, pending(), "one of the two largest is left")
	delete(stuck, 3000)
	require.EqualValues(t, 21, pending())
	clear(stuck)
	require.Zero(t, pending())
}

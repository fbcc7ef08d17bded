package placement_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/checkpoints"
	"github.com/spur-search/spur/internal/cluster/catalog/state/damage"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold/foldtest"
	"github.com/spur-search/spur/internal/cluster/catalog/state/objects"
	"github.com/spur-search/spur/internal/cluster/catalog/state/placement"
	"github.com/spur-search/spur/internal/wire"
)

func change(l *foldtest.Log, do func(*wire.Batch, *placement.Txn)) *wire.Map {
	l.Apply(func(e *fold.Entry) {
		losses := damage.NewView(&e.Rows.Reader, e.Meta, damage.Load(l.Rows()), nil, nil)
		saved := checkpoints.NewTxn(e, nil, objects.NewTxn(e, nil), checkpoints.LoadFloors(l.Rows()))
		do(e.Batch, placement.NewTxn(e, placement.Load(l.Rows(), e.Meta), &losses, saved))
	})
	return placement.Load(l.Rows(), l.Meta)
}

func record(l *foldtest.Log, process string, shards ...uint32) *wire.Map {
	return change(l, func(batch *wire.Batch, txn *placement.Txn) {
		batch.Nodes = []*wire.Node{{Name: process, Machine: "machine"}}
		for _, shard := range shards {
			batch.Placements = append(batch.Placements, &wire.Placement{Shard: shard, Nodes: []string{process}})
		}
		txn.Record()
	})
}

func TestTheFirstPlacementCountsOnlyOnceItIsWhole(t *testing.T) {
	l := foldtest.New(t)
	require.Empty(t, record(l, "a", 0).Placements)
	require.Len(t, record(l, "a", 1).Placements, 2)
}

func TestANewProcessOfADrainedMachineIsDrained(t *testing.T) {
	l := foldtest.New(t)
	record(l, "a")
	change(l, func(_ *wire.Batch, txn *placement.Txn) {
		require.Nil(t, txn.Drain(&wire.Drain{Machine: "machine", Draining: true}))
	})
	require.True(t, record(l, "b").Nodes[1].Draining)
}

func TestAParentStaysUntilItsHalvesHaveCheckpointsWhateverTheLeaderAsks(t *testing.T) {
	l := foldtest.New(t)
	record(l, "a", 0, 1)
	for range 3 {
		change(l, func(batch *wire.Batch, txn *placement.Txn) {
			require.Nil(t, txn.SetShape(&wire.SetShape{Shards: 3}))
			batch.Splits = &wire.Splits{Begun: 2, Switched: 2, Retired: 2}
			txn.AdvanceSplits()
		})
	}
	done := l.Meta.Cluster.Splits
	require.Equal(t, []uint32{1, 1, 0}, []uint32{done.Begun, done.Switched, done.Retired})
}

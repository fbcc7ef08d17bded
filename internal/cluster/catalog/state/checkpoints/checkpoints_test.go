package checkpoints_test

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/checkpoints"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold/foldtest"
	"github.com/spur-search/spur/internal/cluster/catalog/state/objects"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

type fixture struct {
	*foldtest.Log
	floors map[uint32]uint64
}

func newFixture(t *testing.T) *fixture {
	return &fixture{Log: foldtest.New(t), floors: map[uint32]uint64{}}
}

func (f *fixture) change(do func(*checkpoints.Txn, *objects.Txn)) {
	f.Apply(func(e *fold.Entry) {
		holds := objects.NewTxn(e, nil)
		do(checkpoints.NewTxn(e, &pushqueue.Backlog{}, holds, f.floors), holds)
	})
}

// commit gives a shard a checkpoint of one new object, whose name is also the checkpoint's id.
func (f *fixture) commit(shard uint32, parent string) (id string, refusal *api.Error) {
	id = f.Object("checkpoint", int(shard))
	saved := &wire.Checkpoint{Id: id, Parent: parent, Epoch: f.Meta.Epoch, Files: []*wire.CheckpointFile{{Name: "file", Parts: []string{id}}}}
	f.change(func(txn *checkpoints.Txn, _ *objects.Txn) {
		refusal = txn.Commit(&wire.CommitCheckpoint{Shard: &shard, Checkpoint: saved})
	})
	return id, refusal
}

// outlastsHorizons moves every horizon as far as it may go, and reports whether an object is still held.
func (f *fixture) outlastsHorizons(object string) bool {
	for range 2 {
		f.PassHorizon(func(e *fold.Entry, _ byte, hold rows.Key) { objects.NewTxn(e, nil).EndHold(hold) })
		f.Meta.ObjectHorizon = f.Meta.SnapshotHorizon
		f.change(func(txn *checkpoints.Txn, _ *objects.Txn) { txn.MoveBundleHorizon() })
	}
	return new(objects.NewView(f.Rows(), f.Meta, nil, nil)).IsHeld(object)
}

func TestTheTwoNewestCheckpointsAreKept(t *testing.T) {
	f := newFixture(t)
	first, _ := f.commit(0, "")
	second, _ := f.commit(0, first)
	_, refusal := f.commit(0, first)
	require.Equal(t, api.CodeBaseMismatch, refusal.Code, "another checkpoint came first")
	require.True(t, f.outlastsHorizons(first))
	_, refusal = f.commit(0, second)
	require.Nil(t, refusal)
	require.False(t, f.outlastsHorizons(first))
	require.True(t, f.outlastsHorizons(second))
	require.Equal(t, f.floors, checkpoints.LoadFloors(f.Rows()))
}

func TestABundleIsHeldUntilBothCheckpointsOfItsShardIncludeIt(t *testing.T) {
	f := newFixture(t)
	bundle := f.Object("bundle", 1)
	f.change(func(txn *checkpoints.Txn, holds *objects.Txn) {
		holds.Hold(bundle, 0)
		txn.KeepBundles(&wire.Push{Seq: 1, Shards: wire.EncodeBitmap(roaring.BitmapOf(1)), Bundles: []*wire.BundleRef{{Object: bundle}}})
	})
	first, _ := f.commit(1, "")
	require.True(t, f.outlastsHorizons(bundle))
	_, refusal := f.commit(1, first)
	require.Nil(t, refusal)
	require.False(t, f.outlastsHorizons(bundle), "shard 0 has no checkpoint, but the push didn't touch it")
}

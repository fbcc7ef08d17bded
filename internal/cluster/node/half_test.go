package node

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/wire"
)

// newQuarter returns an empty replica of shard 4, whose ancestors in a cluster that began with one shard are 1 and 0.
func newQuarter(t *testing.T) *replica {
	f := newTestHost(t).feed
	f.assignment.Store(&wire.Assignment{Cluster: &wire.Cluster{Shards: 1}})
	h := newHost(t.Context(), f, "cluster", 4)
	engine, err := shard.Open(h.dir, f.table)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	return replicaOf(t, h, engine, 0)
}

func TestAReplicaTakesOnlyItsOwnFilesFromAnAncestorsSlice(t *testing.T) {
	r, whole, own := newQuarter(t), bundle.NewBuilder(sharding.Even(1)), 0
	for i := range 40 {
		ops, blobs := addOf(fmt.Sprintln("file", i))
		id := blob.ID(ops[0].Blob)
		whole.AddOp(ops[0])
		whole.AddBlob(id, blobs[0].Content)
		if id.Shard(4) == 1 {
			own++
		}
	}
	data, ref := whole.Encode()
	r.feed.keepSlices([]*wire.StoredSlice{{Object: ref.Object, Shard: 0, Data: data[ref.HeaderLength:]}})
	push := &wire.Push{Seq: 1, Repo: 1, Bundles: []*wire.BundleRef{ref}, Shards: wire.EncodeBitmap(roaring.BitmapOf(0))}
	r.receive(update{&wire.Update{Epoch: 1, Accepted: []*wire.Push{push}}, []*roaring.Bitmap{roaring.BitmapOf(0)}})
	r.life.tasks.Wait()
	require.NotZero(t, own)
	require.EqualValues(t, own, r.engine.Stats().Blobs)
}

func TestAReplicaCanReplayWhatWasKeptForAnAncestor(t *testing.T) {
	for onlyFor, isKept := range map[uint32]bool{0: true, 1: true, 4: true, 2: false, 3: false, 9: false} {
		r := newQuarter(t)
		r.receive(update{Update: &wire.Update{Epoch: 1, OnlyFor: []uint32{onlyFor}}})
		require.Equal(t, isKept, context.Cause(r.life.ctx) == nil, "kept for %d", onlyFor)
	}
}

// slicelessFeeder finds that no bundle has a slice for anyone.
type slicelessFeeder struct{ wire.FeederClient }

func (slicelessFeeder) ReadSlice(context.Context, *wire.SliceRequest, ...grpc.CallOption) (*wire.SliceResponse, error) {
	return &wire.SliceResponse{}, nil
}

func TestAnAbsentSliceIsEmptyOnlyIfThePushHasOtherBundles(t *testing.T) {
	r := newQuarter(t)
	r.feed.feeders = newFeeders(func(string) wire.FeederClient { return slicelessFeeder{} })
	fetch := func(bundles ...*wire.BundleRef) error {
		_, err := r.fetch(t.Context(), share{&staging{push: &wire.Push{Bundles: bundles}}, bundles[0]}, 0, time.Minute)
		return err
	}
	require.ErrorIs(t, fetch(&wire.BundleRef{}), errUnreadable)
	require.NoError(t, fetch(&wire.BundleRef{}, &wire.BundleRef{}))
}

package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/wire"
)

// busyFeeder takes a second to answer, and is busy until a time.
type busyFeeder struct {
	wire.FeederClient
	until time.Time
}

func (f busyFeeder) ReadSlice(ctx context.Context, _ *wire.SliceRequest, _ ...grpc.CallOption) (*wire.SliceResponse, error) {
	if !wait.Sleep(ctx, time.Second) {
		return nil, ctx.Err()
	}
	return &wire.SliceResponse{Busy: time.Now().Before(f.until)}, nil
}

func TestAProcessWaitsForABusyFeederAtItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked, feeder := map[string]int{}, busyFeeder{until: time.Now().Add(10 * time.Second)}
		f := newFeeders(func(address string) wire.FeederClient {
			asked[address]++
			return feeder
		})
		f.settle([]string{"own", "other"})
		resp, _, err := f.readSlice(t.Context(), &wire.SliceRequest{}, 1, firstFetch)
		require.NoError(t, err)
		require.False(t, resp.Busy)
		require.Equal(t, map[string]int{"other": 1, "own": 9}, asked)
		require.Equal(t, "own", f.pick(0))
	})
}

// linedFeeder has a line for the store that never empties. So it is busy, except for a process that it feeds.
type linedFeeder struct {
	awakeFeeder
	isCutOff, feeds atomic.Bool
}

func (f *linedFeeder) ReadSlice(ctx context.Context, _ *wire.SliceRequest, _ ...grpc.CallOption) (*wire.SliceResponse, error) {
	if f.isCutOff.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(time.Second)
	return &wire.SliceResponse{Busy: !f.feeds.Load()}, nil
}

// fedByLines returns a process's feeders, with a stream that follows its pick.
func fedByLines(t *testing.T, order ...string) (*feeders, map[string]*linedFeeder) {
	byAddress := map[string]*linedFeeder{}
	for _, address := range order {
		byAddress[address] = new(linedFeeder)
	}
	f := newFeeders(func(address string) wire.FeederClient { return byAddress[address] })
	f.settle(order)
	go f.keepReturning(t.Context())
	go func() {
		for t.Context().Err() == nil {
			f.stream(t.Context(), func(ctx context.Context, client wire.FeederClient) error {
				client.(*linedFeeder).feeds.Store(true)
				defer client.(*linedFeeder).feeds.Store(false)
				<-ctx.Done()
				return ctx.Err()
			})
		}
	}()
	return f, byAddress
}

func TestAProcessLeavesAFeederThatCannotReachTheStoreWhileOthersAreBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, gateways := fedByLines(t, "own", "neighbour", "far")
		gateways["own"].isCutOff.Store(true)
		gateways["neighbour"].isCutOff.Store(true)
		for attempt := range 3 {
			require.Equal(t, "own", f.pick(0), "a store that answers nobody is no reason to leave")
			_, _, err := f.readSlice(t.Context(), &wire.SliceRequest{}, attempt, firstFetch)
			require.Error(t, err)
		}
		for _, attempt := range []int{3, 0} {
			_, _, err := f.readSlice(t.Context(), &wire.SliceRequest{}, attempt, firstFetch)
			require.NoError(t, err)
		}
		require.False(t, gateways["own"].feeds.Load())

		time.Sleep(2 * detourFor)
		require.True(t, gateways["own"].feeds.Load())
	})
}

func TestASliceThatEachFeederFailsToReadCausesOneDetour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, gateways := fedByLines(t, "own", "second", "third")
		for attempt, first := range []string{"own", "second"} {
			gateways[first].isCutOff.Store(true)
			_, _, err := f.readSlice(t.Context(), &wire.SliceRequest{}, attempt+1, firstFetch)
			require.Error(t, err)
			require.Equal(t, "second", f.pick(0))
		}
	})
}

// askedFeeder hands over each request for a slice, and answers none.
type askedFeeder struct {
	wire.FeederClient
	asked chan *wire.SliceRequest
}

func (f askedFeeder) ReadSlice(ctx context.Context, req *wire.SliceRequest, _ ...grpc.CallOption) (*wire.SliceResponse, error) {
	f.asked <- req
	<-ctx.Done()
	return nil, ctx.Err()
}

func replicaFedBy(t *testing.T, feeder wire.FeederClient) *replica {
	n := New(Config{Dir: t.TempDir()})
	t.Cleanup(n.workers.Close)
	n.feeders = newFeeders(func(string) wire.FeederClient { return feeder })
	n.feeders.settle([]string{"own"})
	f := newFeed(n, access.NewCache("", access.NewTable()), 0)
	h := newHost(t.Context(), f, "cluster", 0)
	engine, err := shard.Open(h.dir, f.table)
	require.NoError(t, err)
	r := replicaOf(t, h, engine, 0)
	t.Cleanup(func() {
		r.life.tasks.Wait()
		engine.Close()
	})
	return r
}

func TestOnlyTheReadsOfPushesThatWerePublishedWithoutAReplicaYield(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feeder := askedFeeder{asked: make(chan *wire.SliceRequest, 2)}
		r := replicaFedBy(t, feeder)
		n := r.feed
		require.True(t, n.smallLane.TryAcquire(smallStages), "the reads begin once both entries have come")
		pushes := []*wire.Push{{Seq: 1, Bundles: []*wire.BundleRef{{Object: "published"}}}, {Seq: 2, Bundles: []*wire.BundleRef{{Object: "pending"}}}}
		r.receive(update{&wire.Update{Epoch: 1, Accepted: pushes}, []*roaring.Bitmap{roaring.BitmapOf(0), roaring.BitmapOf(0)}})
		r.receive(update{Update: &wire.Update{Epoch: 2, Published: []uint64{1}}})
		n.smallLane.Release(smallStages)
		for range pushes {
			req := <-feeder.asked
			require.Equal(t, req.Bundle.Object == "published", req.Replays, req.Bundle.Object)
		}
	})
}

func TestAUsualPushDoesNotWaitBehindAnImportsBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const imported = 3 * smallStages
		feeder := askedFeeder{asked: make(chan *wire.SliceRequest, imported+1)}
		r := replicaFedBy(t, feeder)
		for seq := range uint64(imported + 1) {
			push := &wire.Push{Seq: 1 + seq, Bytes: 400 << 10, Bundles: []*wire.BundleRef{{Object: fmt.Sprint("imported-", seq)}}}
			if seq == imported {
				push.Bytes, push.Bundles[0].Object = 1000, "usual"
			}
			r.receive(update{&wire.Update{Epoch: 1 + seq, Accepted: []*wire.Push{push}}, []*roaring.Bitmap{roaring.BitmapOf(0)}})
			synctest.Wait()
		}
		var fetched []string
		for range len(feeder.asked) {
			fetched = append(fetched, (<-feeder.asked).Bundle.Object)
		}
		require.Contains(t, fetched, "usual")
	})
}

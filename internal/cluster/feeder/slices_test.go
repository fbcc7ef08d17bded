package feeder

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/topology"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
)

type countingStore struct {
	objstore.Store
	gets atomic.Int32
}

func (s *countingStore) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	s.gets.Add(1)
	return s.Store.Get(ctx, name, offset, length)
}

// ticks is a stream that hands over what is sent.
type ticks struct {
	grpc.ServerStream
	ctx  context.Context
	sent chan *wire.Tick
}

func (s ticks) Context() context.Context { return s.ctx }

func (s ticks) Send(tick *wire.Tick) error {
	s.sent <- tick
	return nil
}

func TestTicksBringEachProcessItsEntriesAndSlicesFromOneRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shards, entries = 8, 100
		store, builder, paths := &countingStore{Store: memstore.New()}, bundle.NewBuilder(sharding.Even(shards)), map[uint32]string{}
		for i := 0; len(paths) < shards; i++ {
			path := []byte{byte(i)}
			if id := blob.Oversized(path); paths[id.Shard(shards)] == "" {
				paths[id.Shard(shards)] = string(path)
				builder.AddOp(&wire.Op{Blob: id[:], Path: path})
			}
		}
		data, ref := builder.Encode()
		var err error
		ref.Object, err = store.Put(t.Context(), "c", "bundle", 1, data)
		require.NoError(t, err)

		r := New(Config{Store: store})
		var streams []ticks
		for shard := range uint32(shards) {
			stream := ticks{ctx: t.Context(), sent: make(chan *wire.Tick, entries)}
			streams = append(streams, stream)
			go func() { _ = r.Follow(&wire.FollowRequest{Shards: []uint32{shard}}, stream) }()
		}
		synctest.Wait()
		// The push touches the even shards. It is followed by another of its bundle each millisecond.
		push := &wire.Push{Bundles: []*wire.BundleRef{ref}, Shards: wire.EncodeBitmap(roaring.BitmapOf(0, 2, 4, 6))}
		require.NoError(t, r.feed.add([]*wire.Update{{Epoch: 1, Accepted: []*wire.Push{push}}}))
		synctest.Wait()
		for shard, stream := range streams {
			require.Len(t, stream.sent, 1, "a lone push goes at once")
			tick := <-stream.sent
			require.Equal(t, []int{1 - shard%2, 1 - shard%2}, []int{len(tick.Updates[0].Accepted), len(tick.Slices)})
			for _, stored := range tick.Slices {
				slice, err := bundle.DecodeSlice(ref, stored.Data)
				require.NoError(t, err)
				require.Equal(t, paths[uint32(shard)], string(slice.Ops[0].Path))
			}
		}
		require.EqualValues(t, 1, store.gets.Load())

		for epoch := uint64(2); epoch <= entries; epoch++ {
			require.NoError(t, r.feed.add([]*wire.Update{{Epoch: epoch, Accepted: []*wire.Push{push}}}))
			time.Sleep(time.Millisecond)
		}
		time.Sleep(r.tick())
		synctest.Wait()
		sent, updates := streams[0].sent, 1
		require.LessOrEqual(t, len(sent), topology.TickBurst+int(entries*time.Millisecond/r.tick()))
		for len(sent) > 0 {
			tick := <-sent
			updates += len(tick.Updates)
			require.Empty(t, tick.Slices, "the pushes that share a bundle get its slice once")
		}
		require.Equal(t, entries, updates)
	})
}

func TestATickOfOldEntriesHasOnlyTheSlicesOfPushesThatStillWait(t *testing.T) {
	const pushes = 500
	data, ref, shard := randomBundle(8, 20, 100)
	synctest.Test(t, func(t *testing.T) {
		store := &pacedStore{sameStore: sameStore{data: data}}
		f := New(Config{Store: store})
		var missed []*wire.Update
		for seq := uint64(1); seq <= pushes; seq++ {
			own := proto.CloneOf(ref)
			own.Object = fmt.Sprint("bundle-", seq)
			push := &wire.Push{Seq: seq, Bundles: []*wire.BundleRef{own}, Shards: wire.EncodeBitmap(roaring.BitmapOf(shard))}
			missed = append(missed, &wire.Update{Epoch: seq, Accepted: []*wire.Push{push}, Published: []uint64{seq - 1}})
		}
		require.NoError(t, f.feed.add(missed))
		stream := ticks{ctx: t.Context(), sent: make(chan *wire.Tick, 1)}
		go func() { _ = f.Follow(&wire.FollowRequest{Shards: []uint32{shard}}, stream) }()
		tick := <-stream.sent
		require.Len(t, tick.Updates, pushes)
		require.EqualValues(t, 1, store.gets.Load())
		require.Equal(t, fmt.Sprint("bundle-", pushes), tick.Slices[0].Object)
	})
}

func TestAFeederSaysThatItWasCutOffUntilItsLinksHaveHadTimeToReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, epoch := New(Config{}), uint64(0)
		hearFor := func(d time.Duration) {
			for began := time.Now(); time.Since(began) < d; time.Sleep(signOfLife) {
				epoch++
				require.NoError(t, f.feed.add([]*wire.Update{{Epoch: epoch}}))
			}
		}
		hearFor(time.Second)
		require.False(t, f.WasCutOff(), "a start is no cut")
		time.Sleep(outOfTouch)
		require.True(t, f.WasCutOff())
		hearFor(returnLasts / 2)
		require.True(t, f.WasCutOff())
		hearFor(returnLasts)
		require.False(t, f.WasCutOff())
	})
}

func TestAFeederReadsTheSlicesThatItsProcessesFollow(t *testing.T) {
	d := demand{followed: map[uint32]int{}}
	span := func(shard uint32) []uint32 {
		first, last := d.span(shard, sectionOf(&wire.BundleRef{Size: largeBundle}, shard))
		return []uint32{first, last}
	}
	done := d.open([]uint32{68, 69, 70, 71})
	require.Equal(t, []uint32{68, 71}, span(70))
	require.Equal(t, []uint32{5, 5}, span(5))
	d.open([]uint32{76, 77, 120, 255, 256})
	require.Equal(t, []uint32{68, 77}, span(70), "a small gap is read, and a large one isn't")
	require.Equal(t, []uint32{255, 255}, span(255))
	done()
	require.Equal(t, []uint32{76, 77}, span(76))
}

// returningZone has a feeder of a fifth of 2,000 shards, and a bundle of the size that the peak writes.
func returningZone(t *testing.T) (f *Feeder, store *pacedStore, askAll func(shards []uint32), processes [][]uint32) {
	data, ref, _ := randomBundle(2000, 200, 2000)
	require.Greater(t, len(data), 400_000)
	want, err := bundle.ReadSlices(t.Context(), sameStore{data: data}, ref, 0, 2000)
	require.NoError(t, err)
	store = &pacedStore{sameStore: sameStore{data: data}}
	f = New(Config{Store: store})
	for first := uint32(400); first < 800; first += 13 {
		processes = append(processes, []uint32{first, first + 1, first + 2, first + 3, first + 4, first + 5, first + 6, first + 7, first + 8})
	}
	askAll = func(shards []uint32) {
		for _, shard := range shards {
			resp, err := f.ReadSlice(t.Context(), &wire.SliceRequest{Bundle: ref, Shard: shard})
			require.NoError(t, err)
			require.Equal(t, want[shard], resp.Data)
		}
	}
	return f, store, askAll, processes
}

func TestAFeederThatIsBehindAsksTheStoreOnceForEachBundle(t *testing.T) {
	f, store, askAll, processes := returningZone(t)
	for _, shards := range processes {
		f.demand.open(shards)
	}
	for _, shards := range processes {
		askAll(shards)
	}
	require.EqualValues(t, 1, store.gets.Load())
}

func TestAProcessThatComesOrGoesHasNoBundleReadAgainForTheOthers(t *testing.T) {
	f, store, askAll, processes := returningZone(t)
	var leaves []func()
	for _, shards := range processes {
		leaves = append(leaves, f.demand.open(shards))
	}
	for i, shards := range processes {
		askAll(shards)
		leaves[i]()
	}
	require.EqualValues(t, 1, store.gets.Load())

	newcomer := []uint32{1500, 1501, 1502, 1503, 1504, 1505, 1506, 1507}
	f.demand.open(newcomer)
	askAll(newcomer)
	askAll(processes[0])
	require.EqualValues(t, 2, store.gets.Load())
}

func TestAFeederThatHasLostTheLeaderWaitsLittleForASilentHolder(t *testing.T) {
	for hasLeader, want := range map[bool]time.Duration{true: holderHedgeDelay, false: cutOffHedgeDelay} {
		synctest.Test(t, func(t *testing.T) {
			f := New(Config{})
			f.reports.forwarded.mark()
			time.Sleep(inTouch)
			holder := func(ctx context.Context) (slicesByShard, error) {
				for hasLeader && ctx.Err() == nil {
					f.reports.forwarded.mark()
					wait.Sleep(ctx, signOfLife)
				}
				<-ctx.Done()
				return nil, ctx.Err()
			}
			store := func(context.Context) (slicesByShard, error) { return slicesByShard{}, nil }
			began := time.Now()
			_, err := f.readFirst(t.Context(), []source{holder, store}, time.Minute)
			require.NoError(t, err)
			require.Equal(t, want, time.Since(began))
		})
	}
}

// stuckStore answers no read.
type stuckStore struct{ countingStore }

func (s *stuckStore) Get(ctx context.Context, _ string, _, _ int64) ([]byte, error) {
	s.gets.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestHugeBundlesAreReadOneAtATimeAndHoldUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &stuckStore{}
		f := New(Config{Store: store})
		var reads sync.WaitGroup
		defer reads.Wait()
		for object, size := range map[string]uint64{"a": blob.MaxSize, "b": blob.MaxSize, "c": blob.MaxSize, "usual": 1 << 20} {
			ref := &wire.BundleRef{Object: object, Size: size, HeaderLength: 100}
			reads.Go(func() { _, _ = f.ReadSlice(t.Context(), &wire.SliceRequest{Bundle: ref}) })
		}
		synctest.Wait()
		require.EqualValues(t, 2, store.gets.Load())
	})
}

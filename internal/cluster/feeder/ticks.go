package feeder

import (
	"context"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/cluster/topology"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// A tick carries up to tickBytes of slices, from bundles that have none larger than smallSlice.
	// A process asks for any other slice itself, when it has the memory.
	smallSlice, tickBytes = 512 << 10, 2 << 20
	// rememberedSlices is the bytes of a stream's last slices that aren't sent again. In an import that is two seconds of a wide cluster's.
	rememberedSlices = 1 << 20
	// slicesWait is how long a tick waits for its slices. A gateway that is slow to give them then delays only its own pushes.
	slicesWait = 50 * time.Millisecond
)

// follower is one stream of the log.
type follower struct {
	*Feeder
	stream grpc.ServerStreamingServer[wire.Tick]
	shards *roaring.Bitmap
	// after is the last epoch that was sent.
	after uint64
	// sent names the last slices.
	sent *lru.Cache[wire.SliceKey, struct{}]
}

// Follow implements wire.FeederServer.
func (f *Feeder) Follow(req *wire.FollowRequest, stream grpc.ServerStreamingServer[wire.Tick]) error {
	done := f.demand.open(req.Shards)
	defer done()
	process := &follower{Feeder: f, stream: stream, shards: roaring.BitmapOf(req.Shards...), after: req.After}
	process.sent = lru.New[wire.SliceKey, struct{}](rememberedSlices)
	ticks := rate.NewLimiter(rate.Every(f.tick()), topology.TickBurst)
	for {
		if err := ticks.Wait(stream.Context()); err != nil {
			return err
		}
		if err := process.next(stream.Context()); err != nil {
			return err
		}
		ticks.SetLimit(rate.Every(f.tick()))
	}
}

// next waits until there is something to send, and sends it.
func (f *follower) next(ctx context.Context) error {
	for {
		grew := f.feed.grew.Next()
		updates, kept := f.feed.after(f.after)
		if !kept {
			return f.sendPast(ctx)
		}
		if len(updates) > 0 {
			return f.send(updates, f.gatherSlices(ctx, updates))
		}
		if err := f.await(ctx, grew); err != nil {
			return err
		}
	}
}

// sendPast sends a page of old updates.
func (f *follower) sendPast(ctx context.Context) error {
	var updates []*update
	var readErr error
	read := make(chan struct{})
	go func() {
		defer close(read)
		updates, readErr = f.past.after(ctx, f.feed.restarts.Load(), f.after)
	}()
	if err := f.await(ctx, read); err != nil {
		return err
	}
	if readErr != nil {
		return readErr
	}
	return f.send(updates, nil)
}

// await waits for an event. It sends signs of life while the feeder hears the catalogs, since another feeder would do no better.
func (f *follower) await(ctx context.Context, event <-chan struct{}) error {
	for {
		select {
		case <-event:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(signOfLife):
		}
		if f.feed.heard.within(outOfTouch) {
			if err := f.send(nil, nil); err != nil {
				return err
			}
		}
	}
}

func (f *follower) send(updates []*update, slices []*wire.StoredSlice) error {
	if len(updates) > 0 {
		f.after = updates[len(updates)-1].Epoch
	}
	return f.stream.Send(&wire.Tick{Updates: filter(updates, f.shards), Slices: slices})
}

// gatherSlices returns the small slices that the follower needs for some updates, as far as they can be read within slicesWait.
func (f *follower) gatherSlices(ctx context.Context, updates []*update) (slices []*wire.StoredSlice) {
	ctx, cancel := context.WithTimeout(ctx, slicesWait)
	defer cancel()
	var reads sync.WaitGroup
	var mu sync.Mutex
	room := tickBytes
	for _, want := range smallSlicesOf(updates, f.shards) {
		key := wire.SliceKey{Object: want.ref.Object, Shard: want.shard}
		if _, isSent := f.sent.Get(key); isSent {
			continue
		}
		reads.Go(func() {
			span, _ := f.readSpan(ctx, &wire.SliceRequest{Bundle: want.ref, Shard: want.shard}) // The process asks for it, and hears of the failure then.
			data, found := span[want.shard]
			mu.Lock()
			defer mu.Unlock()
			if found && len(data) <= room {
				room -= len(data)
				f.sent.Add(key, struct{}{}, len(data))
				slices = append(slices, &wire.StoredSlice{Object: want.ref.Object, Shard: want.shard, Data: data})
			}
		})
	}
	reads.Wait()
	return slices
}

type wantedSlice struct {
	ref   *wire.BundleRef
	shard uint32
}

// smallSlicesOf lists the small slices that some updates' pushes have for some shards, each once.
//
// It leaves out the pushes that those updates also publish, since the cluster has gone on without this follower. After a cut they
// have a thousand bundles, which would all be read at once. The process asks for them a few at a time, by reads that yield.
func smallSlicesOf(updates []*update, shards *roaring.Bitmap) (wanted []wantedSlice) {
	listed, published := map[wire.SliceKey]bool{}, publishedBy(updates)
	for _, u := range updates {
		for i, push := range u.Accepted {
			if published[push.Seq] || len(push.Bundles) != 1 || push.Bundles[0].LargestSlice > smallSlice || !u.shards[i].Intersects(shards) {
				continue
			}
			ref := push.Bundles[0]
			for shard := range roaring.Values(roaring.And(u.shards[i], shards)) {
				key := wire.SliceKey{Object: ref.Object, Shard: shard}
				if !listed[key] {
					listed[key] = true
					wanted = append(wanted, wantedSlice{ref, shard})
				}
			}
		}
	}
	return wanted
}

// publishedBy returns the pushes that may be both accepted and published within some updates. The first can only publish earlier ones.
func publishedBy(updates []*update) map[uint64]bool {
	published := map[uint64]bool{}
	for _, u := range updates[1:] {
		for _, seq := range u.Published {
			published[seq] = true
		}
	}
	return published
}

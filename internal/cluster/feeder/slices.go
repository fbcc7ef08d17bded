package feeder

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// cachedSlices is the cache's bytes. It covers the seconds by which one feeder's processes are apart in a bulk load.
	cachedSlices = 128 << 20
	// holderHedgeDelay is how long the gateway that wrote a bundle gets before the store is asked as well. Much
	// less, and every feeder turns to the store just when a busy gateway is writing to it most.
	holderHedgeDelay = time.Second
	// cutOffHedgeDelay is the same for a feeder that has lost the leader, and so probably the leader's zone. The log has come
	// late to its processes already, and the leader waits for them for less than those two delays together.
	cutOffHedgeDelay = 200 * time.Millisecond
	// A bundle of over largeBundle holds a huge file. Each process may want another of those, so their reads share largeReads bytes.
	largeBundle, largeReads = 32 << 20, 128 << 20
	// entryOverhead is about what a cached slice costs besides its bytes, and spanOverhead what a map of them does.
	entryOverhead, spanOverhead = 64, 400
)

type slicesByShard = map[uint32][]byte

// sliceCache holds the slices that this feeder's processes need, by bundle and span of shards.
type sliceCache struct {
	cache  *lru.Cache[string, slicesByShard]
	flight singleflight.Group
	large  *semaphore.Weighted
	line   *storeLine
}

func newSliceCache() *sliceCache {
	return &sliceCache{cache: lru.New[string, slicesByShard](cachedSlices), large: semaphore.NewWeighted(largeReads), line: newStoreLine()}
}

// ReadSlice implements wire.FeederServer.
func (f *Feeder) ReadSlice(ctx context.Context, req *wire.SliceRequest) (*wire.SliceResponse, error) {
	if span, ok := f.slices.cache.Get(spanKey(f.spanOf(req.Bundle, req.Shard))); ok {
		return &wire.SliceResponse{Data: span[req.Shard]}, nil
	}
	if !f.demand.follows(req.Shard) && f.slices.line.isMoving() {
		wait.Sleep(ctx, busyAfter)
		return &wire.SliceResponse{Busy: true}, nil
	}
	patience, stop := f.slices.line.endIfBusy(ctx)
	defer stop()
	span, err := f.readSpan(patience, req)
	if errors.Is(err, errBusy) || err != nil && errors.Is(context.Cause(patience), errBusy) {
		return &wire.SliceResponse{Busy: true}, nil
	}
	data := span[req.Shard]
	if objstore.IsDamage(err) {
		data, err = bundle.ReadAlone(ctx, f.config.Store, req.Bundle, req.Shard)
	}
	if objstore.IsDamage(err) {
		return &wire.SliceResponse{Damaged: true}, nil
	}
	return &wire.SliceResponse{Data: data}, err
}

// spanOf names a bundle's slices for the followed shards around one shard.
func (f *Feeder) spanOf(ref *wire.BundleRef, shard uint32) *wire.SlicesRequest {
	first, last := f.demand.span(shard)
	return &wire.SlicesRequest{Bundle: ref, First: first, Last: last}
}

func spanKey(span *wire.SlicesRequest) string {
	return fmt.Sprint(span.Bundle.Object, " ", span.First, span.Last)
}

// readSpan returns the slices of spanOf.
func (f *Feeder) readSpan(ctx context.Context, req *wire.SliceRequest) (slicesByShard, error) {
	span := f.spanOf(req.Bundle, req.Shard)
	return f.slices.once(ctx, spanKey(span), req.Replays, func(ctx context.Context) (slicesByShard, error) {
		if req.Bundle.Size > largeBundle {
			bytes := int64(min(req.Bundle.Size, largeReads))
			if err := f.slices.large.Acquire(ctx, bytes); err != nil {
				return nil, err
			}
			defer f.slices.large.Release(bytes)
		}
		return f.load(ctx, span, req.Replays)
	})
}

type source func(context.Context) (slicesByShard, error)

// once returns what is cached under a key, or reads it for all who are waiting. No other read joins that of a replay, which may have a long wait.
func (c *sliceCache) once(ctx context.Context, key string, isReplay bool, read source) (slicesByShard, error) {
	if slices, ok := c.cache.Get(key); ok {
		return slices, nil
	}
	filled := c.flight.DoChan(fmt.Sprint(key, isReplay), func() (any, error) { return c.fill(ctx, key, read) })
	select {
	case result := <-filled:
		return result.Val.(slicesByShard), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// fill reads slices into the cache. It goes on if ctx ends, since others may be waiting for them.
func (c *sliceCache) fill(ctx context.Context, key string, read source) (slicesByShard, error) {
	// Another read may have ended since the cache was asked.
	if slices, ok := c.cache.Get(key); ok {
		return slices, nil
	}
	slices, err := read(context.WithoutCancel(ctx))
	if err != nil {
		return slices, err
	}
	size := spanOverhead + len(key)
	for _, slice := range slices {
		size += entryOverhead + len(slice)
	}
	c.cache.Add(key, slices, size)
	return slices, nil
}

// load asks the gateway that wrote a bundle, and the store if that fails or is slow.
func (f *Feeder) load(ctx context.Context, req *wire.SlicesRequest, isReplay bool) (slicesByShard, error) {
	var sources []source
	if holder := req.Bundle.Holder; holder != "" {
		sources = append(sources, func(ctx context.Context) (slicesByShard, error) {
			resp, err := wire.NewBundlesClient(f.config.Pool.Mux(holder)).ReadSlices(ctx, req)
			return resp.GetSlices(), err
		})
	}
	sources = append(sources, func(ctx context.Context) (slicesByShard, error) {
		return f.slices.line.read(ctx, isReplay, func(ctx context.Context) (slicesByShard, error) {
			return bundle.ReadSlices(ctx, f.config.Store, req.Bundle, req.First, req.Last)
		})
	})
	return f.readFirst(ctx, sources, bundle.ReadTime(req.Bundle))
}

// readFirst asks each source once the one before it has failed or is slow.
func (f *Feeder) readFirst(ctx context.Context, sources []source, limit time.Duration) (slicesByShard, error) {
	began := time.Now()
	policy := hedge.Policy{
		Peers: len(sources), Favourite: new(atomic.Int32), Once: true, Delay: cutOffHedgeDelay, Limit: limit,
		MayHedge: func() bool { return time.Since(began) >= holderHedgeDelay || !f.reports.forwarded.within(inTouch) },
	}
	ctx, cancel := context.WithTimeout(ctx, policy.Limit)
	defer cancel()
	return hedge.Call(ctx, policy, func(ctx context.Context, i int) (slicesByShard, error) {
		slices, err := sources[i](ctx)
		noteFailure(ctx, "slices", err)
		return slices, err
	})
}

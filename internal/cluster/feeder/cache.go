package feeder

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// cachedSlices is the cache's bytes. It covers the seconds by which one feeder's processes are apart in a bulk load.
	cachedSlices = 128 << 20
	// entryOverhead is about what a cached slice costs besides its bytes, and spanOverhead what a map of them does.
	entryOverhead, spanOverhead = 64, 400
)

// sliceCache holds the slices that this feeder's processes need.
//
// A span serves every shard in it, whichever processes were fed when it was read. After a fault they come and
// go one by one, and each would otherwise have all the bundles that it lacks read again for all.
type sliceCache struct {
	// Each value is replaced, never changed. adding is held for that.
	cache  *lru.Cache[section, []cachedSpan]
	adding sync.Mutex
	flight singleflight.Group
	large  *semaphore.Weighted
	line   *storeLine
}

// cachedSpan has all that a bundle holds for the shards from first to last.
type cachedSpan struct {
	first, last uint32
	slices      slicesByShard
	bytes       int
}

func (s cachedSpan) covers(first, last uint32) bool { return s.first <= first && last <= s.last }

func newSliceCache() *sliceCache {
	return &sliceCache{cache: lru.New[section, []cachedSpan](cachedSlices), large: semaphore.NewWeighted(largeReads), line: newStoreLine()}
}

// find returns a span that has a shard.
func (c *sliceCache) find(ref *wire.BundleRef, shard uint32) (slicesByShard, bool) {
	return c.findAll(ref, shard, shard)
}

func (c *sliceCache) findAll(ref *wire.BundleRef, first, last uint32) (slicesByShard, bool) {
	spans, _ := c.cache.Get(sectionOf(ref, first))
	for _, span := range spans {
		if span.covers(first, last) {
			return span.slices, true
		}
	}
	return nil, false
}

// once reads a span for all who are waiting. No other read joins that of a replay, which may have a long wait.
func (c *sliceCache) once(ctx context.Context, span *wire.SlicesRequest, isReplay bool, read source) (slicesByShard, error) {
	key := fmt.Sprintf("%s %d %d %t", span.Bundle.Object, span.First, span.Last, isReplay)
	filled := c.flight.DoChan(key, func() (any, error) { return c.fill(ctx, span, read) })
	select {
	case result := <-filled:
		return result.Val.(slicesByShard), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// fill reads a span into the cache. It goes on if ctx ends, since others may be waiting for it.
func (c *sliceCache) fill(ctx context.Context, span *wire.SlicesRequest, read source) (slicesByShard, error) {
	// Another read may have ended since the cache was asked.
	if slices, ok := c.findAll(span.Bundle, span.First, span.Last); ok {
		return slices, nil
	}
	slices, err := read(context.WithoutCancel(ctx))
	if err == nil {
		c.add(span, slices)
	}
	return slices, err
}

// add drops the spans that a new one covers.
func (c *sliceCache) add(span *wire.SlicesRequest, slices slicesByShard) {
	added := cachedSpan{first: span.First, last: span.Last, slices: slices, bytes: spanOverhead + len(span.Bundle.Object)}
	for _, slice := range slices {
		added.bytes += entryOverhead + len(slice)
	}
	key, spans, bytes := sectionOf(span.Bundle, span.First), []cachedSpan{added}, added.bytes
	c.adding.Lock()
	defer c.adding.Unlock()
	earlier, _ := c.cache.Get(key)
	for _, other := range earlier {
		if !added.covers(other.first, other.last) {
			spans, bytes = append(spans, other), bytes+other.bytes
		}
	}
	c.cache.Add(key, spans, bytes)
}

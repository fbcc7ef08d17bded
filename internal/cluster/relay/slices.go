package relay

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/lru"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// cachedSlices covers the seconds by which a range's processes differ in a bulk load.
	cachedSlices = 128 << 20
	// holderPatience is how long a gateway gets before the store is asked as well. Much
	// less, and every relay turns to the store just when a busy gateway is writing to it most.
	holderPatience = time.Second
	readTimeout    = time.Minute
	// entryOverhead is about what a cached slice costs besides its bytes.
	entryOverhead = 64
)

type slicesOfRange = map[uint32][]byte

// sliceCache reads a range's part of each bundle once.
type sliceCache struct {
	cache  *lru.Cache[string, slicesOfRange]
	flight singleflight.Group
}

func newSliceCache() *sliceCache {
	return &sliceCache{cache: lru.New[string, slicesOfRange](cachedSlices)}
}

// ReadSlices implements wire.RelayServer.
func (r *Relay) ReadSlices(ctx context.Context, req *wire.SlicesRequest) (*wire.SlicesResponse, error) {
	resp := &wire.SlicesResponse{Slices: slicesOfRange{}}
	for first := req.First - req.First%fanout.RangeSize; first <= req.Last; first += fanout.RangeSize {
		slices, err := r.readRange(ctx, req.Bundle, first)
		if err != nil {
			return nil, err
		}
		for shard, slice := range slices {
			if req.First <= shard && shard <= req.Last {
				resp.Slices[shard] = slice
			}
		}
	}
	return resp, nil
}

func (r *Relay) readRange(ctx context.Context, ref *wire.BundleRef, first uint32) (slicesOfRange, error) {
	key := fmt.Sprint(ref.Object, " ", first)
	if slices, ok := r.slices.cache.Get(key); ok {
		return slices, nil
	}
	select {
	case result := <-r.slices.flight.DoChan(key, func() (any, error) {
		slices, err := r.load(context.WithoutCancel(ctx), &wire.SlicesRequest{Bundle: ref, First: first, Last: first + fanout.RangeSize - 1})
		if err == nil {
			size := entryOverhead
			for _, slice := range slices {
				size += entryOverhead + len(slice)
			}
			r.slices.cache.Add(key, slices, size)
		}
		return slices, err
	}):
		return result.Val.(slicesOfRange), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// load asks the gateway that wrote a bundle, and the store if that one is slow or no longer has it.
func (r *Relay) load(ctx context.Context, req *wire.SlicesRequest) (slicesOfRange, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	held := make(chan slicesOfRange, 1)
	go func() {
		defer close(held)
		if req.Bundle.Holder == "" {
			return
		}
		if resp, err := wire.NewBundlesClient(r.config.Pool.Conn(req.Bundle.Holder)).ReadSlices(ctx, req); err == nil {
			held <- resp.Slices
			cancel()
		}
	}()
	select {
	case slices, ok := <-held:
		if ok {
			return slices, nil
		}
	case <-time.After(holderPatience):
	}
	slices, err := bundle.ReadSlices(ctx, r.config.Store, req.Bundle, req.First, req.Last)
	if err != nil {
		if slices, ok := <-held; ok {
			return slices, nil
		}
	}
	return slices, err
}

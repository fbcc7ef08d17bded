package relay

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// cachedSlices covers the seconds by which a range's processes differ in a bulk load.
	cachedSlices = 128 << 20
	// holderHedgeDelay is how long a gateway gets before the store is asked as well. Much
	// less, and every relay turns to the store just when a busy gateway is writing to it most.
	holderHedgeDelay = time.Second
	// loaderHedgeDelay is longer, since a loader must first read the whole bundle.
	loaderHedgeDelay = 4 * time.Second
	readTimeout      = time.Minute
	// entryOverhead is about what a cached slice costs besides its bytes.
	entryOverhead = 64
)

type slicesOfRange = map[uint32][]byte

// sliceCache holds the slices that this relay's processes need, by bundle and range of
// shards. It also holds whole bundles, if this relay is their loader (see topology.Loader).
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
	add := func(slices slicesOfRange, err error) error {
		for shard, slice := range slices {
			if req.First <= shard && shard <= req.Last {
				resp.Slices[shard] = slice
			}
		}
		return err
	}
	if req.AsLoader {
		return resp, add(r.slices.once(ctx, req.Bundle.Object, func(ctx context.Context) (slicesOfRange, error) {
			return bundle.ReadSlices(ctx, r.config.Store, req.Bundle, 0, math.MaxUint32)
		}))
	}
	loader := req.Loader
	if l := r.layout.Load(); l != nil && r.config.Place == InShardProcess {
		loader = l.Loader(req.Bundle.Object)
	}
	for next := uint64(req.First); next <= uint64(req.Last); {
		first, last := r.demand.span(uint32(next))
		next = uint64(last) + 1
		err := add(r.slices.once(ctx, fmt.Sprint(req.Bundle.Object, " ", first, last), func(ctx context.Context) (slicesOfRange, error) {
			return r.load(ctx, &wire.SlicesRequest{Bundle: req.Bundle, First: first, Last: last, AsLoader: true}, loader)
		}))
		if objstore.IsDamage(err) {
			return r.readAlone(ctx, req)
		}
		if err != nil {
			return nil, err
		}
	}
	return resp, nil
}

// readAlone reads only the slices asked for out of a damaged bundle, since the damage may be to others.
func (r *Relay) readAlone(ctx context.Context, req *wire.SlicesRequest) (*wire.SlicesResponse, error) {
	// With no size given, a small bundle that was cut short isn't asked for whole.
	ref := &wire.BundleRef{Object: req.Bundle.Object, HeaderLength: req.Bundle.HeaderLength, Salt: req.Bundle.Salt}
	slices, err := bundle.ReadSlices(ctx, r.config.Store, ref, req.First, req.Last)
	if objstore.IsDamage(err) {
		return &wire.SlicesResponse{Damaged: true}, nil
	}
	return &wire.SlicesResponse{Slices: slices}, err
}

type source func(context.Context) (slicesOfRange, error)

// once returns what is cached under a key, or reads it for all who are waiting.
func (c *sliceCache) once(ctx context.Context, key string, read source) (slicesOfRange, error) {
	if slices, ok := c.cache.Get(key); ok {
		return slices, nil
	}
	select {
	case result := <-c.flight.DoChan(key, func() (any, error) {
		// Another read may have ended since the cache was asked.
		if slices, ok := c.cache.Get(key); ok {
			return slices, nil
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readTimeout)
		defer cancel()
		slices, err := read(ctx)
		if err == nil {
			size := entryOverhead
			for _, slice := range slices {
				size += entryOverhead + len(slice)
			}
			c.cache.Add(key, slices, size)
		}
		return slices, err
	}):
		return result.Val.(slicesOfRange), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// load asks the gateway that wrote a bundle, then its loader, then the store. The
// next is asked as soon as one fails, or as well if it is slow.
func (r *Relay) load(ctx context.Context, req *wire.SlicesRequest, loader string) (slicesOfRange, error) {
	var sources []source
	if holder := req.Bundle.Holder; holder != "" {
		sources = append(sources, func(ctx context.Context) (slicesOfRange, error) {
			resp, err := wire.NewBundlesClient(r.config.Pool.Mux(holder)).ReadSlices(ctx, req)
			return resp.GetSlices(), err
		})
	}
	if loader != "" {
		sources = append(sources, func(ctx context.Context) (slicesOfRange, error) {
			resp, err := wire.NewRelayClient(r.config.Pool.Mux(loader)).ReadSlices(ctx, req)
			return resp.GetSlices(), err
		})
	}
	sources = append(sources, func(ctx context.Context) (slicesOfRange, error) {
		return bundle.ReadSlices(ctx, r.config.Store, req.Bundle, req.First, req.Last)
	})
	policy := hedge.Policy{
		Peers: len(sources), Favourite: new(atomic.Int32), Once: true,
		Delay: holderHedgeDelay, LaterDelay: loaderHedgeDelay, Limit: readTimeout,
	}
	return hedge.Call(ctx, policy, func(ctx context.Context, i int) (slicesOfRange, error) {
		slices, err := sources[i](ctx)
		noteFailure(ctx, "slices", err)
		return slices, err
	})
}

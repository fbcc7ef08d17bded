package feeder

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// holderHedgeDelay is how long the gateway that wrote a bundle gets before the store is asked as well. Much
	// less, and every feeder turns to the store just when a busy gateway is writing to it most.
	holderHedgeDelay = time.Second
	// cutOffHedgeDelay is the same for a feeder that has lost the leader, and so probably the leader's zone. The log has come
	// late to its processes already, and the leader waits for them for less than those two delays together.
	cutOffHedgeDelay = 200 * time.Millisecond
	// A bundle of over largeBundle holds a huge file. Each process may want another of those, so their reads share largeReads bytes.
	largeBundle, largeReads = 32 << 20, 128 << 20
)

var (
	sliceReads = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "spur_feeder_reads_total", Help: "Reads of a bundle's slices, from the gateway that wrote it or from the object store.",
	}, []string{"from"})
	readsFromGateway, readsFromStore = sliceReads.WithLabelValues("gateway"), sliceReads.WithLabelValues("store")
)

type slicesByShard = map[uint32][]byte

// ReadSlice implements wire.FeederServer.
func (f *Feeder) ReadSlice(ctx context.Context, req *wire.SliceRequest) (*wire.SliceResponse, error) {
	if span, ok := f.slices.find(req.Bundle, req.Shard); ok {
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

// readSpan returns a bundle's slices for the followed shards around one shard.
func (f *Feeder) readSpan(ctx context.Context, req *wire.SliceRequest) (slicesByShard, error) {
	ref, shard := req.Bundle, req.Shard
	if slices, ok := f.slices.find(ref, shard); ok {
		return slices, nil
	}
	first, last := f.demand.span(shard, sectionOf(ref, shard))
	span := &wire.SlicesRequest{Bundle: ref, First: first, Last: last}
	return f.slices.once(ctx, span, req.Replays, func(ctx context.Context) (slicesByShard, error) {
		if ref.Size > largeBundle {
			bytes := int64(min(ref.Size, largeReads))
			if err := f.slices.large.Acquire(ctx, bytes); err != nil {
				return nil, err
			}
			defer f.slices.large.Release(bytes)
		}
		return f.load(ctx, span, req.Replays)
	})
}

type source func(context.Context) (slicesByShard, error)

// load asks the gateway that wrote a bundle, and the store if that fails or is slow.
func (f *Feeder) load(ctx context.Context, req *wire.SlicesRequest, isReplay bool) (slicesByShard, error) {
	var sources []source
	if holder := req.Bundle.Holder; holder != "" {
		sources = append(sources, func(ctx context.Context) (slicesByShard, error) {
			readsFromGateway.Inc()
			resp, err := wire.NewBundlesClient(f.config.Pool.Mux(holder)).ReadSlices(ctx, req)
			return resp.GetSlices(), err
		})
	}
	sources = append(sources, func(ctx context.Context) (slicesByShard, error) {
		return f.slices.line.read(ctx, isReplay, func(ctx context.Context) (slicesByShard, error) {
			readsFromStore.Inc()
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

// Package fanout sends one request to many shards and merges their answers. A
// gateway uses it over relays, and a relay over shard processes.
//
// It never fails for want of a shard. A merged response lists the shards that
// were heard from, and the caller counts the rest as missing.
package fanout

import (
	"context"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/wire"
)

// Shards answers for some of the shards that a request names.
type Shards interface {
	Search(context.Context, *wire.SearchRequest) (*wire.SearchResponse, error)
	Fetch(context.Context, *wire.FetchRequest) (*wire.FetchResponse, error)
	Count(context.Context, *wire.CountRequest) (*wire.CountResponse, error)
	Lookup(context.Context, *wire.LookupRequest) (*wire.LookupResponse, error)
	Digest(context.Context, *wire.DigestRequest) (*wire.DigestResponse, error)
}

// Spread is Shards over peers.
type Spread struct {
	wire.UnimplementedShardsServer
	// Route returns who can answer for a shard, or nil. Shards with the same peers should share a Route.
	Route func(shard uint32) *Route
	// Hedge is how long a peer may be silent before another is asked as well.
	Hedge time.Duration
	// Declines is how many peers may answer without a shard before it is given up.
	Declines int

	hedges hedge.Budget
}

// slowHedge is for work that is expected to take long, and that nobody sits waiting for.
const slowHedge = time.Second

// Quota returns an upper bound on how many of the first limit hits come from a part of the shards.
// Blobs are placed by hash, so that number is binomial.
func Quota(limit uint32, part, all int) uint32 {
	share := float64(part) / float64(all)
	mean := float64(limit) * share
	return min(limit, uint32(mean+3*math.Sqrt(mean*(1-share))+3))
}

// shareOf returns the bytes of an answer that part of its shards or files may take. A few usual files always fit.
func shareOf(bytes uint32, part, all int) uint32 {
	const spare = 16 << 10
	return min(bytes, uint32(int(bytes)*part/max(1, all))+spare)
}

// Narrow returns a request's part for some of its shards.
func Narrow(req *wire.SearchRequest, shards []uint32) *wire.SearchRequest {
	part := &wire.SearchRequest{
		View: req.View, Shards: shards, Limit: Quota(req.Limit, len(shards), len(req.Shards)),
		After: req.After, Until: req.Until, Unranked: req.Unranked,
		BudgetUs: req.BudgetUs, FurtherUs: req.FurtherUs, BudgetMs: req.BudgetMs,
		Inline: req.Inline, InlineBytes: shareOf(req.InlineBytes, len(shards), len(req.Shards)),
		Detail: req.Detail, CountOversized: req.CountOversized,
	}
	if len(req.Resume) > 0 {
		part.Resume = pick(req.Resume, shards, map[uint32][]byte{})
	}
	return part
}

// pick copies some shards' keys into a map, and returns that.
func pick(from map[uint32][]byte, shards []uint32, into map[uint32][]byte) map[uint32][]byte {
	for _, shard := range shards {
		if key, ok := from[shard]; ok {
			into[shard] = key
		}
	}
	return into
}

// plan sends every round of a search to the same replicas, whose caches are then
// warm, and spreads searches over the replicas.
func (s *Spread) plan(view *wire.View) plan {
	p := plan{rotation: xxhash.Sum64String(view.Query) + view.ContentEpoch + view.User, hedge: s.Hedge}
	if view.Background {
		p.hedge = slowHedge
	}
	return p
}

// Search implements Shards.
func (s *Spread) Search(ctx context.Context, req *wire.SearchRequest) (*wire.SearchResponse, error) {
	parts := scatter(ctx, s, s.plan(req.View), req.Shards, func(ctx context.Context, peer *Peer, shards []uint32) (*wire.SearchResponse, error) {
		return withView(req.View, func(view *wire.View) (*wire.SearchResponse, error) {
			part := Narrow(req, shards)
			part.View = view
			return peer.client.Search(ctx, part)
		})
	})
	return mergeSearch(req, parts), nil
}

// Fetch implements Shards. A file may come twice.
func (s *Spread) Fetch(ctx context.Context, req *wire.FetchRequest) (*wire.FetchResponse, error) {
	wants := byShard(req.Wants)
	parts := scatter(ctx, s, s.plan(req.View), wants.shards(), func(ctx context.Context, peer *Peer, shards []uint32) (*wire.FetchResponse, error) {
		return withView(req.View, func(view *wire.View) (*wire.FetchResponse, error) {
			part := &wire.FetchRequest{View: view, Wants: wants.of(shards), Detail: req.Detail}
			part.MaxBytes = shareOf(req.MaxBytes, len(part.Wants), len(req.Wants))
			return peer.client.Fetch(ctx, part)
		})
	})
	merged := &wire.FetchResponse{Work: &wire.Work{}}
	for _, part := range parts {
		merged.Answered = append(merged.Answered, part.fresh...)
		merged.Files = append(merged.Files, part.resp.Files...)
		merged.Work.Add(part.resp.Work)
		merged.OutOfBudget = merged.OutOfBudget || part.resp.OutOfBudget
	}
	return merged, nil
}

// NarrowLookup returns a request's part for some of its wants.
func NarrowLookup(req *wire.LookupRequest, wants []*wire.Want) *wire.LookupRequest {
	return &wire.LookupRequest{
		History: req.History, Epoch: req.Epoch, Wants: wants, Text: req.Text, MaxBytes: req.MaxBytes, User: req.User, Background: req.Background,
	}
}

// Lookup implements Shards. A blob may come twice.
func (s *Spread) Lookup(ctx context.Context, req *wire.LookupRequest) (*wire.LookupResponse, error) {
	wants := byShard(req.Wants)
	parts := scatter(ctx, s, plan{req.Epoch, 4 * s.Hedge}, wants.shards(), func(ctx context.Context, peer *Peer, shards []uint32) (*wire.LookupResponse, error) {
		return peer.client.Lookup(ctx, NarrowLookup(req, wants.of(shards)))
	})
	merged := &wire.LookupResponse{Work: &wire.Work{}}
	for _, part := range parts {
		merged.Answered = append(merged.Answered, part.fresh...)
		merged.Found = append(merged.Found, part.resp.Found...)
		merged.Work.Add(part.resp.Work)
	}
	return merged, nil
}

// Digest implements Shards.
func (s *Spread) Digest(ctx context.Context, req *wire.DigestRequest) (*wire.DigestResponse, error) {
	parts := scatter(ctx, s, plan{req.Epoch, slowHedge}, req.Shards, func(ctx context.Context, peer *Peer, shards []uint32) (*wire.DigestResponse, error) {
		return peer.client.Digest(ctx, &wire.DigestRequest{History: req.History, Epoch: req.Epoch, Shards: shards, First: req.First, Last: req.Last})
	})
	return mergeDigests(parts), nil
}

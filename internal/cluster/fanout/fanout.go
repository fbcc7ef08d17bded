// Package fanout sends one request to the processes that hold many shards, and gathers their
// answers. A Spread asks each process itself. Owners lets several gateways share that work, in a wide cluster.
//
// It never fails for want of a shard. An answer lists the shards that
// were heard from, and a Verdict says which of the rest were only late. The others are missing.
package fanout

import (
	"context"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

// Shards answers for some of the shards that a request names. It returns by ctx's deadline, with what it has.
type Shards interface {
	Search(context.Context, *wire.SearchRequest, Patience) (*Found, Verdict)
	Fetch(context.Context, *wire.FetchRequest, Patience) (*wire.FetchResponse, Verdict)
	Count(context.Context, *wire.CountRequest, Patience) (*wire.CountResponse, Verdict)
	Lookup(context.Context, *wire.LookupRequest, Patience) (*wire.LookupResponse, Verdict)
	Digest(context.Context, *wire.DigestRequest) *wire.DigestResponse
}

// Spread implements Shards by spreading each request over the peers that hold its shards.
type Spread struct {
	// Route returns who can answer for a shard, or nil. Shards with the same peers should share a Route.
	Route func(shard uint32) *Route
	// Hedge is the delay before a call is hedged, if its request has too few other calls to compare it with.
	Hedge time.Duration

	// mapped is closed once Route knows the cluster's map, and mapOverdue once requests no longer wait for
	// that. Both are nil if Route needs no map.
	mapped, mapOverdue chan struct{}
	batcher            batcher
	surroundings       surroundings
	ways               ways
	// peers has those of the map. It is replaced, never changed.
	peers atomic.Pointer[map[peerKey]*Peer]
	// lastAnswer is the reading of clock at which a process last answered a call.
	lastAnswer atomic.Int64
}

// peerAt returns nil for a process that isn't in the map.
func (s *Spread) peerAt(key peerKey) *Peer {
	if peers := s.peers.Load(); peers != nil {
		return (*peers)[key]
	}
	return nil
}

// awaitMap is hasMap, after a wait for the first map.
func (s *Spread) awaitMap(ctx context.Context) bool {
	if s.hasMap() {
		return true
	}
	select {
	case <-s.mapped:
	case <-s.mapOverdue:
	case <-ctx.Done():
	}
	return s.hasMap()
}

// hasMap reports whether Route can be used.
func (s *Spread) hasMap() bool {
	select {
	case <-s.mapped:
		return true
	default:
		return s.mapped == nil
	}
}

// runs yields the runs of neighbours in a list of shards that have the same route, which may be nil.
func (s *Spread) runs(shards []uint32) iter.Seq2[*Route, []uint32] {
	return func(yield func(*Route, []uint32) bool) {
		for start := 0; start < len(shards); {
			route, end := s.Route(shards[start]), start+1
			for end < len(shards) && s.Route(shards[end]) == route {
				end++
			}
			if !yield(route, shards[start:end:end]) {
				return
			}
			start = end
		}
	}
}

// WayBack is how long before a call's deadline a shard process stops working, so that its answer arrives in time.
const WayBack = 100 * time.Millisecond

// slowHedge is for work that is expected to take long, and that nobody sits waiting for.
const slowHedge = time.Second

// digestWork is longer than a sound process takes for a digest, which has no budget.
const digestWork = time.Minute

func milliseconds(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }

func microseconds(us uint64) time.Duration { return time.Duration(us) * time.Microsecond }

// shareOf returns how many of an answer's bytes go to part out of all its shards or files. Each gets some to spare, since files differ.
func shareOf(bytes uint32, part, all int) uint32 {
	// However many the parts are, their spare bytes add up to no more than allSpare.
	const spare, allSpare = 16 << 10, 1 << 20
	all = max(1, all)
	return min(bytes, uint32(int(bytes)*part/all+min(spare, allSpare*part/all)))
}

// plan sends every round of a search to the same replicas, whose caches are then
// warm, and spreads searches over the replicas.
func (s *Spread) plan(view *wire.View, patience Patience) plan {
	rotation := xxhash.Sum64String(view.Query) + view.ContentEpoch + view.User
	if view.Background {
		return plan{rotation: rotation, hedge: slowHedge, patience: patience}
	}
	return plan{rotation: rotation, hedge: s.Hedge, brief: !view.LowPriority, mayBatch: true, patience: patience}
}

// Fetch implements Shards. A file may come twice.
func (s *Spread) Fetch(ctx context.Context, req *wire.FetchRequest, patience Patience) (*wire.FetchResponse, Verdict) {
	wants := byShard(req.Wants)
	parts, verdict := scatter(ctx, s, s.plan(req.View, patience), wire.ShardsOf(req.Wants), question[*wire.FetchResponse]{
		method: wire.Shards_Fetch_FullMethodName, views: newViews(req.View), newAnswer: newOf[wire.FetchResponse],
		request: func(view *wire.View, shards []uint32) mux.Message {
			part := &wire.FetchRequest{View: view, Wants: wants.of(shards), Detail: req.Detail}
			part.MaxBytes = shareOf(req.MaxBytes, len(part.Wants), len(req.Wants))
			return part
		},
	})
	merged := &wire.FetchResponse{Work: &wire.Work{}}
	for _, part := range parts {
		merged.Answered = append(merged.Answered, part.fresh...)
		merged.Files = append(merged.Files, part.resp.Files...)
		merged.Work.Add(part.resp.Work)
		merged.OutOfBudget = merged.OutOfBudget || part.resp.OutOfBudget
	}
	return merged, verdict
}

// Digest implements Shards.
func (s *Spread) Digest(ctx context.Context, req *wire.DigestRequest) *wire.DigestResponse {
	p := plan{rotation: req.Epoch, hedge: slowHedge, work: digestWork}
	parts, _ := scatter(ctx, s, p, req.Shards, question[*wire.DigestResponse]{
		method: wire.Shards_Digest_FullMethodName, newAnswer: newOf[wire.DigestResponse],
		request: func(_ *wire.View, shards []uint32) mux.Message {
			return &wire.DigestRequest{History: req.History, Epoch: req.Epoch, Hash: req.Hash, Shards: shards, First: req.First, Last: req.Last}
		},
	})
	return mergeDigests(parts)
}

func mergeDigests(parts []part[*wire.DigestResponse]) *wire.DigestResponse {
	merged := &wire.DigestResponse{}
	for _, part := range parts {
		merged.Answered = append(merged.Answered, part.fresh...)
		for _, digest := range part.resp.Digests {
			if slices.Contains(part.fresh, digest.Shard) {
				merged.Digests = append(merged.Digests, digest)
			}
		}
	}
	return merged
}

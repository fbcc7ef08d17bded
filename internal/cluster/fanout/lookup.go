package fanout

import (
	"context"

	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

// NarrowLookup returns a request's part for some of its wants.
func NarrowLookup(req *wire.LookupRequest, wants []*wire.Want) *wire.LookupRequest {
	return &wire.LookupRequest{
		History: req.History, Epoch: req.Epoch, Hash: req.Hash, Wants: wants,
		Text: req.Text, MaxBytes: req.MaxBytes, User: req.User, Background: req.Background, Anywhere: req.Anywhere,
	}
}

// Lookup implements Shards. A blob may come twice.
func (s *Spread) Lookup(ctx context.Context, req *wire.LookupRequest, patience Patience) (*wire.LookupResponse, Verdict) {
	if req.Anywhere {
		return s.lookUpAnywhere(ctx, req), Verdict{}
	}
	// Only small answers share packets.
	p := plan{rotation: req.Epoch, hedge: 4 * s.Hedge, mayBatch: !req.Text, mayRelay: !req.Text, patience: patience}
	wants := byShard(req.Wants)
	parts, verdict := scatter(ctx, s, p, wire.ShardsOf(req.Wants), question[*wire.LookupResponse]{
		method: wire.Shards_Lookup_FullMethodName, newAnswer: newOf[wire.LookupResponse],
		request: func(_ *wire.View, shards []uint32) mux.Message { return NarrowLookup(req, wants.of(shards)) },
	})
	merged := &wire.LookupResponse{Work: &wire.Work{}}
	for _, part := range parts {
		merged.Answered = append(merged.Answered, part.fresh...)
		merged.Found = append(merged.Found, part.resp.Found...)
		merged.Work.Add(part.resp.Work)
	}
	return merged, verdict
}

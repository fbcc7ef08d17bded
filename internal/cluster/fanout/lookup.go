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
	return s.lookUp(ctx, s.lookupPlan(req, patience), req, byShard(req.Wants), wire.ShardsOf(req.Wants))
}

// mayShareTheWay reports whether a lookup's answers are small, so that it can go with batches and through owners.
func mayShareTheWay(req *wire.LookupRequest) bool { return !req.Text && !req.Anywhere }

func (s *Spread) lookupPlan(req *wire.LookupRequest, patience Patience) plan {
	return plan{rotation: req.Epoch, hedge: 4 * s.Hedge, mayBatch: mayShareTheWay(req), patience: patience}
}

// lookUp asks some shards for what a request wants of them.
func (s *Spread) lookUp(ctx context.Context, p plan, req *wire.LookupRequest, wants wants, shards []uint32) (*wire.LookupResponse, Verdict) {
	parts, verdict := scatter(ctx, s, p, shards, question[*wire.LookupResponse]{
		method: wire.Shards_Lookup_FullMethodName, newAnswer: newOf[wire.LookupResponse],
		request: func(_ *wire.View, shards []uint32) mux.Message { return NarrowLookup(req, wants.of(shards)) },
	})
	answers := make([]*wire.LookupResponse, len(parts))
	for i, part := range parts {
		answers[i] = part.resp
		answers[i].Answered = part.fresh
	}
	return mergeLookups(answers), verdict
}

func mergeLookups(answers []*wire.LookupResponse) *wire.LookupResponse {
	merged := &wire.LookupResponse{Work: &wire.Work{}}
	for _, answer := range answers {
		merged.Answered = append(merged.Answered, answer.Answered...)
		merged.Found = append(merged.Found, answer.Found...)
		merged.Work.Add(answer.Work)
	}
	return merged
}

package fanout

import (
	"context"
	"sync"

	"github.com/spur-search/spur/internal/wire"
)

// lookUpAnywhere asks every replica, and not only one of each shard. It is rare, so it neither hedges nor judges a peer.
func (s *Spread) lookUpAnywhere(ctx context.Context, req *wire.LookupRequest) *wire.LookupResponse {
	if !s.awaitMap(ctx) {
		return &wire.LookupResponse{}
	}
	wants := map[*Peer][]*wire.Want{}
	for _, want := range req.Wants {
		if route := s.Route(want.Shard); route != nil {
			for _, peer := range route.Peers {
				wants[peer] = append(wants[peer], want)
			}
		}
	}
	merged := &wire.LookupResponse{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for peer, own := range wants {
		calls.Go(func() {
			resp, _ := peer.lookUp(ctx, NarrowLookup(req, own)) // A silent replica has nothing to offer.
			mu.Lock()
			defer mu.Unlock()
			merged.Found = append(merged.Found, resp.GetFound()...)
		})
	}
	calls.Wait()
	return merged
}

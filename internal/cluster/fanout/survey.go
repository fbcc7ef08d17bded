package fanout

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/wire"
)

// surveyTimeout is many times a healthy call's. A replica that takes longer counts as silent, which errs on the safe side.
const surveyTimeout = 500 * time.Millisecond

// Holders are the addresses of one shard's replicas, but for those that the catalog has given up as down.
type Holders struct {
	Answering, Silent []string
}

// Survey asks every replica of every shard whether it can answer at a point, just now.
func (r *Router) Survey(ctx context.Context, at wire.Point) []Holders {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	known := r.routes.Load()
	if known == nil {
		return nil // This gateway has had no map yet.
	}
	routes := *known
	wants := map[*Peer][]*wire.Want{}
	var anyBlob blob.ID
	for shard, route := range routes.All() {
		if route == nil || !at.Cluster.Serving().Has(shard) {
			continue
		}
		for _, peer := range route.Peers {
			if peer.read().state != down {
				wants[peer] = append(wants[peer], &wire.Want{Shard: shard, Blob: anyBlob[:]})
			}
		}
	}
	shards := make([]Holders, routes.Len())
	var mu sync.Mutex
	var calls sync.WaitGroup
	for peer, asked := range wants {
		calls.Go(func() {
			// A call that fails has answered for no shard.
			resp, _ := peer.lookUp(ctx, &wire.LookupRequest{History: at.Cluster.History(), Epoch: at.Epoch, Hash: at.Hash, Wants: asked})
			mu.Lock()
			defer mu.Unlock()
			for _, want := range asked {
				holders := &shards[routes.Span().Index(want.Shard)]
				if slices.Contains(resp.GetAnswered(), want.Shard) {
					holders.Answering = append(holders.Answering, peer.address)
				} else {
					holders.Silent = append(holders.Silent, peer.address)
				}
			}
		})
	}
	calls.Wait()
	return shards
}

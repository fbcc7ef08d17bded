package fanout

import (
	"context"
	"slices"
	"sync"
	"time"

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
	wants := map[*Peer][]uint32{}
	for shard, route := range routes.All() {
		if route == nil || !at.Cluster.Serving().Has(shard) {
			continue
		}
		for _, peer := range route.Peers {
			if peer.state() != down {
				wants[peer] = append(wants[peer], shard)
			}
		}
	}
	shards := make([]Holders, routes.Len())
	var mu sync.Mutex
	var calls sync.WaitGroup
	for peer, asked := range wants {
		calls.Go(func() {
			answered := peer.answersAt(ctx, at.Cluster.History(), at.Epoch, at.Hash, asked)
			mu.Lock()
			defer mu.Unlock()
			for _, shard := range asked {
				holders := &shards[routes.Span().Index(shard)]
				if slices.Contains(answered, shard) {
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

package fanout

import (
	"context"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

// leastTwinWait is what the visible epoch allows a twin too.
const leastTwinWait = 500 * time.Millisecond

// Rehearse has every replica prepare for a change of access, of whose Word the log knows by an epoch. It returns once a replica of each shard is
// ready or the shard is missing, and the twins have had as long again. One that isn't ready only takes longer over the change.
func (r *Router) Rehearse(ctx context.Context, change *wire.Refiling, epoch uint64) {
	routes := r.routes.Load()
	if routes == nil {
		return
	}
	var all []uint32
	byPeer := map[*Peer][]uint32{}
	for shard, route := range routes.All() {
		if route == nil {
			continue
		}
		all = append(all, shard)
		for _, peer := range route.Peers {
			byPeer[peer] = append(byPeer[peer], shard)
		}
	}
	ask := question[*wire.RehearseResponse]{
		method: wire.Shards_Rehearse_FullMethodName, newAnswer: newOf[wire.RehearseResponse],
		request: func(_ *wire.View, shards []uint32) mux.Message {
			return &wire.RehearseRequest{Shards: shards, Change: change, Epoch: epoch}
		},
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var calls sync.WaitGroup
	for peer, shards := range byPeer {
		calls.Go(func() {
			_ = mux.Invoke(ctx, peer.caller, ask.method, ask.request(nil, shards), new(wire.RehearseResponse)) // The scatter judges peers.
		})
	}
	began := time.Now()
	scatter(ctx, &r.Spread, plan{rotation: epoch, hedge: limits.RehearsalTime, work: limits.RehearsalTime}, all, ask)
	twinWait := max(leastTwinWait, time.Since(began))
	defer time.AfterFunc(twinWait, cancel).Stop()
	calls.Wait()
}

package node

import (
	"context"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/wire"
)

// rehearsalWait is several ticks. A replica that is further behind the log isn't waited for by the visible epoch either.
const rehearsalWait = time.Second

// Rehearse implements wire.ShardsServer.
func (n *Node) Rehearse(ctx context.Context, req *wire.RehearseRequest) (*wire.RehearseResponse, error) {
	resp := &wire.RehearseResponse{}
	var mu sync.Mutex
	var replicas sync.WaitGroup
	for _, number := range req.Shards {
		r, err := n.openReplica(number)
		if err != nil {
			continue
		}
		replicas.Go(func() {
			if r.rehearse(ctx, req) == nil {
				mu.Lock()
				defer mu.Unlock()
				resp.Answered = append(resp.Answered, number)
			}
		})
	}
	replicas.Wait()
	return resp, nil
}

func (r *replica) rehearse(ctx context.Context, req *wire.RehearseRequest) error {
	briefly, cancel := context.WithTimeout(ctx, rehearsalWait)
	defer cancel()
	if err := r.moved.Until(briefly, func() bool { return r.received.Load() >= req.Epoch }); err != nil {
		return err
	}
	err := r.engine.Rehearse(ctx, req.Change)
	r.retire(err)
	return err
}

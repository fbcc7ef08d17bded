package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// A replica that has left the map may have staged a push that those which stay have yet to read. If the bundle turns out
// to be lost, it has the last copy. So nothing that it had is removed until one of them is past every push that it can have seen.

const (
	// handoverTimeout ends one wait for that, so that a shard which is stuck keeps no other's folder for long.
	handoverTimeout = 30 * time.Second
	// handoverHedge is how long one replica gets before its twin is asked too. It is several ticks.
	handoverHedge = time.Second
)

// AwaitStaged implements wire.ReplicasServer.
func (n *Node) AwaitStaged(ctx context.Context, req *wire.AwaitStagedRequest) (*wire.AwaitStagedResponse, error) {
	r, err := n.openReplica(req.Shard)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.life.ctx, cancel)()
	if r.feed.history != req.History || !r.awaitStaged(ctx, req.Epoch) {
		return nil, rpc.Unavailable("the replica of shard %d hasn't staged all pushes up to epoch %d", req.Shard, req.Epoch)
	}
	return &wire.AwaitStagedResponse{}, nil
}

// awaitStaged waits for no push that comes after it has received the epoch, so a stream of them can't keep it waiting.
func (r *replica) awaitStaged(ctx context.Context, epoch uint64) bool {
	if r.position.moved.Until(ctx, func() bool { return r.position.proved.Load() && r.position.received.Load() >= epoch }) != nil {
		return false
	}
	r.mu.Lock()
	unstaged := slices.Collect(maps.Values(r.unstaged))
	r.mu.Unlock()
	for _, s := range unstaged {
		select {
		case <-s.ctx.Done():
		case <-ctx.Done():
			return false
		}
	}
	return r.life.ctx.Err() == nil // Its end is that of every staging too.
}

// awaitHandover returns nil once some replica of a shard has staged each push that was accepted by now, or the log has given that up.
// If the shard has been split, that holds for each of those that have its range now.
func (f *feed) awaitHandover(ctx context.Context, number uint32) error {
	log, err := f.askCatalog(ctx, &wire.GetCheckpointsRequest{Shard: number})
	if err != nil {
		return err
	}
	layout, err := f.Catalog.GetMap(ctx, &wire.GetMapRequest{})
	if err != nil {
		return err
	}
	for heir := range layout.Cluster.Heirs(number) {
		if err := f.awaitStagedOn(ctx, layout.UpWith(heir), heir, log.Head); err != nil {
			return err
		}
	}
	return nil
}

func (f *feed) awaitStagedOn(ctx context.Context, keepers []*wire.Node, number uint32, epoch uint64) error {
	if len(keepers) == 0 {
		return fmt.Errorf("no replica of shard %d is up", number)
	}
	policy := hedge.Policy{Peers: len(keepers), Favourite: new(atomic.Int32), Once: true, Delay: handoverHedge, Limit: handoverTimeout}
	_, err := hedge.Call(ctx, policy, func(ctx context.Context, i int) (*wire.AwaitStagedResponse, error) {
		client := wire.NewReplicasClient(f.Pool.Conn(keepers[i].Address))
		return client.AwaitStaged(ctx, &wire.AwaitStagedRequest{Shard: number, History: f.history, Epoch: epoch})
	})
	return err
}

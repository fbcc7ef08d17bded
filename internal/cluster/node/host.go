package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/wait"
	"github.com/spur-search/spur/internal/wire"
)

var discarded = promauto.NewCounter(prometheus.CounterOpts{
	Name: "spur_shard_replicas_discarded_total", Help: "Replicas restored because their disk was damaged, too old or from another history.",
})

// errUnusable marks a replica whose folder must go.
var errUnusable = errors.New("the replica can't follow this log")

// host keeps one shard's replica open, and replaces it whenever it goes bad.
type host struct {
	feed    *feed
	cluster string
	number  uint32
	dir     string
	ctx     context.Context
	cancel  context.CancelFunc
	done    chan struct{}
	// open is nil while there is no replica.
	open atomic.Pointer[replica]
}

func newHost(ctx context.Context, f *feed, cluster string, number uint32) *host {
	ctx, cancel := context.WithCancel(ctx)
	return &host{feed: f, cluster: cluster, number: number, dir: f.shardDir(number), ctx: ctx, cancel: cancel, done: make(chan struct{})}
}

// stop returns once the folder is no longer in use.
func (h *host) stop() {
	h.cancel()
	<-h.done
}

func (h *host) run() {
	defer close(h.done)
	for failures := 0; ; {
		err := h.runReplica(failures)
		if h.ctx.Err() != nil {
			return
		}
		if errors.Is(err, shard.ErrDamaged) || errors.Is(err, errUnusable) || isExpired(err) {
			slog.Warn("discarding a replica", "shard", h.number, "reason", err)
			discarded.Inc()
			failures++
			err = os.RemoveAll(h.dir)
		}
		if err != nil {
			slog.Warn("can't open a replica yet", "shard", h.number, "error", err)
		}
		wait.Sleep(h.ctx, retryPause)
	}
}

func (h *host) runReplica(failures int) error {
	if err := h.restore(failures); err != nil {
		return err
	}
	engine, err := shard.Open(h.dir, h.feed.table)
	if err != nil {
		return err
	}
	defer engine.Close()
	// The table is newer than anything that this process or its forerunners have applied.
	if at := engine.Position(); at.Epoch > 0 && (at.Cluster != h.cluster || at.Shard != h.number || at.Epoch > h.feed.table.Epoch()) {
		return fmt.Errorf("%w: it is shard %d of cluster %s at epoch %d", errUnusable, at.Shard, at.Cluster, at.Epoch)
	}
	r := newReplica(h, engine)
	h.open.Store(r)
	defer h.open.Store(nil)
	return r.run()
}

// restore downloads a checkpoint if the folder is absent and the shard has one.
func (h *host) restore(failures int) error {
	if _, err := os.Stat(h.dir); err == nil {
		return nil
	}
	kept, err := h.feed.Catalog.GetCheckpoints(h.ctx, &wire.GetCheckpointsRequest{Shard: h.number})
	if err != nil || len(kept.List) == 0 {
		return err
	}
	if err := h.feed.advanced.Until(h.ctx, func() bool { return h.feed.table.Epoch() >= kept.List[0].Epoch }); err != nil {
		return err
	}
	// If a restored replica goes bad too, the fault may be in the newest checkpoint.
	list := kept.List
	if failures > 0 && failures%2 == 0 {
		list = list[len(list)-1:]
	}
	if err := h.feed.restores.Acquire(h.ctx, 1); err != nil {
		return err
	}
	defer h.feed.restores.Release(1)
	slog.Info("restoring a replica", "shard", h.number, "epoch", list[0].Epoch)
	_, err = checkpoint.Replace(h.ctx, h.feed.Store, list, h.dir)
	if errors.Is(err, checkpoint.ErrDamaged) && kept.LogFloor == 0 {
		return nil // The whole log is still there.
	}
	return err
}

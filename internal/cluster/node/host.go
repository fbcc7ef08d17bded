package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/storeproof"
	"github.com/spur-search/spur/internal/index/room"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/wire"
)

var discarded = promauto.NewCounter(prometheus.CounterOpts{
	Name: "spur_shard_replicas_discarded_total", Help: "Replicas restored because their disk was damaged, too old or from another history.",
})

// Why a replica is retired, besides shard.ErrDamaged.
var (
	errForeign = errors.New("the replica is from another history")
	errTooOld  = errors.New("the log no longer reaches back to the replica")
	// errOvertaken leaves the folder good, in case the checkpoint can't be had.
	errOvertaken = errors.New("a checkpoint is past the push that the replica can't read")
	// errOutrun does too, in case the twin can't be copied.
	errOutrun = errors.New("a twin is so far ahead that a copy is quicker than the log")
)

// host keeps one shard's replica open, and replaces it whenever it goes bad.
type host struct {
	feed    *feed
	cluster string
	number  uint32
	dir     string
	descent
	ctx    context.Context
	cancel context.CancelFunc
	done   chan struct{}
	// open is nil while there is no replica.
	open atomic.Pointer[replica]
	// unrestorable is set once it is sure that neither the folder nor any checkpoint is whole.
	unrestorable atomic.Bool
	// unbuilt says that the last attempt to prepare the folder failed, and not for damage, which any other process would meet too.
	unbuilt atomic.Bool
	// shortcutFailed says that a replica was retired with errOutrun in vain. The next ones replay the log undisturbed.
	shortcutFailed atomic.Bool
	shortage       shortage
	// checkpointStore is what restores and salvages read.
	checkpointStore *impatientStore
}

func newHost(ctx context.Context, f *feed, cluster string, number uint32) *host {
	ctx, cancel := context.WithCancel(ctx)
	h := &host{feed: f, cluster: cluster, number: number, dir: f.shardDir(number), ctx: ctx, cancel: cancel, done: make(chan struct{})}
	h.checkpointStore = newImpatientStore(f.Store, h.probeStore)
	h.descent = descentOf(f.assignment.Load().GetCluster(), number)
	return h
}

// provedReplica returns the replica if there is one that may speak for the shard, or else nil.
func (h *host) provedReplica() *replica {
	r := h.open.Load()
	if r == nil || !r.position.proved.Load() {
		return nil
	}
	return r
}

// stop returns once the folder is no longer in use.
func (h *host) stop() {
	h.cancel()
	<-h.done
}

func (h *host) run() {
	defer close(h.done)
	if err := h.removeLeftovers(); err != nil {
		slog.Warn("can't remove what a crash left beside a replica", "shard", h.number, "error", err)
	}
	folder := &restorer{host: h}
	for {
		kept, err := folder.prepare()
		h.noteIfFull(room.Copies, err)
		h.unbuilt.Store(err != nil && !errors.Is(err, checkpoint.ErrDamaged))
		if err == nil {
			err = h.runReplica(kept, folder.isNew)
			folder.note(err)
		}
		if h.ctx.Err() != nil {
			return
		}
		slog.Warn("a replica is out of service", "shard", h.number, "reason", err)
		pause := retryPause
		if durable.IsFull(err) {
			pause = roomPause
		}
		wait.Sleep(h.ctx, pause)
	}
}

// runReplica returns why the replica couldn't be opened, or was retired. isNew says that its folder was just downloaded.
func (h *host) runReplica(kept *wire.GetCheckpointsResponse, isNew bool) error {
	engine, err := shard.Open(h.dir, h.feed.table)
	if err != nil {
		return err
	}
	defer engine.Close()
	engine.SetAccount(h.feed.account)
	h.shortage.end()
	if at := engine.Position(); h.feed.foreign(at, h.cluster, h.number) {
		return fmt.Errorf("%w: it is shard %d of cluster %s at epoch %d", errForeign, at.Shard, at.Cluster, at.Epoch)
	}
	if err := engine.Folder.Warm(h.ctx); err != nil {
		return err
	}
	sliceLog, err := openSliceLog(h.dir, kept.Head)
	if err != nil {
		return err
	}
	r := newReplica(h, engine, sliceLog, kept.Head)
	r.lastLoss.Store(kept.LastLoss)
	r.keeper.unstored.Store(kept.Renewal.GetUnstored())
	if kept.Renewal != nil || kept.SplitWaits {
		r.keeper.askToRenew()
	}
	r.cold.Store(isNew && r.queriesToWarm() > 0)
	h.open.Store(r)
	defer h.open.Store(nil)
	return r.run()
}

// foreign reports whether a folder can't be this shard's at any point of this log.
// The table is newer than anything that this process or its forerunners have applied.
func (f *feed) foreign(at shard.Position, cluster string, number uint32) bool {
	return at.Epoch > 0 && (at.Cluster != cluster || at.Shard != number || at.Epoch > f.table.Epoch())
}

// predatesRecovery reports whether a folder may hold what a recovery lost.
func (f *feed) predatesRecovery(at shard.Position) bool {
	return at.Epoch > 0 && f.table.Epoch() >= at.Epoch+wire.GenerationGap
}

func (h *host) checkpoints(ctx context.Context, unreadable ...*wire.LostPush) (*wire.GetCheckpointsResponse, error) {
	return h.feed.askCatalog(ctx, &wire.GetCheckpointsRequest{Shard: h.number, Unreadable: unreadable})
}

// submit runs a command, unless the log has become another history's, or this process's store isn't the cluster's.
func (h *host) submit(ctx context.Context, cmd *wire.Command) (*wire.Result, error) {
	cmd.History = h.feed.history
	cmd.MadeAt, cmd.MadeAtHash = h.feed.table.Position()
	return h.feed.prover.Submit(ctx, storeproof.Catalog{Marker: h.storeMarker, Submit: h.feed.Catalog.Submit}, cmd)
}

func (h *host) storeMarker(ctx context.Context) (*wire.StoreMarker, error) {
	kept, err := h.checkpoints(ctx)
	return kept.GetStoreMarker(), err
}

// probeStore returns nil if this process's store is the cluster's and no copy of it, and works. Only then is what it lacks lost.
func (h *host) probeStore(ctx context.Context) error {
	marker, err := h.storeMarker(ctx)
	if err != nil {
		return err
	}
	return archive.Probe(ctx, h.feed.Store, h.cluster, marker, h.feed.Catalog.FindObject)
}

// askForCheckpoints logs that the shard's checkpoints must be taken anew.
func (h *host) askForCheckpoints(ctx context.Context, why *wire.RenewCheckpoints) error {
	why.Shards = []uint32{h.number}
	_, err := h.submit(ctx, &wire.Command{Kind: &wire.Command_RenewCheckpoints{RenewCheckpoints: why}})
	return err
}

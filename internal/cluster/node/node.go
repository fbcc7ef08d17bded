// Package node is the shard process. It hosts the replicas that the catalog
// assigns to it, keeps each in step with the log, and answers for them.
//
// Its disk is a cache. A replica that is absent, too old, damaged or from another
// history is copied from a twin, or else restored from a checkpoint. It then replays the
// log, and until it has applied the epoch that a request names it is left out of the answer.
//
// It also repairs the store: a good replica takes new checkpoints in place of those that
// are damaged or need a bad bundle. It goes on without some data only when the log says so.
package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/base/workers"
	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/cluster/storeproof"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/room"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// retryPause spaces out attempts at something that has just failed.
	retryPause = 250 * time.Millisecond
	// smallStages is how many small slices are fetched and staged at once. Most of their time is the fetch.
	smallStages = 32
	// leastMerges may be under way at once, so that long ones keep no other replica from its short ones. They take turns on the cores.
	leastMerges = 8
	// restores bounds the downloads, each of which is itself parallel.
	restores = 2
	// calmProbeEvery is how late an overload may be noticed. A gateway takes as long to average the reports of one.
	calmProbeEvery = 50 * time.Millisecond
)

// Config describes a shard process.
type Config struct {
	// Self gives its name, machine and address.
	Self *wire.Node
	// Dir is its own disk.
	Dir             string
	Catalog         *catalogclient.Client
	Pool            *rpc.Pool
	Store           objstore.Store
	CheckpointEvery time.Duration
	// ScrubEvery is how long one pass over a replica's files takes, and one over its checkpoints.
	ScrubEvery time.Duration
	// Cores is its share of its machine's cores. Zero stands for all that Go uses.
	Cores float64
}

// Node is a shard process.
type Node struct {
	wire.UnimplementedShardsServer
	wire.UnimplementedReplicasServer
	wire.UnimplementedTablesServer
	Config
	feeders *feeders
	prover  *storeproof.Prover
	// delivered holds the slices that came with the log, until they are staged.
	delivered *lru.Cache[wire.SliceKey, []byte]
	readers   *readerCache
	// workers stage, apply and merge for all replicas.
	workers *workers.Pool
	// Small pushes have a lane of their own, so they never queue behind a large one.
	smallLane, bulkLane, largeLane, merges, restores *semaphore.Weighted
	// uploading admits one checkpoint at a time, so that a slow store isn't sent ever more.
	uploading *semaphore.Weighted
	// copying paces the bytes of all the copies that it sends to twins.
	copying *rate.Limiter
	// copies bounds those that it receives. They don't wait behind restores, which a slow store may hold up.
	copies *semaphore.Weighted
	// spareCopies spreads out those of them that can wait.
	spareCopies sparseTurns
	// account is that of its disk, and disk is never nil.
	account *room.Account
	disk    atomic.Pointer[diskState]
	// cuts admits one seed at a time, each of which takes a parent's memory and disk. No restore waits for them.
	cuts *semaphore.Weighted

	// table is nil while the access table is being loaded.
	table atomic.Pointer[access.Table]
	// seenAtLoad is the newest entry on its disk while it waits to join the log, and then the zero seen. It is nil until the disk has been read.
	seenAtLoad atomic.Pointer[seen]
	// hosted is replaced, never changed.
	hosted     atomic.Pointer[map[uint32]*host]
	assignment atomic.Pointer[wire.Assignment]
	assigned   wait.Signal
	briefing   atomic.Pointer[wire.Briefing]
	// progress fires when a replica has something new to report.
	progress wait.Signal
	probe    sched.Probe
	recent   recentQueries
	speed    speedometer
}

// New returns a node that answers for no shard until Run has loaded it.
func New(config Config) *Node {
	config.Cores = cmp.Or(config.Cores, float64(runtime.GOMAXPROCS(0)))
	cores := max(1, int(config.Cores+0.5))
	sched.Process.SetCores(cores)
	n := &Node{
		Config: config, readers: newReaderCache(), account: newAccount(config.Dir),
		smallLane: semaphore.NewWeighted(smallStages), bulkLane: semaphore.NewWeighted(smallStages), largeLane: semaphore.NewWeighted(largeBytes),
		merges: semaphore.NewWeighted(int64(max(leastMerges, cores))), restores: semaphore.NewWeighted(restores), uploading: semaphore.NewWeighted(1),
	}
	n.feeders = newFeeders(func(address string) wire.FeederClient { return wire.NewFeederClient(config.Pool.Mux(address)) })
	n.copying = rate.NewLimiter(rate.Limit(copyRate*config.Cores), copyBurst)
	n.copies = semaphore.NewWeighted(int64(max(restores, cores)))
	n.spareCopies = sparseTurns{semaphore.NewWeighted(1)}
	n.cuts = semaphore.NewWeighted(1)
	n.workers = workers.NewPool(2 * smallStages)
	n.disk.Store(&diskState{})
	n.probe.WhenCalm = calmProbeEvery
	n.prover = storeproof.New(config.Store)
	n.delivered = lru.New[wire.SliceKey, []byte](deliveredBytes)
	n.hosted.Store(&map[uint32]*host{})
	return n
}

// Register adds its services to a server.
func (n *Node) Register(server grpc.ServiceRegistrar) {
	wire.RegisterShardsServer(server, n)
	wire.RegisterReplicasServer(server, n)
	wire.RegisterTablesServer(server, n)
}

// Run hosts replicas until ctx ends, or the cluster has a format that this release doesn't know.
func (n *Node) Run(ctx context.Context) error {
	stopProbe, err := n.probe.Start()
	if err != nil {
		return err
	}
	defer stopProbe()
	defer n.workers.Close()
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() { n.report(ctx) })
	background.Go(func() { n.feeders.keepReturning(ctx) })
	background.Go(func() { n.feeders.discover(ctx, n.emptyReport(), n.Catalog.Report) })
	for ok := true; ok; ok = wait.Sleep(ctx, retryPause) {
		f, err := n.loadTable(ctx)
		if err == nil {
			err = n.hostWith(ctx, f)
		}
		if errors.Is(err, release.ErrOutdated) {
			return err
		}
		if ctx.Err() == nil {
			slog.Warn("loading the access table again", "reason", err)
		}
	}
	return nil
}

// hostWith follows the assignment for as long as the log can keep a table current.
func (n *Node) hostWith(ctx context.Context, f *feed) error {
	ctx, cancel := context.WithCancelCause(ctx)
	n.table.Store(f.table)
	defer n.table.Store(nil)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { cancel(f.run(ctx)) })
	tasks.Go(func() { cancel(f.watchHistory(ctx)) })
	tasks.Go(func() { keepTable(ctx, f.cache) })
	tasks.Go(func() { f.keepSeen(ctx) })
	tasks.Go(func() { f.keepMerging(ctx) })
	tasks.Go(func() { f.keepAuditing(ctx) })
	tasks.Go(func() { f.keepFindingOwners(ctx) })
	tasks.Go(func() { f.keepDroppingRescued(ctx) })
	tasks.Go(func() { f.keepOffering(ctx) })
	defer n.hosted.Store(&map[uint32]*host{})
	stopDropping := func() {}
	defer func() { stopDropping() }()
	for last := (*wire.Assignment)(nil); ; {
		if err := n.assigned.Until(ctx, func() bool { return n.assignment.Load() != last }); err != nil {
			return err
		}
		last = n.assignment.Load()
		if last.Cluster.History() != f.history {
			continue // One of the two is about to be replaced.
		}
		stopDropping()
		before, hosted := *n.hosted.Load(), map[uint32]*host{}
		for _, shard := range last.Shards {
			hosted[shard] = before[shard]
			if hosted[shard] == nil {
				h := newHost(ctx, f, last.Cluster.Id, shard)
				hosted[shard] = h
				tasks.Go(h.run)
			}
		}
		n.hosted.Store(&hosted)
		for shard, h := range before {
			if hosted[shard] == nil {
				h.stop()
			}
		}
		stopDropping = f.startDroppingStrays(ctx, last.Cluster.Id, hosted)
	}
}

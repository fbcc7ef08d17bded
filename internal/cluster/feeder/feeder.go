// Package feeder is the part of a gateway that stands between shard processes and the rest of the cluster,
// so that catalogs and the object store have tens of clients and not thousands. It passes the log and
// slices to the processes that ask, and their progress back, in ticks.
//
// A feeder holds only caches, and any can feed any process: package topology says which should. One
// that loses touch with the catalogs falls silent, and its processes move to another.
package feeder

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/cluster/topology"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// Silence is how long a shard process waits for a sign of life with the log before it changes feeder.
	Silence = 800 * time.Millisecond
	// signOfLife is the time after which an idle stream gets an empty tick. The log's own heartbeat normally comes sooner.
	signOfLife = 300 * time.Millisecond
	// BriefingSilence and briefingLife are the same for briefings, which matter only while a process follows no log.
	BriefingSilence, briefingLife = 2500 * time.Millisecond, time.Second
	// outOfTouch is how long a feeder goes without the catalogs before it falls silent. It outlasts
	// an election among them, during which another feeder would do no better.
	outOfTouch = 2 * time.Second
	// inTouch is how lately a feeder must have reached the catalogs to take on a process. It is well within outOfTouch,
	// so that by the time one feeder behind a cut link drops its processes, the others there turn them away.
	inTouch = time.Second
	// returnLasts is how long after a cut a gateway may still lack links. On 498 machines the last returned within 12 s.
	returnLasts = 15 * time.Second
)

// Config connects a feeder.
type Config struct {
	// Address is how shard processes reach it.
	Address string
	// Zone is its gateway's, or empty.
	Zone    string
	Catalog *catalogclient.Client
	Pool    *rpc.Pool
	Store   objstore.Store
	// Adopt is given each new map, one at a time.
	Adopt func(*wire.Map)
	// List is given the addresses of all gateways, sorted, whenever they change.
	List func(gateways []string)
	// Stopping is closed once its gateway has been told to stop.
	Stopping <-chan struct{}
}

// Feeder is safe for concurrent use.
type Feeder struct {
	wire.UnimplementedFeederServer
	config Config
	demand demand

	feed    feed
	past    *past
	reports reports
	slices  *sliceCache
	// topology is nil until the first map has come.
	topology atomic.Pointer[topology.Topology]
	// feeders lists all feeders. It is nil until the leader has first answered.
	feeders atomic.Pointer[topology.Gateways]
	// catalogs lists the addresses of those that run. It is set before feeders.
	catalogs atomic.Pointer[[]string]
	// briefingChanged fires when topology, feeders or catalogs has changed.
	briefingChanged wait.Signal
}

// New returns a feeder, which serves once Run has reached a catalog.
func New(config Config) *Feeder {
	f := &Feeder{config: config, past: newPast(config.Catalog.Follow), slices: newSliceCache()}
	f.reports.latest = map[string]*wire.NodeReport{}
	f.demand.followed = map[uint32]int{}
	return f
}

// Register adds the feeder's service to a server.
func (f *Feeder) Register(server grpc.ServiceRegistrar) { wire.RegisterFeederServer(server, f) }

// Run follows the catalogs until ctx ends, or the cluster has a format that this release doesn't know.
func (f *Feeder) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	defer loops.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	loops.Go(func() { f.lookForCut(ctx) })
	loops.Go(func() { f.followMap(ctx) })
	loops.Go(func() { f.forwardReports(ctx) })
	loops.Go(func() { f.showReach(ctx) })
	return f.followLog(ctx)
}

// lookForCut lets the gateway refuse requests at once while it is cut off.
func (f *Feeder) lookForCut(ctx context.Context) {
	for wait.Sleep(ctx, catalogclient.LookEvery) {
		f.config.Catalog.LookForCut(ctx, f.config.Address, f.feed.isSilentFor(catalogclient.LogSilence))
	}
}

// WasCutOff reports whether the feeder has lost the log, or has only just got it back.
func (f *Feeder) WasCutOff() bool {
	return f.feed.isSilentFor(outOfTouch) || f.feed.resumed.within(returnLasts)
}

// tick returns the cluster's topology.Tick.
func (f *Feeder) tick() time.Duration { return topology.Tick(f.topology.Load().Processes()) }

// lastTime records when something last happened.
type lastTime struct{ at atomic.Pointer[time.Time] }

func (t *lastTime) mark() { t.at.Store(new(time.Now())) }

func (t *lastTime) within(d time.Duration) bool {
	at := t.at.Load()
	return at != nil && time.Since(*at) < d
}

// Package relay stands between shard processes and the rest of the cluster, so
// that catalogs, gateways and the object store have tens of clients and not
// thousands. It passes on the log, slices and progress, and fans queries out.
//
// A relay holds only caches, and any relay can serve any shard. One that loses
// touch with the catalogs falls silent, and its processes move to another.
package relay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/cluster/catalog"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wait"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// Silence is how long a shard process waits for a sign of life before it changes relay.
	Silence = 800 * time.Millisecond
	// signOfLife is longer than the log's heartbeat, which normally serves as one.
	signOfLife = 300 * time.Millisecond
	// outOfTouch outlasts an election among catalogs, which another relay couldn't help with.
	outOfTouch = 2 * time.Second
	// nodeHedge is about ten times a healthy shard request.
	nodeHedge = 25 * time.Millisecond
	// anyReplica is more replicas than a shard ever has.
	anyReplica = 16
)

// Config connects a relay.
type Config struct {
	// Address is where others reach it. It is empty inside a gateway, which is asked for all shards and so prefers none.
	Address string
	Catalog *catalog.Client
	Pool    *rpc.Pool
	Store   objstore.Store
}

// Relay is safe for concurrent use.
type Relay struct {
	wire.UnimplementedRelayServer
	config Config
	spread *fanout.Spread

	feed    feed
	reports reports
	slices  *sliceCache
	// layout is nil until the first map has come.
	layout     atomic.Pointer[layout]
	mapChanged wait.Signal
}

// New returns a relay, which serves once Run has reached a catalog.
func New(config Config) *Relay {
	r := &Relay{config: config, slices: newSliceCache()}
	r.reports.latest = map[string]*wire.NodeReport{}
	r.spread = &fanout.Spread{Route: r.route, Hedge: nodeHedge, Declines: anyReplica}
	return r
}

// Shards reaches the shard processes through this relay.
func (r *Relay) Shards() fanout.Shards { return r.spread }

// Register adds the Relay and Shards services to a server.
func (r *Relay) Register(server grpc.ServiceRegistrar) {
	wire.RegisterRelayServer(server, r)
	wire.RegisterShardsServer(server, r.spread)
}

// Run follows the catalogs until ctx ends.
func (r *Relay) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	loops.Go(func() { r.followLog(ctx) })
	loops.Go(func() { r.followMap(ctx) })
	loops.Go(func() { r.forwardReports(ctx) })
	loops.Wait()
	return nil
}

// touch records when something last worked.
type touch struct{ at atomic.Pointer[time.Time] }

func (t *touch) mark() { t.at.Store(new(time.Now())) }

func (t *touch) recent() bool {
	at := t.at.Load()
	return at != nil && time.Since(*at) < outOfTouch
}

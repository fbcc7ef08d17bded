// Package relay stands between shard processes and the rest of the cluster, so
// that catalogs, gateways and the object store have tens of clients and not
// thousands. It passes on the log, slices and progress, and fans queries out.
//
// A relay holds only caches, and any relay can serve any shard. One that loses
// touch with the catalogs falls silent, and its processes move to another.
//
// Every shard process has one, and package topology says which of them are used.
package relay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// Silence is how long a shard process waits for a sign of life before it changes relay.
	Silence = 800 * time.Millisecond
	// signOfLife is longer than the log's heartbeat, which normally serves as one.
	signOfLife = 300 * time.Millisecond
	// outOfTouch outlasts an election among catalogs, which another relay couldn't help with.
	outOfTouch = 2 * time.Second
)

// Place is where a relay runs.
type Place int

const (
	// InGateway carries its gateway's searches, and may serve shard processes that name it as their relay.
	InGateway Place = iota
	// Dedicated is a process of its own, which gateways and shard processes name.
	Dedicated
	// InShardProcess calls the catalogs only while some process uses it as its feeder.
	InShardProcess
)

// Config connects a relay.
type Config struct {
	Place   Place
	Catalog *catalogclient.Client
	Pool    *rpc.Pool
	Store   objstore.Store
}

// Relay is safe for concurrent use.
type Relay struct {
	wire.UnimplementedRelayServer
	wire.UnimplementedBriefingsServer
	config Config
	router *fanout.Router
	demand demand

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
	r.router, r.demand.followed = fanout.NewRouter(config.Pool), map[uint32]int{}
	return r
}

// Shards reaches the shard processes through this relay.
func (r *Relay) Shards() fanout.Shards { return &r.router.Spread }

// Register adds the relay's services to a server.
func (r *Relay) Register(server grpc.ServiceRegistrar) {
	wire.RegisterRelayServer(server, r)
	wire.RegisterBriefingsServer(server, r)
	fanout.RegisterRelayed(server, r.router)
}

// Run follows the catalogs until ctx ends.
func (r *Relay) Run(ctx context.Context) error {
	if r.config.Place == InShardProcess {
		r.demand.serve(ctx, r.follow)
	} else {
		r.follow(ctx)
	}
	return nil
}

func (r *Relay) follow(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { r.followLog(ctx) })
	loops.Go(func() { r.followMap(ctx) })
	loops.Go(func() { r.forwardReports(ctx) })
	loops.Wait()
	// By the next time that it is used, all of this is out of date.
	r.layout.Store(nil)
	r.feed.forget()
	r.reports.take()
}

// touch records when something last worked.
type touch struct{ at atomic.Pointer[time.Time] }

func (t *touch) mark() { t.at.Store(new(time.Now())) }

func (t *touch) recent() bool {
	at := t.at.Load()
	return at != nil && time.Since(*at) < outOfTouch
}

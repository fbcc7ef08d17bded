package fanout

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/cluster/topology"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// nodeHedge is several times as long as a healthy call.
	nodeHedge = 20 * time.Millisecond
	// firstMapWait is how long after a gateway starts its requests wait for the map, which usually takes milliseconds.
	firstMapWait = 2 * time.Second
)

// Router is a Spread over the processes of a map. While it has none, every shard is late.
type Router struct {
	Spread
	dial func(address string) mux.Caller
	// machines has the twinless latencies of the last map, by the names of their machines.
	machines map[string]*recent
	routes   atomic.Pointer[sharding.Table[*Route]]
}

type peerKey struct{ name, address string }

func keyOf(node *wire.Node) peerKey { return peerKey{node.Name, node.Address} }

// NewRouter returns a Router that calls through pool.
func NewRouter(pool *rpc.Pool) *Router {
	return newRouter(func(address string) mux.Caller { return pool.Caller(address) })
}

func newRouter(dial func(address string) mux.Caller) *Router {
	r := &Router{dial: dial}
	r.mapped, r.mapOverdue = make(chan struct{}), make(chan struct{})
	time.AfterFunc(firstMapWait, func() { close(r.mapOverdue) })
	r.Hedge = nodeHedge
	r.ways.dial, r.ways.surroundings, r.ways.wasCutOff = dial, &r.surroundings, func() bool { return false }
	r.Route = func(shard uint32) *Route { return r.routes.Load().At(shard) }
	return r
}

// WatchCuts takes a function that reports whether this gateway is cut off from the catalogs, or has just been. It must come before Owners.List.
func (r *Router) WatchCuts(wasCutOff func() bool) { r.ways.wasCutOff = wasCutOff }

// IsWide reports whether a search of all of a map's shards is wide.
func IsWide(m *wire.Map) bool { return len(m.Nodes) >= wideRoutes*int(max(1, m.Cluster.GetReplicas())) }

// Adopt routes each shard of a map to its replicas. Calls must not overlap.
func (r *Router) Adopt(m *wire.Map) {
	peers := make(map[peerKey]*Peer, len(m.Nodes))
	returned, machines := map[peerKey]bool{}, map[string]*recent{}
	for _, node := range m.Nodes {
		key := keyOf(node)
		peer := r.peerAt(key) // Its liveness is kept from one map to the next.
		if peer == nil {
			peer = NewPeer(node.Name, node.Address, r.dial(node.Address))
			peer.twinless = cmp.Or(machines[node.Machine], r.machines[node.Machine], peer.twinless)
		}
		if node.Machine != "" {
			machines[node.Machine] = peer.twinless
		}
		returned[key] = peer.state() == down && !node.Down
		peers[key] = peer
	}
	r.Introduce(slices.Collect(maps.Values(peers)), smallestZone(m.Nodes)) // Those that return still count as lost here.
	replicas := topology.Replicas(m)
	routes := sharding.NewTable[*Route](replicas.Span())
	var distinct []*Route
	for shard, nodes := range replicas.All() {
		for _, node := range nodes {
			if returned[keyOf(node)] {
				peers[keyOf(node)].lag.add([]uint32{shard})
			}
		}
		switch {
		case len(nodes) == 0:
		case slices.Equal(nodes, replicas.At(shard-1)):
			routes.Set(shard, routes.At(shard-1))
		default:
			route := &Route{index: len(distinct)}
			distinct = append(distinct, route)
			for _, node := range nodes {
				route.Peers = append(route.Peers, peers[keyOf(node)])
			}
			routes.Set(shard, route)
		}
	}
	for _, route := range distinct {
		route.of = len(distinct)
	}
	for _, node := range m.Nodes {
		peers[keyOf(node)].list(node.Down)
	}
	r.peers.Store(&peers)
	r.machines = machines
	if isFirst := r.routes.Swap(&routes) == nil; isFirst {
		close(r.mapped)
	}
}

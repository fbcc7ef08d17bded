package fanout

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/cluster/topology"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// nodeHedge is about ten times a healthy shard request.
	nodeHedge = 25 * time.Millisecond
	// anyReplica is more replicas than a shard ever has.
	anyReplica = 16
)

// Router is Shards over the processes of a map. Until it is given one, it answers for no shard.
type Router struct {
	Spread
	pool   *rpc.Pool
	routes atomic.Pointer[[]*Route] // by shard

	mu sync.Mutex
	// peers keeps what is known of each one's health from one map to the next.
	peers map[peerKey]*Peer
}

type peerKey struct {
	name, address string
	relay         bool
}

// NewRouter returns a Router that calls through pool.
func NewRouter(pool *rpc.Pool) *Router {
	r := &Router{pool: pool}
	r.routes.Store(new([]*Route))
	r.Hedge, r.Declines = nodeHedge, anyReplica
	r.Route = func(shard uint32) *Route {
		if routes := *r.routes.Load(); int(shard) < len(routes) {
			return routes[shard]
		}
		return nil
	}
	return r
}

// Direct routes each shard of a map, which may be part of one, to its replicas.
func (r *Router) Direct(m *wire.Map) {
	r.replace(func(peer func(*wire.Node, bool) *Peer) []*Route {
		replicas := topology.Replicas(m)
		routes := make([]*Route, len(replicas))
		for shard, nodes := range replicas {
			switch {
			case len(nodes) == 0:
			case shard > 0 && slices.Equal(nodes, replicas[shard-1]):
				routes[shard] = routes[shard-1]
			default:
				routes[shard] = &Route{}
				for _, node := range nodes {
					routes[shard].Peers = append(routes[shard].Peers, peer(node, false))
				}
			}
		}
		return routes
	})
}

// ThroughMembers routes each shard through the members of its range, which take turns.
func (r *Router) ThroughMembers(t *topology.Topology, shards int) {
	r.replace(func(peer func(*wire.Node, bool) *Peer) []*Route {
		byRange := make([]*Route, t.Ranges())
		for i := range byRange {
			byRange[i] = &Route{Relayed: true}
			for _, node := range t.Members(i) {
				byRange[i].Peers = append(byRange[i].Peers, peer(node, true))
			}
		}
		routes := make([]*Route, shards)
		for shard := range routes {
			routes[shard] = byRange[t.RangeOf(uint32(shard))]
		}
		return routes
	})
}

func (r *Router) replace(build func(peer func(node *wire.Node, relay bool) *Peer) []*Route) {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := r.peers
	r.peers = map[peerKey]*Peer{}
	routes := build(func(node *wire.Node, relay bool) *Peer {
		key := peerKey{node.Name, node.Address, relay}
		switch {
		case r.peers[key] != nil:
		case before[key] != nil:
			r.peers[key] = before[key]
		case relay:
			r.peers[key] = newRelay(r.pool, node.Address)
		default:
			r.peers[key] = NewNode(node.Address, wire.NewShardsClient(r.pool.Mux(node.Address)))
		}
		r.peers[key].Down.Store(node.Down)
		return r.peers[key]
	})
	r.routes.Store(&routes)
}

package fanout

import (
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// RangeSize is how many neighbouring shards share a relay, where their machines run none.
	RangeSize = 64
	// relayHedge lets a relay's own hedge act first.
	relayHedge = 70 * time.Millisecond
)

// Host returns the host of HOST:PORT.
func Host(addr string) string {
	host, _, _ := net.SplitHostPort(addr)
	return host
}

// RelayList says which relay looks after which replica. Gateways and shard processes agree on it without talking.
type RelayList struct {
	count  int
	onHost map[string][]int
}

// NewRelayList indexes the relays' addresses, of which there must be some.
func NewRelayList(addrs []string) RelayList {
	l := RelayList{count: len(addrs), onHost: map[string][]int{}}
	for i, addr := range addrs {
		l.onHost[Host(addr)] = append(l.onHost[Host(addr)], i)
	}
	return l
}

// For returns the relay of the process at an address, as one side of a shard. That
// is its machine's own, so that one packet serves all of a machine's processes.
// Otherwise it is one for the shard's range, and another for the other side.
func (l RelayList) For(address string, shard, side uint32) int {
	if own := l.onHost[Host(address)]; len(own) == 1 {
		return own[0]
	}
	return (int(shard/RangeSize) + int(side%2)*(l.count/2)) % l.count
}

// Relays is Shards over relays. Any relay can answer for any shard, so an old map costs only time.
type Relays struct {
	Spread
	list   RelayList
	peers  []*Peer
	routes atomic.Pointer[[]*Route] // by shard
}

// OverRelays returns Shards over the relays at addrs.
func OverRelays(pool *rpc.Pool, addrs []string) *Relays {
	r := &Relays{list: NewRelayList(addrs)}
	for _, addr := range addrs {
		r.peers = append(r.peers, &Peer{address: addr, client: wire.NewShardsClient(pool.Mux(addr))})
	}
	r.routes.Store(new([]*Route))
	byRange := make([]*Route, len(addrs))
	for i := range byRange {
		byRange[i] = r.routeVia([]int{i, r.list.For("", uint32(i*RangeSize), 1)})
	}
	// A second relay may reach a process that the first can't. A third is unlikely to.
	r.Hedge, r.Declines = relayHedge, 2
	r.Route = func(shard uint32) *Route {
		if routes := *r.routes.Load(); int(shard) < len(routes) {
			return routes[shard]
		}
		return byRange[r.list.For("", shard, 0)]
	}
	return r
}

// Place routes each shard through the relays of its replicas.
func (r *Relays) Place(m *wire.Map) {
	nodes, up := map[string]*wire.Node{}, map[string]bool{}
	for _, node := range m.Nodes {
		host := Host(node.Address)
		nodes[node.Name], up[host] = node, up[host] || !node.Down
	}
	for host, own := range r.list.onHost {
		// If none of a machine's processes is heard, its relay is likely gone too.
		isUp, hasNodes := up[host]
		r.peers[own[0]].Down.Store(len(own) == 1 && hasNodes && !isUp)
	}
	routes, shared := make([]*Route, len(m.Placements)), map[string]*Route{}
	for _, p := range m.Placements {
		var via []int
		for side, name := range p.Nodes {
			via = append(via, r.list.For(nodes[name].GetAddress(), p.Shard, uint32(side)))
		}
		key := fmt.Sprint(via)
		if shared[key] == nil {
			shared[key] = r.routeVia(via)
		}
		routes[p.Shard] = shared[key]
	}
	r.routes.Store(&routes)
}

// routeVia shares the load among some relays, and has the neighbour of each as a spare.
func (r *Relays) routeVia(relays []int) *Route {
	route := &Route{}
	for _, i := range relays {
		if !slices.Contains(route.Peers, r.peers[i]) {
			route.Peers = append(route.Peers, r.peers[i])
		}
	}
	for _, i := range relays {
		if spare := r.peers[(i+1)%len(r.peers)]; !slices.Contains(route.Peers, spare) && !slices.Contains(route.Spares, spare) {
			route.Spares = append(route.Spares, spare)
		}
	}
	return route
}

package relay

import (
	"context"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wait"
	"github.com/spur-search/spur/internal/wire"
)

// layout is the map, indexed for routing and for telling each process its part.
type layout struct {
	*wire.Map
	routes      []*fanout.Route // by shard
	peers       map[string]*fanout.Peer
	assignments map[string]*wire.Assignment
}

func (r *Relay) route(shard uint32) *fanout.Route {
	if l := r.layout.Load(); l != nil && int(shard) < len(l.routes) {
		return l.routes[shard]
	}
	return nil
}

// followMap fetches the map whenever the log tells of a newer one.
func (r *Relay) followMap(ctx context.Context) {
	for have := uint64(0); r.feed.grew.Until(ctx, func() bool { return r.feed.mapEpoch.Load() > have }) == nil; {
		m, err := r.config.Catalog.GetMap(ctx, &wire.GetMapRequest{After: have})
		if err != nil {
			if !wait.Sleep(ctx, signOfLife) {
				return
			}
			continue
		}
		have = m.Epoch
		r.layout.Store(r.index(m))
		r.mapChanged.Fire()
	}
}

func (r *Relay) index(m *wire.Map) *layout {
	l := &layout{Map: m, routes: make([]*fanout.Route, len(m.Placements)), peers: map[string]*fanout.Peer{}, assignments: map[string]*wire.Assignment{}}
	nodes := map[string]*wire.Node{}
	for _, node := range m.Nodes {
		nodes[node.Name] = node
		l.assignments[node.Name] = &wire.Assignment{Cluster: m.Cluster, MapEpoch: m.Epoch}
	}
	shared := map[string]*fanout.Route{}
	for _, p := range m.Placements {
		key := strings.Join(p.Nodes, "\x00")
		if shared[key] == nil {
			shared[key] = r.routeTo(l, nodes, p.Nodes)
		}
		l.routes[p.Shard] = shared[key]
		// The oldest live replica uploads, because it can reuse the files of its own last checkpoint.
		uploader := slices.IndexFunc(p.Nodes, func(name string) bool { return !nodes[name].Down })
		for side, name := range p.Nodes {
			a := l.assignments[name]
			if a.Shards = append(a.Shards, p.Shard); len(a.Shards) == 1 {
				a.Side = uint32(side)
			}
			if side == uploader {
				a.Uploads = append(a.Uploads, p.Shard)
			}
		}
	}
	return l
}

// routeTo prefers a replica on this relay's own machine, which costs no packet.
func (r *Relay) routeTo(l *layout, nodes map[string]*wire.Node, names []string) *fanout.Route {
	route := &fanout.Route{}
	for _, name := range names {
		if peer := r.peer(l, nodes[name]); fanout.Host(nodes[name].Address) == fanout.Host(r.config.Address) {
			route.Peers = append(route.Peers, peer)
		} else {
			route.Spares = append(route.Spares, peer)
		}
	}
	if len(route.Peers) == 0 {
		route.Peers, route.Spares = route.Spares, nil
	}
	return route
}

// peer returns a process's Peer, keeping what the last layout knew of its health.
func (r *Relay) peer(l *layout, node *wire.Node) *fanout.Peer {
	key := node.Name + "\x00" + node.Address
	peer := l.peers[key]
	if old := r.layout.Load(); peer == nil && old != nil {
		peer = old.peers[key]
	}
	if peer == nil {
		peer = fanout.NewNode(node.Address, wire.NewShardsClient(r.config.Pool.Mux(node.Address)))
	}
	peer.Down.Store(node.Down)
	l.peers[key] = peer
	return peer
}

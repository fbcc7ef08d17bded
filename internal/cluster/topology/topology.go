// Package topology works out, from the map and the list of gateways alone, what each shard
// process holds and which gateway feeds it. Everyone who has the same gets the same answer, so nobody chooses.
//
// Any gateway can feed any process, so an old map or list costs time and never an answer.
package topology

import (
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// TickBurst lets a lone push through without waiting for ticks.
	TickBurst = 6
	// tableGroup is how many processes share one copy of the access table from a catalog.
	tableGroup = 32
)

// Tick is the least average time between the messages that bring a shard process the log, and between
// its reports. Each message interrupts a process, and a search waits for its slowest. So the more processes, the rarer the ticks.
func Tick(processes int) time.Duration {
	const perProcess, shortest, longest = 2 * time.Millisecond, 20 * time.Millisecond, 125 * time.Millisecond
	return min(max(time.Duration(processes)*perProcess, shortest), longest)
}

// Topology never changes, and is safe for concurrent use.
type Topology struct {
	layout *wire.Map
	nodes  map[string]*wire.Node
	// replicas lists each shard's processes by replica index. It is empty until the first placement.
	replicas sharding.Table[[]*wire.Node]
	// held lists each process's shards in order.
	held map[string][]uint32
	// tableSources has, for most processes of a large cluster, the address of one that has the access table sooner.
	tableSources map[string]string
	// zoneSizes counts each zone's processes that hold shards, and rankInZone numbers them in the order of those shards.
	zoneSizes, rankInZone map[string]int
}

// New returns the topology of a map.
func New(m *wire.Map) *Topology {
	t := &Topology{layout: m, nodes: byName(m.Nodes), replicas: Replicas(m), held: map[string][]uint32{}, tableSources: map[string]string{}}
	for shard, nodes := range t.replicas.All() {
		for _, node := range nodes {
			t.held[node.Name] = append(t.held[node.Name], shard)
		}
	}
	t.rankByZone()
	if len(m.Nodes) <= tableGroup {
		return t
	}
	up := slices.DeleteFunc(slices.Clone(m.Nodes), (*wire.Node).GetDown)
	for group := range slices.Chunk(up, tableGroup) {
		for _, node := range group[1:] {
			t.tableSources[node.Name] = group[0].Address
		}
	}
	return t
}

func byName(nodes []*wire.Node) map[string]*wire.Node {
	named := make(map[string]*wire.Node, len(nodes))
	for _, node := range nodes {
		named[node.Name] = node
	}
	return named
}

// Processes counts the shard processes. A nil Topology has none.
func (t *Topology) Processes() int {
	if t == nil {
		return 0
	}
	return len(t.layout.Nodes)
}

// Replicas returns the processes of each shard of a map. A
// replica's index is its position in that list. A process that holds a run of shards has the
// same index for all of them, whatever the order in which the replicas were made. So a
// search that asks every shard's replica at one index calls each process only once.
func Replicas(m *wire.Map) sharding.Table[[]*wire.Node] {
	if len(m.Placements) == 0 {
		return sharding.Table[[]*wire.Node]{}
	}
	nodes := byName(m.Nodes)
	replicas := sharding.NewTable[[]*wire.Node](m.Cluster.Live())
	var before []*wire.Node // the previous shard's replicas
	for _, p := range m.Placements {
		list := make([]*wire.Node, len(p.Nodes))
		var newcomers []*wire.Node
		for _, name := range p.Nodes {
			index := slices.Index(before, nodes[name])
			if index >= 0 && index < len(list) {
				list[index] = nodes[name]
			} else {
				newcomers = append(newcomers, nodes[name])
			}
		}
		for _, node := range newcomers {
			list[slices.Index(list, nil)] = node
		}
		replicas.Set(p.Shard, list)
		before = list
	}
	return replicas
}

// Briefing returns what to tell a process, or nil if it isn't in the map.
func (t *Topology) Briefing(name string, gateways *Gateways) *wire.Briefing {
	if t.nodes[name] == nil {
		return nil
	}
	b := &wire.Briefing{MapEpoch: t.layout.Epoch, Feeders: gateways.Addresses, TableSource: t.tableSources[name], Processes: uint32(t.Processes())}
	if t.replicas.Len() == 0 {
		return b
	}
	b.Assignment = t.assignment(name)
	if len(b.Assignment.Shards) > 0 {
		b.Feeders = t.feedersOf(name, int(b.Assignment.ReplicaIndex), gateways)
	}
	return b
}

func (t *Topology) assignment(name string) *wire.Assignment {
	held := t.held[name]
	a := &wire.Assignment{Cluster: t.layout.Cluster, MapEpoch: t.layout.Epoch, Shards: held}
	if len(held) > 0 {
		a.ReplicaIndex = uint32(slices.Index(t.replicas.At(held[len(held)/2]), t.nodes[name]))
	}
	for _, shard := range held {
		// The leader lists first the replica that is to upload.
		if t.layout.Placement(shard).Nodes[0] == name {
			a.Uploads = append(a.Uploads, shard)
		}
	}
	return a
}

// IsNewcomer reports whether shards have been placed, and none on a process.
func (t *Topology) IsNewcomer(name string) bool {
	return t.replicas.Len() > 0 && len(t.held[name]) == 0
}

// Holders returns the addresses of the processes that are up and have replicas.
func (t *Topology) Holders() (addresses []string) {
	for _, n := range t.layout.Nodes {
		if !n.Down && len(t.held[n.Name]) > 0 {
			addresses = append(addresses, n.Address)
		}
	}
	return addresses
}

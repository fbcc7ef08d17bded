// Package topology works out, from the map alone, who relays for whom. Everyone
// who has the same map gets the same answer, so nobody is told and nobody chooses.
//
// The shards are cut into ranges, about as many as each range has processes to
// ask. A search goes to one member of each range, which asks the others. The log,
// slices and reports pass through two members of each range, its feeders.
//
// Any process can relay for any other, so an old map costs time and never an answer.
package topology

import (
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/internal/wire"
)

const (
	// directCalls is how many processes a gateway asks itself, to save a hop.
	directCalls = 16
	// feedersPerRange is a range's two feeders, and two that stand in for them.
	feedersPerRange = 4
	// margin is how many ranges on each side of its own a process can relay for.
	margin = 2
)

// Topology never changes, and is safe for concurrent use.
type Topology struct {
	layout *wire.Map
	nodes  map[string]*wire.Node
	// replicas lists each shard's processes by replica index. It is empty until the first placement.
	replicas [][]*wire.Node
	// held lists each process's shards in order.
	held   map[string][]uint32
	ranges []shardRange
}

type shardRange struct {
	// members hold replicas of its shards. Neighbours in the list are on different machines, if they can be.
	members []*wire.Node
	feeders []string
	// part is as much of the map as it takes to relay for the range.
	part []*wire.Placement
}

// New returns the topology of a whole map.
func New(m *wire.Map) *Topology {
	t := &Topology{layout: m, nodes: byName(m.Nodes), replicas: Replicas(m), held: map[string][]uint32{}}
	t.ranges = make([]shardRange, rangeCount(m))
	for _, p := range m.Placements {
		r := &t.ranges[t.RangeOf(p.Shard)]
		r.part = append(r.part, p)
		for _, node := range t.replicas[p.Shard] {
			t.held[node.Name] = append(t.held[node.Name], p.Shard)
			if !slices.Contains(r.members, node) {
				r.members = append(r.members, node)
			}
		}
	}
	residents := make([][]*wire.Node, len(t.ranges))
	for _, node := range m.Nodes {
		home := t.home(node.Name)
		residents[home] = append(residents[home], node)
	}
	for i := range t.ranges {
		t.ranges[i].members = alternateMachines(t.ranges[i].members)
		t.ranges[i].feeders = chooseFeeders(residents[i])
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

func rangeCount(m *wire.Map) int {
	shards := int(m.Cluster.GetShards())
	asked := min(shards, len(m.Nodes)/max(1, int(m.Cluster.GetReplicas())))
	if asked <= directCalls {
		return 1
	}
	return int(math.Round(math.Sqrt(float64(asked))))
}

// Replicas returns the processes of each shard of a map, which may be part of one. A
// replica's index is its position in that list. A process that holds a run of shards has the
// same index for all of them, whatever the order in which the replicas were made. So a
// search that asks every shard's replica at one index calls each process only once.
func Replicas(m *wire.Map) [][]*wire.Node {
	if len(m.Placements) == 0 {
		return nil
	}
	nodes := byName(m.Nodes)
	replicas := make([][]*wire.Node, m.Cluster.GetShards())
	var before []*wire.Node
	for _, p := range m.Placements {
		list := make([]*wire.Node, len(p.Nodes))
		var newcomers []*wire.Node
		for _, name := range p.Nodes {
			if index := slices.Index(before, nodes[name]); index >= 0 && index < len(list) {
				list[index] = nodes[name]
			} else {
				newcomers = append(newcomers, nodes[name])
			}
		}
		for _, node := range newcomers {
			list[slices.Index(list, nil)] = node
		}
		replicas[p.Shard], before = list, list
	}
	return replicas
}

// Ranges returns how many ranges there are. With one, gateways ask the shard processes themselves.
func (t *Topology) Ranges() int { return len(t.ranges) }

// RangeOf returns the range of a shard.
func (t *Topology) RangeOf(shard uint32) int {
	return int(shard) * len(t.ranges) / int(t.layout.Cluster.GetShards())
}

// Members returns the processes that take turns to relay a range's searches.
func (t *Topology) Members(shardRange int) []*wire.Node { return t.ranges[shardRange].members }

// home returns the range whose feeders serve a process. Any will do for one that has no shards.
func (t *Topology) home(name string) int {
	if held := t.held[name]; len(held) > 0 {
		return t.RangeOf(held[len(held)/2])
	}
	return int(xxhash.Sum64String(name) % uint64(len(t.ranges)))
}

// alternateMachines returns the first process of every machine, then the second of every machine, and so on.
func alternateMachines(nodes []*wire.Node) []*wire.Node {
	seen, ordinal := map[string]int{}, map[*wire.Node]int{}
	for _, node := range nodes {
		ordinal[node] = seen[node.Machine]
		seen[node.Machine]++
	}
	slices.SortStableFunc(nodes, func(a, b *wire.Node) int { return ordinal[a] - ordinal[b] })
	return nodes
}

// chooseFeeders goes by a hash of the names, so that one process's coming or going changes at most one feeder.
func chooseFeeders(residents []*wire.Node) (addresses []string) {
	residents = slices.DeleteFunc(residents, (*wire.Node).GetDown)
	slices.SortFunc(residents, func(a, b *wire.Node) int {
		return cmp.Compare(xxhash.Sum64String("feeder "+a.Name), xxhash.Sum64String("feeder "+b.Name))
	})
	for _, node := range alternateMachines(residents)[:min(len(residents), feedersPerRange)] {
		addresses = append(addresses, node.Address)
	}
	return addresses
}

// Loader returns the one feeder that reads an object from the store, so that all other
// feeders can get it from there. It returns "" if the cluster is too small to need one.
func (t *Topology) Loader(object string) string {
	if len(t.ranges) == 1 {
		return ""
	}
	hash := xxhash.Sum64String(object)
	feeders := t.ranges[hash%uint64(len(t.ranges))].feeders
	if len(feeders) == 0 {
		return ""
	}
	return feeders[hash>>32%uint64(min(2, len(feeders)))]
}

// Briefing returns what to tell a process, or nil if it isn't in the map.
func (t *Topology) Briefing(name string) *wire.Briefing {
	if t.nodes[name] == nil {
		return nil
	}
	b := &wire.Briefing{MapEpoch: t.layout.Epoch, Feeders: slices.Clone(t.ranges[t.home(name)].feeders)}
	if len(t.replicas) > 0 {
		b.Assignment, b.Neighbours = t.assignment(name), t.around(t.held[name])
	}
	// Twins use different feeders, so that a paused one holds back only one of them.
	if b.Assignment.GetReplicaIndex()%2 == 1 && len(b.Feeders) > 1 {
		b.Feeders[0], b.Feeders[1] = b.Feeders[1], b.Feeders[0]
	}
	return b
}

func (t *Topology) assignment(name string) *wire.Assignment {
	held := t.held[name]
	a := &wire.Assignment{Cluster: t.layout.Cluster, MapEpoch: t.layout.Epoch, Shards: held}
	if len(held) > 0 {
		a.ReplicaIndex = uint32(slices.Index(t.replicas[held[len(held)/2]], t.nodes[name]))
	}
	for _, shard := range held {
		// The leader lists first the replica that is to upload.
		if t.layout.Placements[shard].Nodes[0] == name {
			a.Uploads = append(a.Uploads, shard)
		}
	}
	return a
}

// around returns the part of the map that covers the ranges of some shards, and the ranges beside
// those. A gateway with another map may cut the ranges elsewhere, but not that far away.
func (t *Topology) around(shards []uint32) *wire.Map {
	wanted := make([]bool, len(t.ranges))
	for _, shard := range shards {
		own := t.RangeOf(shard)
		for i := max(0, own-margin); i <= min(own+margin, len(t.ranges)-1); i++ {
			wanted[i] = true
		}
	}
	part, listed := &wire.Map{Cluster: t.layout.Cluster, Epoch: t.layout.Epoch}, map[*wire.Node]bool{}
	for i, r := range t.ranges {
		if !wanted[i] {
			continue
		}
		part.Placements = append(part.Placements, r.part...)
		for _, node := range r.members {
			if !listed[node] {
				listed[node] = true
				part.Nodes = append(part.Nodes, node)
			}
		}
	}
	return part
}

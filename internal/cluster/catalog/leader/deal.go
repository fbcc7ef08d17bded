package leader

import (
	"cmp"
	"slices"
)

// spread is how many machines hold the twins of one machine's replicas. When a machine is lost,
// each of those takes a fifth more load. A larger number would lower that, but make it likelier
// that two lost machines hold both replicas of a shard.
const spread = 5

// first deals the shards out in runs. A process then holds neighbouring shards and
// shares them with one twin, so a query needs one request for all of them.
func (p *planner) first() {
	shards, holder := p.survey.meta.Cluster.Live(), p.newRows().holder
	if ring := p.newRing(); ring != nil {
		holder = ring.holder
	}
	// If a machine or a zone has more processes than replicas are due to it, runs would leave some of them idle for good.
	machine, zone := p.largest(func(n *node) string { return n.logged.Machine }), p.largest(func(n *node) string { return n.zone })
	lopsided := machine*p.want > len(p.open) || zone*p.want > len(p.open)*p.mostInZone
	for shard := range shards.All() {
		var nodes []*node
		for index := range p.want {
			n := holder(shards.Index(shard), shards.Len(), index)
			if lopsided || !p.mayJoin(n, nodes) {
				n = p.roomiest(nodes)
			}
			if n != nil {
				nodes = append(nodes, n)
				n.load++
			}
		}
		p.changes = append(p.changes, replicaSet{nodes: nodes}.encode(shard))
	}
}

// rows is the first placement of a cluster that suits no ring. It cuts the processes into one row for each replica index, and each row holds all shards.
type rows struct {
	order []*node
	count int
}

func (p *planner) newRows() rows {
	order := slices.Clone(p.open)
	for index := 1; index < p.want; index++ {
		interleave(order[index*len(order)/p.want : (index+1)*len(order)/p.want])
	}
	return rows{order, p.want}
}

// holder returns the process for a replica of the shard at a position among so many.
func (r rows) holder(position, shards, replica int) *node {
	return r.order[(replica*shards+position)*len(r.order)/(r.count*shards)]
}

// largest returns the most open processes in one place.
func (p *planner) largest(placeOf func(*node) string) (most int) {
	processes := map[string]int{}
	for _, n := range p.open {
		processes[placeOf(n)]++
		most = max(most, processes[placeOf(n)])
	}
	return most
}

// interleave reorders nodes that are sorted by zone and machine. It takes each zone's machines in blocks of spread,
// and alternates among those of a block. One machine's twins are then on that many machines, which
// share its load when it is lost.
func interleave(nodes []*node) {
	type seat struct{ block, ordinal int }
	seats := map[*node]seat{}
	for i, machine, ordinal := 0, 0, 0; i < len(nodes); i, ordinal = i+1, ordinal+1 {
		if i > 0 && nodes[i].logged.Zone != nodes[i-1].logged.Zone {
			machine, ordinal = (machine/spread+1)*spread, 0
		} else if i > 0 && nodes[i].logged.Machine != nodes[i-1].logged.Machine {
			machine, ordinal = machine+1, 0
		}
		seats[nodes[i]] = seat{machine / spread, ordinal}
	}
	slices.SortStableFunc(nodes, func(a, b *node) int {
		return cmp.Or(seats[a].block-seats[b].block, seats[a].ordinal-seats[b].ordinal)
	})
}

// mayJoin reports whether a node may have a shard's next replica, beside those on others.
func (p *planner) mayJoin(n *node, others []*node) bool {
	return !sharesMachine(n, others) && countInZone(n.zone, others) < p.mostInZone
}

// roomiest returns the least full of the open nodes that may join others, or nil.
func (p *planner) roomiest(others []*node) (best *node) {
	for _, n := range p.open {
		if (best == nil || n.fullness(1) < best.fullness(1)) && p.mayJoin(n, others) {
			best = n
		}
	}
	return best
}

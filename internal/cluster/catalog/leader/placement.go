package leader

import (
	"cmp"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/wire"
)

const (
	planEvery = 500 * time.Millisecond
	// maxRestores bounds the replicas that one process is asked to build at a time.
	maxRestores = 4
	// spread is how many machines hold the twins of one machine's replicas. When a machine is lost,
	// each of those takes a fifth more load. A larger number would lower that, but make it likelier
	// that two lost machines hold both replicas of a shard.
	spread = 5
)

func byName(a, b *node) int { return cmp.Compare(a.name, b.name) }

// planner works out one round of placement. A replica is added first, and
// another is dropped only once enough others serve, so answers stay complete.
//
// A shard's first replica uploads its checkpoints. It keeps that place while it is down,
// until it is lost, because any other has different files and must upload them all.
type planner struct {
	*survey
	// open lists the nodes that may take a replica, by machine and name.
	open []*node
	// load counts each node's replicas, and restoring those that don't serve yet.
	load, restoring map[*node]int
	// want is the number of replicas, or of machines if that is less.
	want    int
	changes []*wire.Placement
	// placed is the roster's, with this round's changes, and held lists each node's shards as the round began.
	placed sharding.Table[[]*node]
	held   map[*node][]uint32
}

func (s *survey) plan() (placements []*wire.Placement, forget []string) {
	p := &planner{survey: s, load: map[*node]int{}, restoring: map[*node]int{}}
	machines := map[string]bool{}
	for _, logged := range s.roster.layout.Nodes {
		n := s.roster.nodes[logged.Name]
		if !logged.Draining && !s.lost(n) {
			machines[logged.Machine] = true
		}
		if !logged.Draining && !n.heard.IsZero() && s.silence(n) < quietAfter {
			p.open = append(p.open, n)
		}
	}
	slices.SortStableFunc(p.open, func(a, b *node) int { return cmp.Compare(a.logged.Machine, b.logged.Machine) })
	p.want = min(int(s.meta.Cluster.GetReplicas()), len(machines))
	if len(p.open) == 0 {
		return nil, nil
	}
	if s.roster.placed.Len() == 0 {
		if len(p.open) >= s.config.MinNodes {
			p.first()
		}
		return p.changes, nil
	}
	return p.adjust()
}

func (s *survey) lost(n *node) bool {
	return n.logged.Down && s.silence(n)-n.excused >= s.config.RebuildAfter
}

// first deals the shards out in runs. A process then holds neighbouring shards and
// shares them with one twin, so a query needs one request for all of them.
func (p *planner) first() {
	shards, order := p.meta.Cluster.Live(), slices.Clone(p.open)
	for index := 1; index < p.want; index++ {
		interleave(order[index*len(order)/p.want : (index+1)*len(order)/p.want])
	}
	// If one machine has over 1/p.want of the processes, runs would leave some of them idle for good.
	lopsided := p.largestMachine()*p.want > len(p.open)
	for shard := range shards.All() {
		var nodes []*node
		for index := range p.want {
			n := order[(index*shards.Len()+shards.Index(shard))*len(order)/(p.want*shards.Len())]
			if lopsided || sharesMachine(n, nodes) {
				n = p.roomiest(nodes)
			}
			if n != nil {
				nodes = append(nodes, n)
				p.load[n]++
			}
		}
		p.set(shard, nodes)
	}
}

// largestMachine returns the most open processes on one machine.
func (p *planner) largestMachine() (most int) {
	processes := map[string]int{}
	for _, n := range p.open {
		processes[n.logged.Machine]++
		most = max(most, processes[n.logged.Machine])
	}
	return most
}

// interleave reorders nodes that are sorted by machine. It takes the machines in blocks of spread,
// and alternates among those of a block. One machine's twins are then on that many machines, which
// share its load when it is lost.
func interleave(nodes []*node) {
	type seat struct{ block, ordinal int }
	seats := map[*node]seat{}
	for i, machine, ordinal := 0, 0, 0; i < len(nodes); i, ordinal = i+1, ordinal+1 {
		if i > 0 && nodes[i].logged.Machine != nodes[i-1].logged.Machine {
			machine, ordinal = machine+1, 0
		}
		seats[nodes[i]] = seat{machine / spread, ordinal}
	}
	slices.SortStableFunc(nodes, func(a, b *node) int {
		return cmp.Or(seats[a].block-seats[b].block, seats[a].ordinal-seats[b].ordinal)
	})
}

func (p *planner) adjust() (placements []*wire.Placement, forget []string) {
	settled := true
	p.placed, p.held = p.roster.placed.Clone(), map[*node][]uint32{}
	for shard, nodes := range p.roster.placed.All() {
		for _, n := range nodes {
			p.load[n]++
			p.held[n] = append(p.held[n], shard)
			if p.standing(n, shard) < lagging {
				p.restoring[n]++
				settled = false
			}
		}
	}
	for _, logged := range p.roster.layout.Nodes {
		if n := p.roster.nodes[logged.Name]; p.lost(n) && p.load[n] == 0 {
			forget = append(forget, n.name)
		}
	}
	for shard, nodes := range p.roster.placed.All() {
		settled = p.repair(shard, nodes) && settled
	}
	if settled {
		p.balance()
	}
	return p.changes, forget
}

// repair takes a shard one step toward the right number of replicas, and reports whether it was there.
func (p *planner) repair(shard uint32, nodes []*node) bool {
	var keep, present, lost []*node
	for _, n := range nodes {
		if p.lost(n) {
			lost = append(lost, n)
			continue
		}
		present = append(present, n)
		if !n.logged.Draining && !sharesMachine(n, keep) {
			keep = append(keep, n)
		}
	}
	if len(keep) < p.want {
		// A lost replica stays listed until its replacement serves. Its disk may come back with the last good copy.
		if n := p.replacement(shard, present); n != nil {
			p.add(shard, present, n, lost...)
		} else if len(present) > 0 && present[0] != nodes[0] {
			// Meanwhile another must upload.
			p.set(shard, append(present, lost...))
		}
		return false
	}
	if len(keep) > int(p.meta.Cluster.Replicas) {
		// A move's new replica is listed last.
		fullest := p.replicaToDrop(shard, keep[:len(keep)-1])
		keep = slices.DeleteFunc(keep, func(n *node) bool { return n == fullest })
	}
	if len(keep) == len(nodes) {
		return true
	}
	if !slices.ContainsFunc(keep, func(n *node) bool { return p.mayNeedAnother(n, shard) }) {
		for _, n := range nodes {
			if !slices.Contains(keep, n) {
				p.load[n]--
			}
		}
		p.set(shard, keep)
	}
	return false
}

// mayNeedAnother reports whether a replica doesn't serve, or fails to stage a push, of which another may have the last good copy.
func (p *planner) mayNeedAnother(n *node, shard uint32) bool {
	return p.standing(n, shard) != current || reportsAny(n.replicas[shard], wire.PushState_FAILING)
}

// roomiest returns the open node with the fewest replicas that shares no machine with others, or nil.
func (p *planner) roomiest(others []*node) (best *node) {
	for _, n := range p.open {
		if (best == nil || p.load[n] < p.load[best]) && !sharesMachine(n, others) {
			best = n
		}
	}
	return best
}

func sharesMachine(n *node, others []*node) bool {
	return slices.ContainsFunc(others, func(other *node) bool { return other.logged.Machine == n.logged.Machine })
}

// add lists a new replica after the others, and before those that are lost.
func (p *planner) add(shard uint32, nodes []*node, n *node, lost ...*node) {
	p.load[n]++
	p.restoring[n]++
	p.set(shard, slices.Concat(nodes, []*node{n}, lost))
}

func (p *planner) set(shard uint32, nodes []*node) {
	placement := &wire.Placement{Shard: shard}
	for _, n := range nodes {
		placement.Nodes = append(placement.Nodes, n.name)
	}
	p.changes = append(p.changes, placement)
	if p.placed.Len() > 0 {
		p.placed.Set(shard, nodes)
	}
}

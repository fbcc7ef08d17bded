package leader

import (
	"cmp"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/topology"
	"github.com/spur-search/spur/internal/wire"
)

const planEvery = 500 * time.Millisecond

func byName(a, b *node) int { return cmp.Compare(a.name, b.name) }

// planner works out one round of placement, from the map and the latest reports.
//
// One rule keeps answers complete and data safe: a replica is added first, and another is dropped only
// once all that stay serve. Until then even a lost one is listed, since its disk may come back with the last good copy.
//
// Building a replica takes a process's time and disk, so a round hands those out by need:
//
//  1. Shards with no replica that is up, to any process that can begin now.
//  2. Other shards that are short of replicas, each to the process that suits it best, even if that means waiting.
//  3. The next steps of splits (split.go).
//  4. Once no shard waits: stand-ins go home. A replica that was rebuilt remembers whose it was, so when lost
//     machines return, in any order, the layout becomes what it was.
//  5. Moves that even the load, and then moves that join runs (runs.go).
//
// Only a settled shard moves, and a move names the replica that is leaving, which counts as gone from then on.
// So moves are independent of each other, and one shard that is stuck holds back no other.
//
// While hosts are restarted, a shard that had a replica outside the batch keeps one there, however long that batch takes to stop.
//
// Each limit on where a replica may go has one place: mayTake for machines and disks, zones.go for
// zones, and load.go for load. outage.go says when a process counts as lost.
type planner struct {
	survey *survey
	// open lists the nodes that are up and not drained, by zone, machine and name, and hosts those of them that took more as the round began.
	open, hosts []*node
	// openCapacity is the sum of the open nodes'.
	openCapacity float64
	// want is the number of replicas, or as many as the machines and zones have room for. A zone may hold mostInZone of them.
	want, mostInZone int
	// serving is the cluster's, and smallestShare the part of all hashes that its last shard has.
	serving       sharding.Layout
	smallestShare float64
	// disks has this round's new replicas too.
	disks disks
	// sets is the map's placement, with this round's changes.
	sets    sharding.Table[*replicaSet]
	changes []*wire.Placement
	// waiting says that some shard is to have a replica from a process which is busy.
	waiting bool
}

// replicaSet is a wire.Placement as the planner works on it.
type replicaSet struct {
	nodes    []*node
	leaving  *node
	standIns []*wire.StandIn
	// keep lists those that are to stay, as the round began.
	keep []*node
	// settled says that it has just the replicas that it should, that all serve, and that this round hasn't changed it.
	settled bool
}

func (r replicaSet) encode(shard uint32) *wire.Placement {
	placement := &wire.Placement{Shard: shard}
	for _, n := range r.nodes {
		placement.Nodes = append(placement.Nodes, n.name)
		if n == r.leaving {
			placement.Leaving = n.name
		}
		if standIn := r.standInOn(n); standIn != nil {
			placement.StandIns = append(placement.StandIns, standIn)
		}
	}
	return placement
}

// standInOn returns the record of a node's replica if that is a stand-in, or nil.
func (r replicaSet) standInOn(n *node) *wire.StandIn {
	for _, standIn := range r.standIns {
		if standIn.Node == n.name {
			return standIn
		}
	}
	return nil
}

func (s *survey) plan(v *state.View) (placements []*wire.Placement, forget []string, splits *wire.Splits) {
	outage := s.isOutage()
	if outage {
		s.lastOutage = s.now
	}
	p := s.newPlanner()
	p.survey.withoutRoom = 0
	if len(p.open) == 0 {
		return nil, nil, nil
	}
	if p.sets.Len() == 0 {
		if len(p.open)+s.drained() >= s.config.MinNodes {
			p.first()
		}
		return p.changes, nil, nil
	}
	p.repair()
	splits = p.split(v)
	p.holdSplitting()
	if p.waiting {
		return p.changes, nil, splits
	}
	if !slices.ContainsFunc(p.sets.Span().List(), func(shard uint32) bool { return len(p.nodesOf(shard)) > p.survey.recountedFor.replicas }) {
		p.survey.recount = nil // None is left to add or to drop.
	}
	if !outage {
		p.sendHome()
		p.balance()
	}
	for _, logged := range s.roster.layout.Nodes {
		if n := s.roster.nodes[logged.Name]; s.lost(n) && len(n.held) == 0 {
			forget = append(forget, n.name)
		}
	}
	return p.changes, forget, splits
}

// drained counts the processes that a first placement mustn't wait for. A restored cluster keeps its drains.
func (s *survey) drained() (count int) {
	for _, logged := range s.roster.layout.Nodes {
		if logged.Draining {
			count++
		}
	}
	return count
}

func (s *survey) newPlanner() *planner {
	p := &planner{survey: s, disks: s.disks(), sets: sharding.NewTable[*replicaSet](s.roster.placed.Span())}
	machines := make(map[string]bool, len(s.roster.layout.Nodes))
	for _, logged := range s.roster.layout.Nodes {
		n := s.roster.nodes[logged.Name]
		n.usage = usage{disk: p.disks.of(n), zone: logged.FailureDomain(), capacity: logged.Capacity()}
		n.isOpen = !logged.Draining && !n.unreached && !n.heard.IsZero() && s.silence(n) < quietAfter
		if n.isOpen {
			p.open = append(p.open, n)
			p.openCapacity += n.capacity
		}
		if !logged.Draining && !s.lost(n) {
			machines[logged.Machine] = true
		}
	}
	replicas, zones := int(s.meta.Cluster.GetReplicas()), topology.ZonesOf(s.roster.layout.Nodes)
	p.want, p.mostInZone = min(zones.Room(replicas), len(machines)), zones.Most(replicas)
	p.serving = s.meta.Cluster.Serving()
	p.smallestShare = p.serving.SmallestShare()
	p.followReplicas()
	sets := make([]replicaSet, p.sets.Len())
	for i, placement := range s.roster.layout.Placements {
		shard := placement.Shard
		sets[i] = replicaSet{nodes: s.roster.placed.At(shard), leaving: s.roster.nodes[placement.Leaving], standIns: placement.StandIns}
		p.sets.Set(shard, &sets[i])
		p.count(shard)
	}
	for _, logged := range s.roster.layout.Nodes {
		n := s.roster.nodes[logged.Name]
		if !n.isBusy() || n.busySince.IsZero() {
			n.busySince = s.now
		}
	}
	slices.SortStableFunc(p.open, func(a, b *node) int {
		return cmp.Or(cmp.Compare(a.logged.Zone, b.logged.Zone), cmp.Compare(a.logged.Machine, b.logged.Machine))
	})
	p.hosts = slices.DeleteFunc(slices.Clone(p.open), func(n *node) bool { return !p.takesMore(n) })
	return p
}

// holdSplitting keeps the shards of open splits from moving, except for a repair.
func (p *planner) holdSplitting() {
	cluster := p.survey.meta.Cluster
	for parent := cluster.Splits.GetRetired(); parent < cluster.Splits.GetBegun(); parent++ {
		for shard := range cluster.Live().Relatives(parent) {
			p.sets.At(shard).settled = false
		}
	}
}

// nodesOf returns a shard's replicas, or none if there is no such shard.
func (p *planner) nodesOf(shard uint32) []*node {
	if set := p.sets.At(shard); set != nil {
		return set.nodes
	}
	return nil
}

// add gives a shard a new replica, which stands in for the home of role if there is one.
func (p *planner) add(shard uint32, n *node, role *wire.StandIn) {
	n.load += p.sizeOf(shard)
	n.restoring++
	n.disk.replicas++
	p.disks.expect(n.disk)
	set := p.sets.At(shard)
	if home := role.GetHome(); home != "" && home != n.name {
		set.standIns = append(slices.Clip(set.standIns), &wire.StandIn{Node: n.name, Home: home, Processes: role.Processes})
	}
	p.list(shard, append(slices.Clip(set.nodes), n))
}

// list changes a shard's replicas. The first uploads its checkpoints. It keeps that place through a
// short absence, because any other has different files and must upload them all.
func (p *planner) list(shard uint32, nodes []*node) {
	set := p.sets.At(shard)
	set.nodes, set.settled = putLast(nodes, p.survey.isOverdue), false
	p.changes = append(p.changes, set.encode(shard))
}

// putLast returns the nodes in their order, but with some after all the others.
func putLast(nodes []*node, isLast func(*node) bool) []*node {
	var first, last []*node
	for _, n := range nodes {
		if isLast(n) {
			last = append(last, n)
		} else {
			first = append(first, n)
		}
	}
	return append(first, last...)
}

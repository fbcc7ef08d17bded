package leader

import (
	"net"
	"slices"

	"github.com/spur-search/spur/internal/wire"
)

// repair takes each shard one step toward the right replicas. Those with none that is up go first.
func (p *planner) repair() {
	var others []uint32
	for shard := range p.sets.Span().All() {
		if p.isMissing(shard) {
			p.repairShard(shard)
		} else {
			others = append(others, shard)
		}
	}
	for _, shard := range others {
		p.repairShard(shard)
	}
}

func (p *planner) isMissing(shard uint32) bool {
	return !slices.ContainsFunc(p.nodesOf(shard), func(n *node) bool { return !n.logged.Down })
}

func (p *planner) repairShard(shard uint32) {
	set := p.sets.At(shard)
	keep := set.keep
	isShort := len(keep) < p.want
	if isShort {
		if n := p.replacement(shard); n != nil {
			p.add(shard, n, &wire.StandIn{Home: set.unreplaced(keep), Processes: uint32(len(p.survey.roster.layout.Nodes))})
			return
		}
	}
	switch {
	case isShort || slices.ContainsFunc(keep, func(n *node) bool { return p.mayNeedAnother(n, shard) }):
		if !slices.Equal(set.nodes, putLast(set.nodes, p.survey.isOverdue)) {
			p.list(shard, set.nodes) // Meanwhile another must upload.
		}
	case p.isHeldByRestart(set):
	case len(keep) < len(set.nodes):
		p.list(shard, keep)
	case set.leaving != nil:
		set.leaving = nil // The move is off, since another replica went first.
		p.list(shard, keep)
	default:
		set.settled = true
	}
}

// isHeldByRestart reports whether a replica that is to go may be the shard's only one outside the batch that is being restarted.
func (p *planner) isHeldByRestart(set *replicaSet) bool {
	meta := p.survey.meta
	if !meta.HoldsMoves() {
		return false
	}
	isOutside := func(n *node) bool {
		host, _, _ := net.SplitHostPort(n.logged.Address) // Each process has checked its own.
		return len(meta.Restarting) > 0 && !slices.Contains(meta.Restarting, host)
	}
	wouldGo := func(n *node) bool { return !slices.Contains(set.keep, n) && !p.survey.lost(n) }
	return slices.ContainsFunc(set.nodes, wouldGo) && !slices.ContainsFunc(set.keep, isOutside)
}

// keepers returns those of a shard's replicas that are to stay, in their order.
func (p *planner) keepers(shard uint32) []*node {
	set := p.sets.At(shard)
	keep := make([]*node, 0, len(set.nodes))
	for _, n := range set.nodes {
		lacksSpace := p.lacksRoomFor(n, shard) && p.mayNeedAnother(n, shard)
		if !p.survey.lost(n) && !n.logged.Draining && !lacksSpace && !p.survey.isHopeless(n, shard) {
			keep = append(keep, n)
		}
	}
	keep = p.withinZones(set, set.oneToAMachine(keep))
	for len(keep) > int(p.survey.meta.Cluster.Replicas) {
		i := set.surplus(keep, p.survey.recount[shard])
		keep = slices.Delete(keep, i, i+1)
	}
	return keep
}

// oneToAMachine keeps, of the replicas that share one, the first that isn't leaving.
func (r replicaSet) oneToAMachine(nodes []*node) []*node {
	if i := slices.Index(nodes, r.leaving); i >= 0 && sharesMachine(r.leaving, nodes[i+1:]) {
		nodes = slices.Delete(nodes, i, i+1)
	}
	kept := nodes[:0]
	for _, n := range nodes {
		if !sharesMachine(n, kept) {
			kept = append(kept, n)
		}
	}
	return kept
}

// surplus returns the index of the one to go among too many replicas: the
// one that is leaving, or else a stand-in whose home is back, or else the newest that isn't preferred.
func (r replicaSet) surplus(nodes, preferred []*node) int {
	if i := slices.Index(nodes, r.leaving); i >= 0 {
		return i
	}
	for i, n := range nodes {
		if slices.ContainsFunc(nodes, func(home *node) bool { return home.name == r.standInOn(n).GetHome() }) {
			return i
		}
	}
	for i, n := range slices.Backward(nodes) {
		if !slices.Contains(preferred, n) {
			return i
		}
	}
	return len(nodes) - 1
}

// unreplaced returns the name of a replica that isn't to stay and has no stand-in yet, or "".
func (r replicaSet) unreplaced(keep []*node) string {
	for _, n := range r.nodes {
		hasStandIn := slices.ContainsFunc(keep, func(other *node) bool { return r.standInOn(other).GetHome() == n.name })
		if !hasStandIn && !slices.Contains(keep, n) {
			return n.name
		}
	}
	return ""
}

// mayNeedAnother reports whether a replica doesn't serve, or fails to stage a push, of which another may have the last good copy.
func (p *planner) mayNeedAnother(n *node, shard uint32) bool {
	return n.unreached || p.survey.readiness(n, shard) != current || reportsAny(n.replicas[shard], wire.PushState_FAILING)
}

// replacement returns where to build a replica that a shard lacks, or nil if that can't begin now. Waiting
// for a busy node is better than filling a fuller one and moving the replica again, unless answers lack the shard.
func (p *planner) replacement(shard uint32) *node {
	if p.isMissing(shard) {
		if idle := p.bestHost(shard, func(n *node) bool { return !n.isBusy() && p.mayTake(n, shard, nil) }); idle != nil {
			return idle
		}
	}
	best := p.bestHost(shard, func(n *node) bool { return p.mayTake(n, shard, nil) })
	if best == nil {
		p.survey.withoutRoom++
		return nil
	}
	if best.isBusy() {
		p.waiting = true
		return nil
	}
	return best
}

// sendHome moves stand-ins back to the processes that have returned.
func (p *planner) sendHome() {
	for shard, set := range p.sets.All() {
		for _, standIn := range set.standIns {
			from, home := p.survey.roster.nodes[standIn.Node], p.survey.roster.nodes[standIn.Home]
			switch {
			case from == set.leaving || home == nil || home.logged == nil || !p.mayTake(home, shard, from):
			case set.settled && !home.isBusy():
				p.move(shard, from, home)
			default:
				// Balancing must not fill the place that this replica is about to take.
				home.load += p.sizeOf(shard)
				from.load -= p.sizeOf(shard)
				set.settled = false
			}
		}
	}
}

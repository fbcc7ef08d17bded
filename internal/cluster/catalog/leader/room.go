package leader

import "slices"

const (
	// maxRestores bounds the replicas that one process is asked to build at a time.
	maxRestores = 4
	// replicasPerSpare says how much of a disk stays free for merges and new pushes: room for one
	// more replica for every so many that it has, rounded up. A merge needs at most one replica's size.
	replicasPerSpare = 4
)

// usage is what one process has been given.
type usage struct {
	// held lists, in order, its shards as the round began.
	held []uint32
	// load is that of its replicas that are to stay, and restoring counts all that don't serve yet.
	load, restoring int
	// capacity and zone are its wire.Node's Capacity and FailureDomain.
	capacity float64
	zone     string
	// guests is the load of its stand-ins, as the round began, whose homes may return.
	guests int
	// isOpen says that it is up, can be called, and isn't drained.
	isOpen bool
	disk   *disk
}

// disk is what one machine has been given. Its processes are taken to share their free space.
type disk struct {
	// replicas counts all, and incoming those that may have yet to take their space.
	replicas, incoming uint64
}

// count finds which of a shard's replicas are to stay, and adds them to their nodes' usage.
func (p *planner) count(shard uint32) {
	for _, n := range p.nodesOf(shard) {
		n.held = append(n.held, shard)
		n.disk.replicas++
		if n.replicas[shard] == nil && !n.logged.Down {
			n.disk.incoming++
		}
		if p.survey.readiness(n, shard) < lagging {
			n.restoring++
		}
	}
	set := p.sets.At(shard)
	set.keep = p.keepers(shard)
	for _, n := range set.keep {
		n.load += p.sizeOf(shard)
		n.guests += p.sizeOf(shard) * p.mobility(n, shard)
	}
}

// isBusy reports whether a node is building all that it may.
func (u *usage) isBusy() bool { return u.restoring >= maxRestores }

// mayTake reports whether a node may be given a replica of a shard, once it isn't busy. In a move, leaving is the node that gives it up.
func (p *planner) mayTake(n *node, shard uint32, leaving *node) bool {
	// A lost process doesn't bar its machine's others.
	isRival := func(other *node) bool { return other.disk == n.disk && !p.survey.lost(other) }
	return !slices.ContainsFunc(p.nodesOf(shard), isRival) && p.zoneAllows(n, shard, leaving) && p.takesMore(n)
}

// takesMore reports whether a node may be given any replica. One that finishes nothing isn't waited for without end.
func (p *planner) takesMore(n *node) bool {
	stalled := n.isBusy() && p.survey.now.Sub(n.busySince) >= p.survey.config.RebuildAfter
	spares := (n.disk.replicas + replicasPerSpare) / replicasPerSpare
	return n.isOpen && !stalled && !p.survey.wasLongHindered(n) && p.hasRoom(n, n.disk.incoming+1+spares)
}

// hasRoom reports whether a node's disk has the space for so many more replicas, as far as is known.
func (p *planner) hasRoom(n *node, replicas uint64) bool {
	return n.freeBytes == nil || *n.freeBytes >= replicas*p.replicaBytes
}

func sharesMachine(n *node, others []*node) bool {
	return slices.ContainsFunc(others, func(other *node) bool { return other.logged.Machine == n.logged.Machine })
}

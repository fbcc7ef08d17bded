package leader

import "slices"

const (
	// maxRestores bounds the replicas that one process is asked to build at a time.
	maxRestores = 4
	// replicasPerSpare says how much a new replica must leave free, for the standing reserve and for pushes:
	// one replica's size for every so many that the disk has, rounded up.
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

// count finds which of a shard's replicas are to stay, and adds them to their nodes' usage.
func (p *planner) count(shard uint32) {
	for _, n := range p.nodesOf(shard) {
		n.held = append(n.held, shard)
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
	isRival := func(other *node) bool { return other.logged.Machine == n.logged.Machine && !p.survey.lost(other) }
	return !slices.ContainsFunc(p.nodesOf(shard), isRival) && p.zoneAllows(n, shard, leaving) && p.takesMore(n)
}

// takesMore reports whether a node may be given any replica. One that finishes nothing isn't waited for without end.
func (p *planner) takesMore(n *node) bool {
	stalled := n.isBusy() && p.survey.now.Sub(n.busySince) >= p.survey.config.RebuildAfter
	hasRoom := len(n.withoutRoom) == 0 && p.hasRoom(n, 1, (n.disk.replicas+replicasPerSpare)/replicasPerSpare)
	return n.isOpen && !stalled && !p.survey.wasLongHindered(n) && hasRoom
}

// hasRoom reports whether a node's disk has the space for so many more replicas, as far as is known.
// They must leave free the size of some spare ones, and the reserve that the disk has with one more, and some room for pushes beside that.
func (p *planner) hasRoom(n *node, replicas, spares int64) bool {
	books, size := n.disk.Books, p.disks.replicaBytes
	books.Add(p.disks.reserveOf(1))
	return !n.disk.isKnown || books.Usable()-n.disk.incoming >= replicas*size+max(books.Reserve()+size/replicasPerQuota, spares*size)
}

// lacksRoomFor reports whether a replica that doesn't serve is unlikely to on its disk.
func (p *planner) lacksRoomFor(n *node, shard uint32) bool {
	unwritten := p.disks.replicaBytes - int64(n.building[shard])
	return !n.logged.Down && (slices.Contains(n.withoutRoom, shard) || n.disk.isKnown && n.disk.Free < unwritten)
}

func sharesMachine(n *node, others []*node) bool {
	return slices.ContainsFunc(others, func(other *node) bool { return other.logged.Machine == n.logged.Machine })
}

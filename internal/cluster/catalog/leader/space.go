package leader

import (
	"math"
	"time"

	"github.com/spur-search/spur/internal/wire"
)

// Space is what the shards' disks can still take, and who has filled them. Its bytes are of one replica of each shard.
type Space struct {
	// Room is how much more fits, if it falls evenly on the shards, until some shard has no replica whose disk could hold its largest merge too.
	// A disk that is full beside a twin's that isn't is a fault, and stops no push. Room is infinite while nothing is known.
	Room float64
	// Holdings has the largest owners, as the crowded disks show them. It is empty while there are none.
	Holdings map[uint32]float64
}

// machineSpace is one machine's disk. Its processes are taken to share their free space.
type machineSpace struct {
	free, passing, unwritten, merge float64
	// share is its replicas' part of all hashes, and largest that of the largest.
	share, largest float64
}

func (m *machineSpace) add(n *node, replica *wire.ReplicaReport, share float64) {
	if n.freeBytes != nil {
		m.free = min(m.free, float64(*n.freeBytes))
	}
	m.passing += float64(replica.GetPassingBytes())
	m.unwritten += float64(replica.GetUnwrittenBytes())
	m.merge = max(m.merge, float64(replica.GetMergeBytes()))
	m.share, m.largest = m.share+share, max(m.largest, share)
}

// room counts what a merge has taken as free, since that is what the reserve is for. The reserve grows with the replicas.
func (m *machineSpace) room() float64 {
	return (m.free + m.passing - DiskPerByte*m.unwritten - m.merge) / (m.share + m.largest)
}

// DiskPerByte is what a byte of new content is taken to need until it is indexed. Random letters take 2.3 bytes, and source code under one.
const DiskPerByte = 3

// Space works that out from the last reports.
func (l *Leader) Space(now time.Time, meta *wire.Meta) Space {
	s := &survey{Leader: l, now: now, meta: meta}
	machines := map[string]*machineSpace{}
	for shard, nodes := range l.roster.placed.All() {
		for _, n := range nodes {
			name := n.logged.GetMachine()
			if machines[name] == nil {
				machines[name] = &machineSpace{free: math.Inf(1)}
			}
			machines[name].add(n, n.replicas[shard], l.roster.placed.Span().RangeOf(shard).Share())
		}
	}
	space, sampled := Space{Room: math.Inf(1), Holdings: map[uint32]float64{}}, 0.0
	for shard, nodes := range l.roster.placed.All() {
		best := math.Inf(-1)
		var holdings *wire.Holdings
		for _, n := range nodes {
			best = max(best, machines[n.logged.GetMachine()].room())
			if own := n.replicas[shard].GetHoldings(); own != nil && !s.isDown(n) {
				holdings = own
			}
		}
		if len(nodes) > 0 {
			space.Room = min(space.Room, best)
		}
		if holdings != nil {
			sampled += l.roster.placed.Span().RangeOf(shard).Share()
		}
		for owner, bytes := range holdings.GetByOwner() {
			space.Holdings[owner] += float64(bytes)
		}
	}
	for owner := range space.Holdings {
		space.Holdings[owner] /= sampled
	}
	return space
}

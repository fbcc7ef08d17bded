package leader

import (
	"math"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/index/room"
	"github.com/spur-search/spur/internal/wire"
)

// Space is what the shards' disks can still take, and who has filled them. Its bytes are of one replica of each shard.
//
// Each shard counts with its roomiest replica among those that keep up. A disk that is full beside a twin's that isn't is a fault, and stops no push.
type Space struct {
	// Room is how much more fits, if it falls evenly on the shards, before some shard's disk has only its standing reserve left. It is infinite while nothing is known.
	Room float64
	// RefilingReserve is the part of that reserve which refilings may take, as far as the disks really have it.
	RefilingReserve float64
	// BytesPerRow is what a location takes on those disks, or zero.
	BytesPerRow float64
	// Holdings has the largest owners, as the crowded disks show them. It is empty while there are none.
	Holdings map[uint32]float64
}

// disk is the leader's account of one disk. Pushes, refilings, new replicas and splits all draw on it.
type disk struct {
	room.Books
	// isKnown says that a process which is up has reported the free space.
	isKnown bool
	// replicas counts all that are placed on it, and incoming is what those that are being built have yet to write.
	replicas, incoming int64
	// share is its replicas' part of all hashes, and largest that of the largest.
	share, largest float64
}

// diskName names a disk. The processes of a machine are taken to share one, unless they can tell.
type diskName struct {
	machine        string
	loopbackDevice uint64
}

func (n *node) diskName() diskName {
	if n.loopbackDevice != nil {
		return diskName{loopbackDevice: *n.loopbackDevice}
	}
	return diskName{machine: n.logged.GetMachine()}
}

// disks is the account of every disk.
type disks struct {
	byName map[diskName]*disk
	// replicaBytes is the size of the largest replica, and bytesPerShare that of a replica of all hashes. Hashing fills all about evenly.
	replicaBytes  int64
	bytesPerShare float64
	// merge and refiling are the most that any replica adds to a reserve.
	merge, refiling int64
}

// disks works the account out from the last reports.
func (s *survey) disks() disks {
	all := disks{byName: make(map[diskName]*disk, len(s.roster.layout.GetNodes()))}
	for _, logged := range s.roster.layout.GetNodes() {
		n := s.roster.nodes[logged.Name]
		if all.of(n) == nil {
			all.byName[n.diskName()] = &disk{}
		}
		if d := all.of(n); n.freeBytes != nil && !s.isDown(n) && (!d.isKnown || int64(*n.freeBytes) < d.Free) {
			d.isKnown, d.Free = true, int64(*n.freeBytes)
		}
		for _, replica := range n.replicas {
			all.replicaBytes = max(all.replicaBytes, int64(replica.IndexBytes))
			all.merge, all.refiling = max(all.merge, int64(replica.MergeBytes)), max(all.refiling, int64(replica.RefilingBytes))
		}
	}
	largestShare := s.largestShare()
	all.bytesPerShare = float64(all.replicaBytes) / largestShare
	for shard, nodes := range s.roster.placed.All() {
		share := s.roster.placed.Span().RangeOf(shard).Share()
		for _, n := range nodes {
			d, replica := all.of(n), n.replicas[shard]
			d.replicas, d.share, d.largest = d.replicas+1, d.share+share, max(d.largest, share)
			switch {
			case s.isDown(n):
			case replica == nil:
				d.incoming += max(0, int64(share*all.bytesPerShare)-int64(n.building[shard]))
				d.Add(all.reserveOf(share / largestShare))
			default:
				d.Add(booksOf(replica))
			}
		}
	}
	return all
}

func (s *survey) largestShare() float64 {
	largest := math.SmallestNonzeroFloat64
	for shard := range s.roster.placed.Span().All() {
		largest = max(largest, s.roster.placed.Span().RangeOf(shard).Share())
	}
	return largest
}

// reserveOf returns what a new replica will add to its disk's reserve, given its size as a part of the largest's.
func (all disks) reserveOf(part float64) room.Replica {
	return room.Replica{Merge: int64(part * float64(all.merge)), Refiling: int64(part * float64(all.refiling))}
}

// expect enters a replica that a disk is to build.
func (all disks) expect(d *disk) {
	d.incoming += all.replicaBytes
	d.Add(all.reserveOf(1))
}

func (all disks) of(n *node) *disk { return all.byName[n.diskName()] }

func booksOf(r *wire.ReplicaReport) room.Replica {
	return room.Replica{Passing: int64(r.PassingBytes), Unwritten: int64(r.UnwrittenBytes), Merge: int64(r.MergeBytes), Refiling: int64(r.RefilingBytes)}
}

// room is the disk's part in Space.Room. The largest merge grows with the replicas.
func (d *disk) room() float64 { return float64(d.Spare()-d.incoming) / (d.share + d.largest) }

func (d *disk) refilingReserve() float64 {
	return float64(max(0, min(d.Refiling, d.Usable()-d.incoming-d.Merge))) / d.share
}

// Space works that out from the last reports.
func (l *Leader) Space(now time.Time, meta *wire.Meta) Space {
	s := &survey{Leader: l, now: now, meta: meta, stalled: l.markBefore(now, stalledAfter).head}
	disks := s.disks()
	space, sampled := Space{Room: math.Inf(1), RefilingReserve: math.Inf(1), Holdings: map[uint32]float64{}}, 0.0
	var tightest uint32
	for shard := range l.roster.placed.Span().All() {
		best, share := s.roomiest(disks, shard), l.roster.placed.Span().RangeOf(shard).Share()
		if best == nil {
			continue
		}
		if room := disks.of(best).room(); room < space.Room || room == space.Room && s.density(shard) > s.density(tightest) {
			space.Room, tightest = room, shard
		}
		space.RefilingReserve = min(space.RefilingReserve, disks.of(best).refilingReserve())
		space.BytesPerRow += float64(best.replicas[shard].GetBytesPerRow()) * share
		holdings := s.holdingsOf(shard)
		if holdings != nil {
			sampled += share
		}
		for owner, bytes := range holdings.GetByOwner() {
			space.Holdings[owner] += float64(bytes)
		}
	}
	for owner := range space.Holdings {
		space.Holdings[owner] /= sampled
	}
	// An owner whose files were chosen to fall on one shard takes the room as if it had as much on each.
	for owner, bytes := range s.holdingsOf(tightest).GetByOwner() {
		space.Holdings[owner] = max(space.Holdings[owner], float64(bytes)/l.roster.placed.Span().RangeOf(tightest).Share())
	}
	return space
}

// density returns the size of a shard's largest replica, for each share of the hashes.
func (s *survey) density(shard uint32) (bytes float64) {
	for _, n := range s.roster.placed.At(shard) {
		bytes = max(bytes, float64(n.replicas[shard].GetIndexBytes())/s.roster.placed.Span().RangeOf(shard).Share())
	}
	return bytes
}

// holdingsOf returns those of the newest replica of a shard that has any, or nil. One that is behind may still have what was deleted.
func (s *survey) holdingsOf(shard uint32) *wire.Holdings {
	var newest *wire.ReplicaReport
	for _, n := range s.roster.placed.At(shard) {
		replica := n.replicas[shard]
		if replica.GetHoldings() != nil && s.readiness(n, shard) >= lagging && (newest == nil || replica.Applied > newest.Applied) {
			newest = replica
		}
	}
	return newest.GetHoldings()
}

// roomiest returns the process that a shard's room goes by, or nil if none that is up has told its free space.
// One that is behind has yet to write what it has missed, so it counts only if all are.
func (s *survey) roomiest(all disks, shard uint32) (best *node) {
	bestKeepsUp := false
	for _, n := range s.roster.placed.At(shard) {
		if s.isDown(n) || n.freeBytes == nil {
			continue
		}
		keepsUp := s.readiness(n, shard) >= lagging && !slices.Contains(n.withoutRoom, shard)
		if best == nil || keepsUp && !bestKeepsUp || keepsUp == bestKeepsUp && all.of(n).room() > all.of(best).room() {
			best, bestKeepsUp = n, keepsUp
		}
	}
	return best
}

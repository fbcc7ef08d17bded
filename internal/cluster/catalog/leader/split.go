package leader

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// One shard in openShare may be splitting at a time, which bounds what the disks and the store grow by.
	openShare = 32
	// More may be if they are small: as many as make up openBytes. Each split has waits that don't shrink with its size.
	openBytes = 2 << 30
	// maxSteps of each kind keep an entry short, since a retirement queues a chore for each object of two checkpoints.
	maxSteps = 16
	// splitRoom is what a split takes, in sizes of the parent: the halves, and a seed that is being cut. Once they are built, the latter is for pushes.
	splitRoom = 2
	// On a disk with many replicas a split takes more: the size of one for each replicasPerQuota, which a lone owner's quota needs.
	replicasPerQuota = 8
	// lastRequest is how long after a switch a request that began before it may still ask the parent, unless it has a pin by then.
	lastRequest = api.MaxTimeoutMS*time.Millisecond + 2*PinRenewal
)

// splitter decides which steps of splits come next: see state/split.go. Each kind goes in the order of
// the shards' numbers, and stops at the first that isn't ready. A step that comes late costs only time.
type splitter struct {
	planner *planner
	survey  *survey
	view    *state.View
	// obstacle is the first that has been met.
	obstacle wire.SplitObstacle
	// open counts each process's shards whose split has begun, and that aren't retired.
	open map[*node]uint64
}

// split returns how far splits may advance, or nil if they can't now. It is called once the round's repairs are planned.
func (p *planner) split(v *state.View) *wire.Splits {
	cluster := p.survey.meta.Cluster
	p.survey.splitObstacle = wire.SplitObstacle_NO_OBSTACLE
	if !cluster.IsGrowing() {
		return nil
	}
	s, done := &splitter{planner: p, survey: p.survey, view: v, open: map[*node]uint64{}}, cluster.Splits
	for parent := done.GetRetired(); parent < done.GetBegun(); parent++ {
		for _, n := range p.nodesOf(parent) {
			s.open[n]++
		}
	}
	next := &wire.Splits{}
	next.Retired = s.advance(done.GetRetired(), done.GetSwitched(), s.retire)
	next.Switched = s.advance(done.GetSwitched(), done.GetBegun(), s.switchOver)
	// A half can split only once its parent has gone.
	splittable := min(cluster.Target()-cluster.Shards, cluster.Shards+2*done.GetRetired())
	next.Begun = s.advance(done.GetBegun(), min(splittable, done.GetRetired()+s.mostOpen()), s.begin)
	p.survey.splitObstacle = s.obstacle
	if next.Retired == done.GetRetired() && next.Switched == done.GetSwitched() && next.Begun == done.GetBegun() {
		return nil
	}
	return next
}

// advance takes a step for one shard after another, and returns the first that didn't take it.
func (s *splitter) advance(from, until uint32, step func(shard uint32) (taken bool)) uint32 {
	shard := from
	for shard < min(until, from+maxSteps) && step(shard) {
		shard++
	}
	return shard
}

// refuse notes why a step waits, and returns false.
func (s *splitter) refuse(obstacle wire.SplitObstacle) bool {
	s.obstacle = cmp.Or(s.obstacle, obstacle)
	return false
}

func (s *splitter) mostOpen() uint32 {
	byShare := uint64(s.survey.meta.Cluster.Serving().Len() / openShare)
	return uint32(max(1, byShare, openBytes/uint64(max(1, s.planner.disks.replicaBytes))))
}

// begin needs all the shard's replicas, since its halves are built beside them.
func (s *splitter) begin(shard uint32) bool {
	set := s.planner.sets.At(shard)
	if !s.view.Placement.MayBegin(shard) {
		return s.refuse(wire.SplitObstacle_AWAITS_REPAIR)
	}
	if !set.settled {
		return s.refuse(wire.SplitObstacle_AWAITS_REPLICAS)
	}
	if slices.ContainsFunc(set.nodes, s.lacksRoom) {
		s.makeRoom(shard)
		return s.refuse(wire.SplitObstacle_AWAITS_ROOM)
	}
	for _, n := range set.nodes {
		s.planner.disks.expect(n.disk)
		s.open[n]++
	}
	set.settled = false // It must not begin to move in this entry.
	return true
}

func (s *splitter) lacksRoom(n *node) bool { return !s.hasRoomToSplit(n, 0) }

// hasRoomToSplit reports whether a process could split a shard once it has so many more replicas.
func (s *splitter) hasRoomToSplit(n *node, more int64) bool {
	return s.planner.hasRoom(n, more+max(splitRoom, 1+n.disk.replicas/replicasPerQuota), 1)
}

// makeRoom moves a replica off each process on which a shard lacks the room to split. Balancing wouldn't, since it evens the load and not the space.
func (s *splitter) makeRoom(shard uint32) {
	if len(s.open) > 0 {
		return // Those give their room back first.
	}
	holders := s.planner.nodesOf(shard)
	for _, n := range holders {
		n.isOpen = false // So that no move of this round fills it again.
	}
	for _, n := range holders {
		isShedding := slices.ContainsFunc(n.held, func(held uint32) bool { return s.planner.sets.At(held).leaving == n })
		if s.lacksRoom(n) && !isShedding {
			s.shed(n, shard)
		}
	}
}

// shed moves the shard that is to split to where it can. Failing that, it moves any other of a process's replicas.
func (s *splitter) shed(from *node, splitting uint32) {
	for _, shard := range append([]uint32{splitting}, from.held...) {
		if !s.planner.sets.At(shard).settled {
			continue
		}
		suits := func(n *node) bool {
			return !n.isBusy() && s.planner.mayTake(n, shard, from) && s.hasRoomToSplit(n, 1)
		}
		if to := s.planner.bestHost(shard, suits); to != nil {
			s.planner.move(shard, from, to)
			return
		}
	}
}

// switchOver waits until all replicas of both halves serve, so that answers can lose as much after it as before.
func (s *splitter) switchOver(parent uint32) bool {
	for _, half := range s.survey.meta.Cluster.Live().Halves(parent) {
		set := s.planner.sets.At(half)
		if slices.ContainsFunc(set.nodes, func(n *node) bool { return n.logged.Down }) {
			return s.refuse(wire.SplitObstacle_AWAITS_REPLICAS)
		}
		if !set.settled {
			return false
		}
	}
	return true
}

// someParentIsStuck reports whether one that searches have left needs a repair, and each of its replicas says that it can't go on.
// After any loss a parent needs one for a while, as its halves do. Parents retire in order, so one that is stuck lets those before it go too.
func (s *splitter) someParentIsStuck() bool {
	splits := s.survey.meta.Cluster.GetSplits()
	for parent := splits.GetRetired(); parent < splits.GetSwitched(); parent++ {
		unreadable, unrestorable := s.survey.agreed(s.view.Damage.GivenUp, parent)
		if (len(unreadable) > 0 || unrestorable) && s.view.Checkpoints.Renewal(&parent) != nil {
			return true
		}
	}
	return false
}

func (s *splitter) mayLoseParent(half uint32) bool {
	return s.view.Placement.IsSound(half) || s.view.Placement.MayLoseParent(half) && s.someParentIsStuck()
}

// retire needs the halves' replicas too. One of them has then read every push that only the parent's checkpoints have.
func (s *splitter) retire(parent uint32) bool {
	halves := s.survey.meta.Cluster.Live().Halves(parent)
	switch {
	case !s.mayLoseParent(halves[0]) || !s.mayLoseParent(halves[1]):
		return s.refuse(wire.SplitObstacle_AWAITS_REPAIR)
	case s.survey.meta.Format < release.ShardFormat && slices.ContainsFunc(halves[:], s.needsCheckpoint):
		return s.refuse(wire.SplitObstacle_AWAITS_UPGRADE)
	case s.lacksCheckpoint(halves[0]) || s.lacksCheckpoint(halves[1]):
		return s.refuse(wire.SplitObstacle_AWAITS_CHECKPOINT)
	case !s.switchOver(parent) || !s.view.Placement.MayRetire(parent):
		return false
	}
	switched := s.survey.markOfSwitch(parent)
	if switched.at.IsZero() || s.survey.now.Sub(switched.at) < lastRequest || s.survey.now.Sub(s.survey.since) < 2*PinRenewal {
		return false
	}
	for p, renewed := range s.survey.pins {
		if p.snapshot != 0 && p.snapshot < switched.head && s.survey.now.Sub(renewed) <= pinLife && !s.survey.lapsed(p, renewed, s.survey.now) {
			return s.refuse(wire.SplitObstacle_AWAITS_REQUESTS)
		}
	}
	return true
}

// lacksCheckpoint reports whether a half needs another, and each of its replicas has failed at that.
func (s *splitter) lacksCheckpoint(half uint32) bool {
	mayStore := func(n *node) bool { return !n.replicas[half].GetFailsSplitCheckpoint() }
	return !slices.ContainsFunc(s.planner.nodesOf(half), mayStore) && s.needsCheckpoint(half)
}

func (s *splitter) needsCheckpoint(half uint32) bool {
	return s.view.GetCheckpoints(&wire.GetCheckpointsRequest{Shard: half}).SplitWaits
}

// markOfSwitch returns the first mark at which searches no longer asked a shard, or the zero mark.
func (l *Leader) markOfSwitch(shard uint32) mark {
	i := sort.Search(len(l.marks), func(i int) bool { return l.marks[i].switched > shard })
	if i == len(l.marks) {
		return mark{}
	}
	return l.marks[i]
}

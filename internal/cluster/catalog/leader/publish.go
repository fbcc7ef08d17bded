package leader

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/cluster/catalog/state/refiling"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// twinGrace is how long a push or an epoch that one replica has reached waits
	// for the other, which would otherwise stop serving until it caught up.
	twinGrace = 500 * time.Millisecond
	// A replica that is silent, or that the log hasn't reached, gets unfedTwinGrace. In that time it can give up two
	// feeders, after 0.8 s each, or its feeder can give up a catalog, after 1 s.
	unfedTwinGrace = 1900 * time.Millisecond
	// A twin that is still at work on a push gets longer: slowTwinGrace, or slowTwinFactor times what the first
	// replica took if that is more. One that is slower yet is given up, or it would set the pace of all pushes.
	slowTwinGrace  = 30 * time.Second
	slowTwinFactor = 8
	// applyGrace is how long an epoch waits for a shard that none has brought there.
	applyGrace = 4 * time.Second
	// Among over manyPending, a push that shards are still at work on is next looked at after 1/restPart of its wait so far, or after longestRest.
	// An import keeps ten thousand pending for seconds, and no entry is appended while the leader goes through them.
	manyPending, restPart, longestRest = 1000, 16, 400 * time.Millisecond
)

// publishable returns the pushes to publish now, in the order of their acceptance. The
// caller may leave any number of the last for a later entry.
func (s *survey) publishable(backlog *pushqueue.Backlog) []uint64 {
	if s.roster.placed.Len() == 0 {
		return nil
	}
	s.forgetMarks()
	s.alignWaits(backlog.InOrder)
	s.steps.review(s.meta.Visible, backlog.ByRepo)
	rest := &unpublished{pending: backlog.InOrder, chosen: map[uint64]bool{}}
	// Each repository's oldest push goes first, so that one with many waiting doesn't take every step.
	var followers []int
	var line twinsLine
	for i, push := range backlog.InOrder {
		wait := &s.waits[i]
		line.place(push, wait)
		switch {
		case len(backlog.InOrder) > manyPending && s.now.Before(wait.restsUntil):
		case backlog.IsNext(push):
			s.consider(push, wait, rest)
		default:
			followers = append(followers, i)
		}
		line.add(push, wait)
	}
	for _, i := range followers {
		switch push, wait := backlog.InOrder[i], &s.waits[i]; {
		case rest.chosen[push.Follows]:
			if wait.ready.IsZero() {
				wait.excused = s.waitOf(push.Follows).forTwins(s.now)
			}
			s.consider(push, wait, rest)
		case isLight(push):
			s.review(push, wait) // Replicas stage it meanwhile, and need no preparation, so its twins' time runs too.
		default:
			wait.begin()
		}
	}
	return slices.Sorted(maps.Keys(rest.chosen))
}

func (s *survey) waitOf(seq uint64) *pushWait {
	i, _ := slices.BinarySearchFunc(s.waits, seq, func(wait pushWait, seq uint64) int { return cmp.Compare(wait.seq, seq) })
	return &s.waits[i]
}

// alignWaits leaves a wait for each pending push, at the same index.
func (s *survey) alignWaits(pending []*pushqueue.Pending) {
	old, aligned := s.waits, s.spareWaits[:0]
	for _, push := range pending {
		if len(old) > 0 && old[0].push == push { // This spares the push's memory a visit.
			aligned, old = append(aligned, old[0]), old[1:]
			continue
		}
		wait := pushWait{push: push, seq: push.Push.Seq}
		for len(old) > 0 && old[0].seq < wait.seq {
			old = old[1:]
		}
		if len(old) > 0 && old[0].seq == wait.seq {
			wait, old = old[0], old[1:]
		}
		aligned = append(aligned, wait)
	}
	s.waits, s.spareWaits = aligned, s.waits
}

// consider publishes a push if nothing holds it back. No earlier push to its repository may be left out.
func (s *survey) consider(push *pushqueue.Pending, wait *pushWait, rest *unpublished) {
	if refiling.HoldsBack(s.refilings[push.Push.Repo], push) {
		wait.begin()
		wait.excused = s.now.Sub(push.Since)
		return
	}
	least, isOver := s.review(push, wait)
	if !isOver && least <= twinUnderWay {
		wait.restsUntil = s.now.Add(min(s.now.Sub(push.Since)/restPart, longestRest))
	}
	if isOver && (least == staged || !s.wouldStrand(push, rest)) && s.steps.hasRoomFor(push) {
		s.steps.add(push, s.meta.Epoch+1)
		rest.chosen[push.Push.Seq] = true
	}
}

// pushWait is what the last decision found of a pending push.
type pushWait struct {
	push *pushqueue.Pending
	seq  uint64
	// restsUntil is when it is next worth a look, if many are pending.
	restsUntil time.Time
	// ready is when one replica of each shard had staged it, or zero.
	ready time.Time
	// excused is how long it waited for a refiling, or for the twins of earlier pushes. That isn't time which its first replicas took.
	excused time.Duration
	// ahead is what the first replicas took for the large pushes that the twins must stage before it.
	ahead time.Duration
	// slowest is the index of one of its shards that held it back. That usually still does, so the next look begins and ends there.
	// An import has ten thousand pushes pending, and looking at all of their shards would take the leader's whole core.
	slowest int
}

// begin has twins get all of their time once the push is next considered.
func (w *pushWait) begin() { w.ready = time.Time{} }

// took returns the time that the first replicas needed for a push that is ready.
func (w *pushWait) took(push *pushqueue.Pending) time.Duration {
	return max(0, w.ready.Sub(push.Since)-w.excused)
}

// twinsLine sums the time that first replicas took for the large pushes that still wait for twins, in the order of their acceptance.
//
// An import's backlog of large pushes may be minutes of work, and all of it comes to wait at the slower twin. Each new push then
// takes its first replica only a moment. By that moment alone, a twin that is half as quick would pass for one that has stalled.
type twinsLine struct {
	took time.Duration
	// until is when the last of them was ready. Time in which several were under way counts once.
	until time.Time
}

// place notes what is ahead of a push, until it is ready.
func (l *twinsLine) place(push *pushqueue.Pending, wait *pushWait) {
	if push.IsLarge() && wait.ready.IsZero() {
		wait.ahead = max(0, l.took-max(0, l.until.Sub(push.Since)))
	}
}

func (l *twinsLine) add(push *pushqueue.Pending, wait *pushWait) {
	if push.IsLarge() && wait.ready.After(l.until) {
		l.took += min(wait.took(push), wait.ready.Sub(l.until))
		l.until = wait.ready
	}
}

// forTwins returns how long a push that is ready has held up the next of its repository, without any first replica's being at work.
func (w *pushWait) forTwins(now time.Time) time.Duration { return w.excused + now.Sub(w.ready) }

// review brings a push's wait up to date, and reports whether it is over. If so, least is the least progress of its shards.
func (s *survey) review(push *pushqueue.Pending, wait *pushWait) (least staging, isOver bool) {
	least, first := staged, wait.slowest
	for step := range push.Shards {
		i := (first + step) % len(push.Shards)
		progress := s.progress(push, push.Shards[i])
		if progress >= least {
			continue
		}
		least, wait.slowest = progress, i
		if progress == unstaged {
			wait.begin()
			return least, false
		}
		if !wait.ready.IsZero() && s.isWithinGrace(push, wait, progress) {
			return least, false
		}
	}
	if wait.ready.IsZero() {
		wait.ready = s.now
	}
	return least, !s.isWithinGrace(push, wait, least)
}

func (s *survey) isWithinGrace(push *pushqueue.Pending, wait *pushWait, progress staging) bool {
	return s.now.Sub(wait.ready) < progress.grace(wait.took(push), wait.ahead)
}

// staging is how far the in-sync replicas have got with a push. A lower one holds it back for longer.
type staging int

const (
	unstaged     staging = iota // by every replica of some shard
	twinUnderWay                // a twin is at work on it
	twinUnfed                   // a twin hasn't heard of it
	twinHindered                // a twin fails to stage it
	staged
)

// isAwaited reports whether a twin needs only time.
func (progress staging) isAwaited() bool { return progress == twinUnderWay || progress == twinUnfed }

// grace returns how long a push waits for twins, given what it took the first replica of each shard, and what those ahead of it did.
func (progress staging) grace(took, ahead time.Duration) time.Duration {
	switch progress {
	case twinUnderWay:
		return max(slowTwinGrace, slowTwinFactor*(took+ahead))
	case twinUnfed:
		return unfedTwinGrace + took/2
	case twinHindered:
		return twinGrace + took/2
	}
	return 0
}

// progress returns the least that any shard has made with one of a push's slices. One with no
// replica in sync is missing anyway, and holds nothing back unless it is catching up.
func (s *survey) progress(push *pushqueue.Pending, sliced uint32) staging {
	least := staged
	for shard := range s.synced.Span().Relatives(sliced) {
		if !s.isSurelyStaged(push, shard) {
			least = min(least, s.progressOfShard(push, shard))
		}
	}
	return least
}

func (s *survey) progressOfShard(push *pushqueue.Pending, shard uint32) staging {
	replicas := s.synced.At(shard).reports
	if !s.meta.Cluster.Serving().Has(shard) {
		return progressAside(replicas, push)
	}
	if len(replicas) == 0 {
		replicas = s.catchingUp(shard)
	}
	progress := progressOn(replicas, push)
	if progress.isAwaited() && s.awaitsOnlyReturns(shard, push) {
		progress = twinHindered
	}
	// A new leader must not take the first twin that it hears for the only one.
	if s.hasUnheard(shard) && !isLight(push) {
		progress = min(progress, twinUnderWay)
	}
	return progress
}

func (s *survey) hasUnheard(shard uint32) bool {
	return slices.ContainsFunc(s.roster.placed.At(shard), (*node).isUnheard)
}

func (n *node) isUnheard() bool { return n.readiness == unheard }

// progressAside is progressOn for a shard in a split that searches don't ask. It gets the short grace of a twin that is
// hindered, which usually lets it keep up. If it can't, as on cores that are full, it is the split that waits.
func progressAside(replicas []*wire.ReplicaReport, push *pushqueue.Pending) staging {
	for _, replica := range replicas {
		if reached := stateOf(replica, push); reached == wire.PushState_UNDER_WAY || reached == wire.PushState_FAILING {
			return twinHindered
		}
	}
	return staged
}

// progressOn returns the progress that some replicas of one shard have made with a push.
func progressOn(replicas []*wire.ReplicaReport, push *pushqueue.Pending) staging {
	if len(replicas) == 0 {
		return staged
	}
	var states uint
	for _, replica := range replicas {
		states |= 1 << stateOf(replica, push)
	}
	some := func(wanted wire.PushState) bool { return states&(1<<wanted) != 0 }
	isUnfed := func(replica *wire.ReplicaReport) bool { return replica != nil && replica.Received < push.AcceptedEpoch }
	switch {
	// A twin may be borrowing what the others lack. If none is, only publishing the push can show it to be lost.
	case !some(wire.PushState_STAGED) && (!some(wire.PushState_LACKS_CONTENT) || some(wire.PushState_UNDER_WAY)):
		return unstaged
	case some(wire.PushState_UNDER_WAY):
		return twinUnderWay
	case slices.ContainsFunc(replicas, isUnfed):
		return twinUnfed
	case some(wire.PushState_FAILING):
		return twinHindered
	}
	return staged
}

// stateOf counts a replica that hasn't heard of a push as failing.
func stateOf(replica *wire.ReplicaReport, push *pushqueue.Pending) wire.PushState {
	reported, listed := replica.GetPushes()[push.Push.Seq]
	switch from := replica.GetUnderWayFrom(); {
	case listed:
		return reported
	case replica.GetReceived() < push.AcceptedEpoch:
		return wire.PushState_FAILING
	case from != 0 && push.Push.Seq >= from:
		return wire.PushState_UNDER_WAY
	}
	return wire.PushState_STAGED
}

// catchingUp returns the reports of a shard's replicas that need only time for the pushes that were
// published without them. If later pushes didn't wait, a steady stream could keep the shard missing, and would never be slowed.
func (s *survey) catchingUp(shard uint32) (reports []*wire.ReplicaReport) {
	for _, n := range s.roster.placed.At(shard) {
		replica := n.replicas[shard]
		if isAtWork(replica) && !s.isDown(n) {
			reports = append(reports, replica)
		}
	}
	return reports
}

// isAtWork reports whether a replica has pushes under way, and none that fails.
func isAtWork(replica *wire.ReplicaReport) bool {
	underWay := replica.GetUnderWayFrom() != 0 || reportsAny(replica, wire.PushState_UNDER_WAY)
	return underWay && !reportsAny(replica, wire.PushState_FAILING)
}

func reportsAny(replica *wire.ReplicaReport, wanted wire.PushState) bool {
	for _, reported := range replica.GetPushes() {
		if reported == wanted {
			return true
		}
	}
	return false
}

// visible returns the newest epoch at which searches won't have to wait for the log.
func (s *survey) visible() uint64 {
	everyReplica, everyShard := s.meta.Epoch, s.meta.Epoch
	serving := s.meta.Cluster.Serving()
	for number, shard := range s.synced.All() {
		replicas, readiness := shard.reports, shard.readiness
		var best uint64
		for _, replica := range replicas {
			best = max(best, replica.GetApplied())
		}
		// A shard that is already behind the visible epoch is missing, whatever is decided here.
		if readiness == unheard || best >= s.meta.Visible {
			if serving.Has(number) { // Any other is like a twin.
				everyShard = min(everyShard, best)
			}
			for _, replica := range replicas {
				everyReplica = min(everyReplica, replica.GetApplied())
			}
		}
	}
	visible := max(everyReplica, min(everyShard, s.markBefore(s.now, twinGrace).head))
	for number := range s.synced.All() {
		if serving.Has(number) && visible > s.meta.Visible {
			visible = s.survivable(number, visible)
		}
	}
	// The log reaches shards through gateways too, so only the time in which those were heard counts against a shard.
	if s.deafFor(s.now) > 0 || s.listened() < applyGrace {
		return visible
	}
	return max(visible, s.markBefore(s.now, applyGrace).head)
}

// survivable returns the newest epoch up to limit that leaves behind no replica that may be serving a shard, unless
// for a twin that was still heard a whole twinGrace after that epoch was written.
//
// When a zone is lost, its replica's last report may be an entry ahead of the survivor's, whose gateway was in that zone
// too. Both are then silent for a while, and making that entry visible would stop the only one that can answer.
// If the zone only takes no calls, its replica goes on reporting. So a silent one is given the time to find another gateway.
// Where only two zones are cut apart, both replicas report, and each is the only one for its zone's gateways. So one
// that hasn't received an entry gets that time too.
func (s *survey) survivable(shard uint32, limit uint64) uint64 {
	nodes := s.roster.placed.At(shard)
	if !slices.ContainsFunc(nodes, func(n *node) bool { return n.isUnheard() || n.replicas[shard].GetApplied() < limit }) {
		return limit
	}
	reachedByAll, vouchedFor := s.meta.Epoch, uint64(0)
	hadItsChance := s.meta.Epoch
	for _, n := range nodes {
		replica := n.replicas[shard]
		switch {
		case n.isUnheard():
			reachedByAll = min(reachedByAll, s.meta.Visible)
		case s.replicaReadiness(n.readiness, replica) != absent && replica.Applied >= s.meta.Visible:
			reachedByAll = min(reachedByAll, replica.Applied)
			hadItsChance = min(hadItsChance, s.markBefore(n.heard, twinGrace).head, replica.Received)
		}
	}
	for _, n := range nodes {
		applied := n.replicas[shard].GetApplied()
		if applied > reachedByAll {
			vouchedFor = max(vouchedFor, min(applied, s.markBefore(n.heard, twinGrace).head))
		}
	}
	hadItsChance = max(hadItsChance, s.markBefore(s.now, unfedTwinGrace).head)
	return min(limit, max(reachedByAll, min(vouchedFor, hadItsChance)))
}

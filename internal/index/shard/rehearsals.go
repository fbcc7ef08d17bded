package shard

import (
	"cmp"
	"maps"
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/wire"
)

// This file keeps the list of a shard's rehearsals. The callers of its unexported methods hold Shard.write.

const (
	// A push of so many events would take about 30 ms to publish.
	rehearsedPush = 4 * largeStep
	// Each rehearsal repeats the work of every large step or merge that comes before its own.
	// So refilings take turns, as do one repository's pushes, and only so many pushes are worked on at once.
	maxRehearsedPushes = 4
)

// Unrehearsed says what the log should wait for. It is immutable.
type Unrehearsed struct {
	// Refiling is the epoch of the oldest deferred change that isn't ready, or 0.
	Refiling uint64
	// Pushes are staged, and not yet ready to publish.
	Pushes []uint64
	// CanBegin means that Rehearse has work.
	CanBegin bool
}

// Unrehearsed is up to date once Apply or FinishStaging has returned. It waits for nothing.
func (s *Shard) Unrehearsed() Unrehearsed {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unrehearsed
}

// sumUpRehearsals follows each change to the list or to one of its members.
func (s *Shard) sumUpRehearsals() {
	sum := Unrehearsed{CanBegin: s.nextRehearsal() != nil}
	for _, r := range slices.Backward(s.rehearsals) {
		switch {
		case r.isReady():
		case r.push != nil:
			sum.Pushes = append(sum.Pushes, r.push.seq)
		default:
			sum.Refiling = r.deferredAt
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unrehearsed = sum
}

// nextRehearsal returns one that may begin, or nil.
func (s *Shard) nextRehearsal() *rehearsal {
	for i, r := range s.rehearsals {
		waits := slices.ContainsFunc(s.rehearsals[:i], (*rehearsal).isRefiling) || s.yieldsToPush(r)
		if r.push != nil {
			waits = s.waitsToRehearse(r.push)
		}
		if !waits && !r.hasBegun() {
			return r
		}
	}
	return nil
}

func (s *Shard) isChained(repo uint32) bool {
	_, found := s.chained[repo]
	return found
}

// noteChains follows a step's changes of access.
func (s *Shard) noteChains(changes []*wire.AccessChange) {
	for i, a := range changes {
		switch {
		case !a.IsDeferred():
			delete(s.chained, a.Repo)
		case a.Postponed, i > 0 && changes[i-1].Repo == a.Repo && !changes[i-1].IsDeferred():
			if s.chained == nil {
				s.chained = map[uint32]locations.Filing{}
			}
			s.chained[a.Repo] = s.filingOf(a.StaysFiled, segment.Undated)
		}
	}
}

// yieldsToPush reports whether a chained refiling must let a push be rehearsed first. Its end would make that start again.
func (s *Shard) yieldsToPush(r *rehearsal) bool {
	return r.isRefiling() && slices.ContainsFunc(s.rehearsals, func(other *rehearsal) bool {
		if other.isRefiling() || other.isReady() || !r.refiles(other.push.repo) || !s.isChained(other.push.repo) {
			return false
		}
		return other.hasBegun() || !s.waitsToRehearse(other.push)
	})
}

// waitsToRehearse reports whether a push's publication will follow another rehearsed step of its repository, or enough pushes are being worked on.
// Those that are ready don't count, since they may wait long for other shards.
func (s *Shard) waitsToRehearse(p *stagedPush) bool {
	atWork := 0
	for _, other := range s.rehearsals {
		switch {
		case other.isRefiling():
			if other.refiles(p.repo) && !s.isChained(p.repo) {
				return true
			}
		case other.push.repo == p.repo && other.push.seq < p.seq:
			return true
		case other.hasBegun() && !other.isReady():
			atWork++
		}
	}
	return atWork >= maxRehearsedPushes
}

// FinishStaging follows a push's last call of Stage. It lists a rehearsal if publishing the push would be a large step.
func (s *Shard) FinishStaging(push *wire.Push) { s.finishStaging(push, rehearsedPush) }

func (s *Shard) finishStaging(push *wire.Push, leastEvents int) {
	s.write.Lock()
	defer s.write.Unlock()
	p := s.staged[push.Seq]
	if p == nil {
		return
	}
	wanted, events := plan{push: p}, p.packedEvents()
	if push.Replaces {
		wanted.filings = map[uint32]locations.Filing{p.repo: {Epoch: segment.Undated}}
		for _, r := range s.current.runs {
			events += len(r.With(locations.ByRepo, p.repo))
		}
	}
	if events < leastEvents {
		return
	}
	s.rehearsals = append(s.rehearsals, &rehearsal{plan: wanted})
	s.sumUpRehearsals()
}

// planRehearsals brings the list up to a step that has been applied, and has given some repositories new files.
func (s *Shard) planRehearsals(step Step, pushedTo []uint32) {
	deferred := map[uint32]locations.Filing{}
	s.noteChains(step.Access)
	changes := s.changesOfGoals(step.Access)
	for _, a := range changes {
		delete(deferred, a.Repo)
		if a.IsDeferred() && !a.Postponed {
			deferred[a.Repo] = s.filingOf(cmp.Or(a.Goal, a.Word), segment.Undated)
		}
	}
	if len(s.rehearsals)+len(deferred) == 0 {
		return
	}
	for i, r := range s.rehearsals {
		isOutdatedBy := func(a *wire.AccessChange) bool {
			keepsFiling := a.IsDeferred() && s.isChained(a.Repo)
			return r.refiles(a.Repo) || r.push != nil && r.push.repo == a.Repo && !keepsFiling
		}
		if slices.ContainsFunc(changes, isOutdatedBy) || slices.ContainsFunc(pushedTo, r.refiles) {
			r.end()
			s.rehearsals[i] = &rehearsal{plan: r.after(changes)}
		}
	}
	if len(deferred) > 0 {
		s.rehearsals = append(s.rehearsals, &rehearsal{plan: plan{filings: deferred, deferredAt: step.Epoch}})
	}
	s.dropRehearsals(func(r *rehearsal) bool { return r.isRefiling() && len(r.filings) == 0 })
}

// changesOfGoals leaves out the changes whose goal a refiling has already.
func (s *Shard) changesOfGoals(all []*wire.AccessChange) (changes []*wire.AccessChange) {
	for _, a := range all {
		hasGoal := func(r *rehearsal) bool {
			return r.isRefiling() && r.filings[a.Repo] == s.filingOf(a.Goal, segment.Undated)
		}
		if a.Goal == 0 || !slices.ContainsFunc(s.rehearsals, hasGoal) {
			changes = append(changes, a)
		}
	}
	return changes
}

// after returns what is left to do once some changes of access have come.
func (p plan) after(changes []*wire.AccessChange) plan {
	if p.push != nil {
		return p
	}
	p.filings = maps.Clone(p.filings)
	for _, a := range changes {
		delete(p.filings, a.Repo)
	}
	return p
}

// expireRehearsals drops those that the horizon has passed. Behind it, a merge may drop a tombstone that the rehearsal never met.
func (s *Shard) expireRehearsals() {
	s.dropRehearsals(func(r *rehearsal) bool { return r.hasBegun() && r.epoch < s.progress.Horizon })
}

func (s *Shard) dropRehearsals(isOver func(*rehearsal) bool) {
	if len(s.rehearsals) == 0 {
		return
	}
	s.rehearsals = slices.DeleteFunc(s.rehearsals, func(r *rehearsal) bool {
		if !isOver(r) {
			return false
		}
		r.end()
		return true
	})
	s.sumUpRehearsals()
}

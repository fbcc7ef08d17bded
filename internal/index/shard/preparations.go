package shard

import (
	"cmp"
	"maps"
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/wire"
)

// This file keeps the list of a shard's preparations. The callers of its unexported methods hold Shard.write.

const (
	// A push of so many events would take about 30 ms to publish.
	preparedPush = 4 * largeStep
	// Each preparation repeats the work of every large step or merge that comes before its own.
	// So refilings take turns, as do one repository's pushes, and only so many pushes are worked on at once.
	maxPreparedPushes = 4
)

// Unprepared says what the log should wait for. It is immutable.
type Unprepared struct {
	// Refiling is the epoch of the oldest deferred change that isn't ready, or 0.
	Refiling uint64
	// Pushes are staged, and not yet ready to publish.
	Pushes []uint64
	// CanBegin means that Prepare has work.
	CanBegin bool
}

// Unprepared is up to date once Apply or FinishStaging has returned. It waits for nothing.
func (s *Shard) Unprepared() Unprepared {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unprepared
}

// sumUpPreparations follows each change to the list or to one of its members.
func (s *Shard) sumUpPreparations() {
	sum := Unprepared{CanBegin: s.nextPreparation() != nil}
	for _, r := range slices.Backward(s.preparations) {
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
	s.unprepared = sum
}

// nextPreparation returns one that may begin, or nil.
func (s *Shard) nextPreparation() *preparation {
	for i, r := range s.preparations {
		waits := slices.ContainsFunc(s.preparations[:i], (*preparation).isRefiling) || s.yieldsToPush(r)
		if r.push != nil {
			waits = s.waitsToPrepare(r.push)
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

// yieldsToPush reports whether a chained refiling must let a push be prepared first. Its end would make that start again.
func (s *Shard) yieldsToPush(r *preparation) bool {
	return r.isRefiling() && slices.ContainsFunc(s.preparations, func(other *preparation) bool {
		if other.isRefiling() || other.isReady() || !r.refiles(other.push.repo) || !s.isChained(other.push.repo) {
			return false
		}
		return other.hasBegun() || !s.waitsToPrepare(other.push)
	})
}

// waitsToPrepare reports whether a push's publication will follow another prepared step of its repository, or enough pushes are being worked on.
// Those that are ready don't count, since they may wait long for other shards.
func (s *Shard) waitsToPrepare(p *stagedPush) bool {
	atWork := 0
	for _, other := range s.preparations {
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
	return atWork >= maxPreparedPushes
}

// FinishStaging follows a push's last call of Stage. It lists a preparation if publishing the push would be a large step.
func (s *Shard) FinishStaging(push *wire.Push) { s.finishStaging(push, preparedPush) }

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
	s.preparations = append(s.preparations, &preparation{plan: wanted})
	s.sumUpPreparations()
}

// planPreparations brings the list up to a step that has been applied, and has given some repositories new files.
func (s *Shard) planPreparations(step Step, pushedTo []uint32) {
	deferred := map[uint32]locations.Filing{}
	s.noteChains(step.Access)
	changes := s.changesOfGoals(step.Access)
	for _, a := range changes {
		delete(deferred, a.Repo)
		if a.IsDeferred() && !a.Postponed {
			deferred[a.Repo] = s.filingOf(cmp.Or(a.Goal, a.Word), segment.Undated)
		}
	}
	if len(s.preparations)+len(deferred) == 0 {
		return
	}
	for i, r := range s.preparations {
		isOutdatedBy := func(a *wire.AccessChange) bool {
			keepsFiling := a.IsDeferred() && s.isChained(a.Repo)
			return r.refiles(a.Repo) || r.push != nil && r.push.repo == a.Repo && !keepsFiling
		}
		if slices.ContainsFunc(changes, isOutdatedBy) || slices.ContainsFunc(pushedTo, r.refiles) {
			r.end()
			s.preparations[i] = &preparation{plan: r.after(changes)}
		}
	}
	if len(deferred) > 0 {
		s.preparations = append(s.preparations, &preparation{plan: plan{filings: deferred, deferredAt: step.Epoch}})
	}
	s.dropPreparations(func(r *preparation) bool { return r.isRefiling() && len(r.filings) == 0 })
}

// changesOfGoals leaves out the changes whose goal a refiling has already.
func (s *Shard) changesOfGoals(all []*wire.AccessChange) (changes []*wire.AccessChange) {
	for _, a := range all {
		hasGoal := func(r *preparation) bool {
			return r.isRefiling() && r.filings[a.Repo] == s.filingOf(a.Goal, segment.Undated)
		}
		if a.Goal == 0 || !slices.ContainsFunc(s.preparations, hasGoal) {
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

// expirePreparations drops those that the horizon has passed. Behind it, a merge may drop a tombstone that the preparation never met.
func (s *Shard) expirePreparations() {
	s.dropPreparations(func(r *preparation) bool { return r.hasBegun() && r.epoch < s.progress.Horizon })
}

func (s *Shard) dropPreparations(isOver func(*preparation) bool) {
	if len(s.preparations) == 0 {
		return
	}
	s.preparations = slices.DeleteFunc(s.preparations, func(r *preparation) bool {
		if !isOver(r) {
			return false
		}
		r.end()
		return true
	})
	s.sumUpPreparations()
}

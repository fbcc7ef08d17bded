package shard

import (
	"cmp"
	"maps"
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/wire"
)

// preparer keeps the list of a shard's preparations, and says which may begin. The callers of its methods in this file hold state.write.
type preparer struct {
	state *state
	list  []*preparation
	// chained has the filing that a repository's files keep, if its refiling follows another at once or is postponed. Its pushes go before that refiling.
	chained map[uint32]locations.Filing
	// unprepared sums up the list. It is under state.mu.
	unprepared Unprepared
}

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
	s.state.mu.Lock()
	defer s.state.mu.Unlock()
	return s.preparer.unprepared
}

func (pr *preparer) add(wanted plan) {
	pr.list = append(pr.list, &preparation{plan: wanted})
	pr.sumUp()
}

// sumUp follows each change to the list or to one of its members.
func (pr *preparer) sumUp() {
	sum := Unprepared{CanBegin: pr.next() != nil}
	for _, r := range slices.Backward(pr.list) {
		switch {
		case r.isReady():
		case r.push != nil:
			sum.Pushes = append(sum.Pushes, r.push.seq)
		default:
			sum.Refiling = r.deferredAt
		}
	}
	pr.state.mu.Lock()
	defer pr.state.mu.Unlock()
	pr.unprepared = sum
}

// next returns one that may begin, or nil.
func (pr *preparer) next() *preparation {
	for i, r := range pr.list {
		waits := slices.ContainsFunc(pr.list[:i], (*preparation).isRefiling) || pr.yieldsToPush(r)
		if r.push != nil {
			waits = pr.waitsToPrepare(r.push)
		}
		if !waits && !r.hasBegun() {
			return r
		}
	}
	return nil
}

func (pr *preparer) isChained(repo uint32) bool {
	_, found := pr.chained[repo]
	return found
}

// noteChains follows a step's changes of access.
func (pr *preparer) noteChains(changes []*wire.AccessChange) {
	for i, a := range changes {
		switch {
		case !a.IsDeferred():
			delete(pr.chained, a.Repo)
		case a.Postponed, i > 0 && changes[i-1].Repo == a.Repo && !changes[i-1].IsDeferred():
			if pr.chained == nil {
				pr.chained = map[uint32]locations.Filing{}
			}
			pr.chained[a.Repo] = filingOf(pr.state.table, a.StaysFiled, segment.Undated)
		}
	}
}

// yieldsToPush reports whether a chained refiling must let a push be prepared first. Its end would make that start again.
func (pr *preparer) yieldsToPush(r *preparation) bool {
	return r.isRefiling() && slices.ContainsFunc(pr.list, func(other *preparation) bool {
		if other.isRefiling() || other.isReady() || !r.refiles(other.push.repo) || !pr.isChained(other.push.repo) {
			return false
		}
		return other.hasBegun() || !pr.waitsToPrepare(other.push)
	})
}

// waitsToPrepare reports whether a push's publication will follow another prepared step of its repository, or enough pushes are being worked on.
// Those that are ready don't count, since they may wait long for other shards.
func (pr *preparer) waitsToPrepare(p *stagedPush) bool {
	atWork := 0
	for _, other := range pr.list {
		switch {
		case other.isRefiling():
			if other.refiles(p.repo) && !pr.isChained(p.repo) {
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

// replan brings the list up to a step that has been applied, and has given some repositories new files.
func (pr *preparer) replan(step Step, pushedTo []uint32) {
	deferred := map[uint32]locations.Filing{}
	pr.noteChains(step.Access)
	changes := pr.changesOfGoals(step.Access)
	for _, a := range changes {
		delete(deferred, a.Repo)
		if a.IsDeferred() && !a.Postponed {
			deferred[a.Repo] = filingOf(pr.state.table, cmp.Or(a.Goal, a.Word), segment.Undated)
		}
	}
	if len(pr.list)+len(deferred) == 0 {
		return
	}
	for i, r := range pr.list {
		isOutdatedBy := func(a *wire.AccessChange) bool {
			keepsFiling := a.IsDeferred() && pr.isChained(a.Repo)
			return r.refiles(a.Repo) || r.push != nil && r.push.repo == a.Repo && !keepsFiling
		}
		if slices.ContainsFunc(changes, isOutdatedBy) || slices.ContainsFunc(pushedTo, r.refiles) {
			r.end()
			pr.list[i] = &preparation{plan: r.after(changes)}
		}
	}
	if len(deferred) > 0 {
		pr.list = append(pr.list, &preparation{plan: plan{filings: deferred, deferredAt: step.Epoch}})
	}
	pr.drop(func(r *preparation) bool { return r.isRefiling() && len(r.filings) == 0 })
}

// changesOfGoals leaves out the changes whose goal a refiling has already.
func (pr *preparer) changesOfGoals(all []*wire.AccessChange) (changes []*wire.AccessChange) {
	for _, a := range all {
		hasGoal := func(r *preparation) bool {
			return r.isRefiling() && r.filings[a.Repo] == filingOf(pr.state.table, a.Goal, segment.Undated)
		}
		if a.Goal == 0 || !slices.ContainsFunc(pr.list, hasGoal) {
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

// expire drops those that the horizon has passed. Behind it, a merge may drop a tombstone that the preparation never met.
func (pr *preparer) expire() {
	pr.drop(func(r *preparation) bool { return r.hasBegun() && r.epoch < pr.state.progress.Horizon })
}

func (pr *preparer) drop(isOver func(*preparation) bool) {
	if len(pr.list) == 0 {
		return
	}
	pr.list = slices.DeleteFunc(pr.list, func(r *preparation) bool {
		if !isOver(r) {
			return false
		}
		r.end()
		return true
	})
	pr.sumUp()
}

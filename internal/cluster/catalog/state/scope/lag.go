package scope

import (
	"cmp"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// Memo holds what every first page and every push would otherwise work out again. Without
// it, the leader's work for each would grow just when shards fall behind.
type Memo struct {
	waiting atomic.Pointer[waitingList]
	// names maps a repoAt to its name.
	names sync.Map
	// backlogs is by owner. addingUp fills it.
	backlogs map[uint32]ownersBacklog
	addingUp sync.Once
}

type waitingList struct {
	epoch uint64
	repos []waitingRepo
}

// waitingRepo is a repository that has a client's push that a snapshot lacks.
type waitingRepo struct {
	id uint32
	// since is when the oldest such push was accepted, and newer says that the newest snapshot has that push.
	since time.Time
	newer bool
}

type repoAt struct {
	id    uint32
	epoch uint64
}

// waiting yields each such repository once.
func (v *Sources) waiting(epoch uint64) iter.Seq[waitingRepo] {
	all := v.findWaiting(epoch, v.Backlog.ByRepo, func(uint32) bool { return true })
	if epoch != v.Meta.Visible {
		return all
	}
	list := v.Memo.waiting.Load()
	if list == nil || list.epoch != epoch {
		list = &waitingList{epoch: epoch, repos: slices.Collect(all)}
		v.Memo.waiting.Store(list)
	}
	return slices.Values(list.repos)
}

// findWaiting is waiting for the repositories that are wanted, which have these pending pushes.
func (v *Sources) findWaiting(epoch uint64, pending map[uint32][]*pushqueue.Pending, isWanted func(repo uint32) bool) iter.Seq[waitingRepo] {
	return func(yield func(waitingRepo) bool) {
		yielded := map[uint32]bool{} // of those that also have a pending push
		for _, push := range v.Backlog.PublishedAfter(epoch) {
			if push.Refill || push.Before > epoch || !isWanted(push.Repo) {
				continue
			}
			if len(pending[push.Repo]) > 0 {
				yielded[push.Repo] = true
			}
			if !yield(waitingRepo{id: push.Repo, since: v.acceptedAt(push.Since, push.AgeUs), newer: push.Epoch <= v.Meta.Visible}) {
				return
			}
		}
		for repo, queue := range pending {
			oldest := slices.IndexFunc(queue, func(push *pushqueue.Pending) bool { return !push.Push.Refill })
			if oldest < 0 || yielded[repo] {
				continue
			}
			if !yield(waitingRepo{id: repo, since: v.acceptedAt(queue[oldest].Since, queue[oldest].AcceptedAgeUs)}) {
				return
			}
		}
	}
}

// Lag reports on every repository, at the visible epoch.
func (v *View) Lag(at time.Time) *wire.Lag {
	return v.catalog.adminScope().lag(at)
}

// lag reports the repositories that are behind. A withheld repository counts however recent its
// push is, since the answer has none of its files.
func (s *scope) lag(at time.Time) *wire.Lag {
	lag := &wire.Lag{}
	var worst furthestBehind
	report := func(b behind) {
		lag.Repos++
		if b.newer {
			lag.Newer++
		}
		worst.add(b)
	}
	refiling := s.awaitedRefilings()
	consider := func(repo waitingRepo) {
		age := max(at.Sub(repo.since), time.Millisecond)
		if (age > fold.LagThreshold || s.withholds(repo.id)) && s.concerns(repo.id) {
			delete(refiling, repo.id)
			report(behind{repo: repo.id, age: age, newer: repo.newer})
		}
	}
	trailing, others := s.trailingHistories()
	lag.Repos += others
	for repo := range s.catalog.waiting(s.content) {
		if since, trails := trailing[repo.id]; trails {
			if since.Before(repo.since) { // It is later if the snapshot lacks an earlier commit too.
				repo.since = since
			}
			delete(trailing, repo.id)
		}
		consider(repo)
	}
	for id, since := range trailing {
		consider(waitingRepo{id: id, since: since})
	}
	for _, r := range refiling {
		if s.catalog.Repos.Brief(r.Repo, s.content).GetIndexed() == nil {
			continue // It is refiled for its refs' sake, and has no files to wait for.
		}
		report(behind{repo: r.Repo, age: s.catalog.Meta.TimeSince(r.BeganAgeUs), newer: r.Ended != 0 && r.Ended <= s.catalog.Meta.Visible})
	}
	lag.Behind = s.nameBehind(&worst)
	return lag
}

func (s *scope) nameBehind(worst *furthestBehind) (named []*wire.Behind) {
	for _, b := range worst.cut() {
		named = append(named, &wire.Behind{Repo: s.shownName(s.catalog.nameOfLate(repoAt{b.repo, s.access})), Seconds: b.age.Seconds(), Newer: b.newer})
	}
	return named
}

// nameOfLate returns a repository's name at an epoch, or its present one if it is newer.
func (v *Sources) nameOfLate(at repoAt) string {
	known, found := v.Memo.names.Load(at)
	if found {
		return known.(string)
	}
	repo := v.Repos.Brief(at.id, at.epoch)
	if repo == nil {
		repo = v.Repos.Brief(at.id, rows.Now)
	}
	if v.Rows.Err() == nil {
		v.Memo.names.Store(at, repo.GetName())
	}
	return repo.GetName()
}

type behind struct {
	repo  uint32
	age   time.Duration
	newer bool
}

func (a behind) compare(b behind) int {
	return cmp.Or(cmp.Compare(b.age, a.age), cmp.Compare(a.repo, b.repo))
}

// furthestBehind keeps the first MaxBehind of what it is given. A late page may have 100,000 to choose from.
type furthestBehind struct {
	list []behind
	// full says that list begins with MaxBehind sorted entries.
	full bool
}

// add reports false if b is too young to be kept.
func (f *furthestBehind) add(b behind) bool {
	if f.full && b.compare(f.list[fold.MaxBehind-1]) > 0 {
		return false
	}
	f.list = append(f.list, b)
	if len(f.list) == 2*fold.MaxBehind {
		f.list, f.full = f.cut(), true
	}
	return true
}

func (f *furthestBehind) cut() []behind {
	slices.SortFunc(f.list, behind.compare)
	return f.list[:min(len(f.list), fold.MaxBehind)]
}

// concerns reports whether the caller can read a repository that the query's names don't rule out.
func (s *scope) concerns(repo uint32) bool {
	return s.mayKnow(repo) && s.isInScope(repo)
}

// isInScope reports whether the query's names allow a default branch or a ref. Without a query, all are.
func (s *scope) isInScope(id uint32) bool {
	switch {
	case s.choice != nil:
		return s.choice.selects(id)
	case s.histories != nil:
		return wire.IsHistory(id) && s.allowsRepo(id)
	case wire.IsRef(id):
		return s.query == nil
	}
	return s.allowsRepo(id)
}

// allowsRepo reports whether the query's repo:, org: and topic: terms allow a repository.
func (s *scope) allowsRepo(repo uint32) bool {
	return !s.hasNames || s.namesAllow(repo, s.ownerOf(repo))
}

func (s *scope) namesAllow(repo, owner uint32) bool {
	return query.No != s.query.Eval(func(i int) query.Tri { return s.nameHolds(i, repo, owner) })
}

// nameHolds evaluates a repo:, org: or topic: term for a repository. It returns query.Maybe for any other term.
func (s *scope) nameHolds(i int, repo, owner uint32) query.Tri {
	term, matches := &s.terms[i], false
	switch s.query.Terms[i].Kind {
	case query.Repo:
		matches = term.id == repo || term.newer == repo
	case query.Org:
		matches = term.id == owner
	case query.Group:
		matches = term.group.has(repo)
	default:
		return query.Maybe
	}
	if matches {
		return query.Yes
	}
	return query.No
}

// acceptedAt returns when a push was accepted: at the time that it was given, or earlier if the log has aged more since.
func (v *Sources) acceptedAt(dated time.Time, logAgeUs uint64) time.Time {
	aged := time.Duration(v.Meta.AgeUs-logAgeUs) * time.Microsecond
	if byLog := v.Issued.Add(-aged); byLog.Before(dated) {
		return byLog
	}
	return dated
}

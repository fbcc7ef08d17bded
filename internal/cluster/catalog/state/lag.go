package state

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// The API's bounds on the lag report.
const (
	lagThreshold = 10 * time.Second
	maxBehind    = 100
)

// waiting yields the repository of every push that a snapshot lacks, and since when it has waited.
func (v *View) waiting(epoch uint64) iter.Seq2[uint32, time.Time] {
	return func(yield func(uint32, time.Time) bool) {
		for repo, queue := range v.backlog.byRepo {
			if !yield(repo, queue[0].Since) {
				return
			}
		}
		for _, push := range v.backlog.publishedAfter(epoch) {
			if !yield(push.repo, push.since) {
				return
			}
		}
	}
}

// Lag reports on every repository, at the visible epoch.
func (v *View) Lag(at time.Time) *wire.Lag {
	return v.newScope(caller{admin: true}, v.meta.Visible, v.meta.Visible).lag(at)
}

// lag counts a repository that is withheld however young its push is, as the answer has nothing of it.
func (s *scope) lag(at time.Time) *wire.Lag {
	ages := map[uint32]time.Duration{}
	for repo, since := range s.waiting(s.content) {
		age := max(at.Sub(since), time.Millisecond)
		if (age > lagThreshold || s.withholds(repo)) && age > ages[repo] && s.concerns(repo) {
			ages[repo] = age
		}
	}
	repos := slices.SortedFunc(maps.Keys(ages), func(a, b uint32) int { return cmp.Or(cmp.Compare(ages[b], ages[a]), cmp.Compare(a, b)) })
	lag := &wire.Lag{Repos: uint32(len(repos))}
	for _, id := range repos[:min(len(repos), maxBehind)] {
		repo := cmp.Or(s.Repo(id, s.access), s.Repo(id, now))
		lag.Behind = append(lag.Behind, &wire.Behind{Repo: repo.GetName(), Seconds: ages[id].Seconds()})
	}
	return lag
}

// concerns reports whether the caller can read a repository that the query's names don't rule out.
func (s *scope) concerns(repo uint32) bool {
	if !s.mayKnow(repo) {
		return false
	}
	if s.query == nil {
		return true
	}
	owner := s.table.Owner(cmp.Or(s.table.Word(repo, s.content), s.wordOfNew(repo)))
	return query.No != s.query.Eval(func(i int) query.Tri {
		switch kind := s.query.Terms[i].Kind; {
		case kind != query.Repo && kind != query.Org:
			return query.Maybe
		case kind == query.Repo && (s.terms[i].id == repo || s.terms[i].newer == repo), kind == query.Org && s.terms[i].id == owner:
			return query.Yes
		}
		return query.No
	})
}

package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// The API's bounds on the lag report.
const (
	lagThreshold = 10 * time.Second
	maxBehind    = 100
)

// waiting calls each with every push that a snapshot lacks, and since when.
func (v *View) waiting(epoch uint64, each func(repo uint32, since time.Time)) {
	for repo, queue := range v.backlog.byRepo {
		each(repo, queue[0].Since)
	}
	for _, push := range v.backlog.publishedAfter(epoch) {
		each(push.repo, push.since)
	}
}

// Lag reports on every repository, at the visible epoch.
func (v *View) Lag(at time.Time) *wire.Lag {
	return (&scope{View: v, reader: access.Reader{Admin: true}, content: v.meta.Visible, access: v.meta.Visible}).lag(at)
}

func (s *scope) lag(at time.Time) *wire.Lag {
	ages := map[uint32]time.Duration{}
	s.waiting(s.content, func(repo uint32, since time.Time) {
		if age := at.Sub(since); age > lagThreshold && age > ages[repo] && s.concerns(repo) {
			ages[repo] = age
		}
	})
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
	// A repository that its first push created may be newer than the visible epoch.
	word := cmp.Or(s.table.Word(repo, s.access), s.table.Word(repo, now))
	if !s.reader.CanRead(word) {
		return false
	}
	if s.query == nil {
		return true
	}
	owner := s.table.Owner(cmp.Or(s.table.Word(repo, s.content), word))
	return query.No != s.query.Eval(func(i int) query.Tri {
		switch kind := s.query.Terms[i].Kind; {
		case kind != query.Repo && kind != query.Org:
			return query.Maybe
		case kind == query.Repo && s.names[i] == repo, kind == query.Org && s.names[i] == owner:
			return query.Yes
		}
		return query.No
	})
}

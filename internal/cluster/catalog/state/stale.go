package state

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// noName is the id of no repository and of no owner. It stands for all those that a query doesn't name.
const noName = ^uint32(0)

// staleCount adds up the stale repositories in a scope.
//
// Most are counted by whole groups. Three kinds of repository may differ from their group, and are taken out of it and
// judged alone: those that the report lists as failing, those that the query names, and those whose access has changed
// since the snapshot. The last two are called special. None of the three grows with the number of repositories.
type staleCount struct {
	*scope
	at    time.Time
	repos int
	worst furthestBehind
}

// stale reports the stale mirrors among the repositories that concern the caller. It is nil if there are none.
func (s *scope) stale(at time.Time) *wire.Lag {
	count := s.countStale(at)
	if count.repos == 0 {
		return nil
	}
	return &wire.Lag{Repos: uint32(count.repos), Behind: s.nameBehind(&count.worst)}
}

func (s *scope) countStale(at time.Time) staleCount {
	s.mirrors.mu.RLock()
	defer s.mirrors.mu.RUnlock()
	count := staleCount{scope: s, at: at}
	var special map[*mirror][]uint32
	for _, m := range s.mirrors.reporting {
		if !m.hasStale(at) {
			continue
		}
		if special == nil {
			special = s.specialMembers()
		}
		count.addMirror(m, special[m])
	}
	return count
}

func (m *mirror) hasStale(at time.Time) bool {
	failing := m.report.Failing
	return isStale(m.report, m.report.CheckedMs, at) || (len(failing) > 0 && isStale(m.report, failing[0].CheckedMs, at))
}

// specialMembers returns the special repositories of each sync, with repeats. The caller holds the mirrors' lock.
func (s *scope) specialMembers() map[*mirror][]uint32 {
	repos := s.table.ChangedAfter(s.content)
	for i, term := range s.terms {
		if s.query.Terms[i].Kind == query.Repo {
			repos = append(repos, term.id, term.newer)
		}
	}
	special := map[*mirror][]uint32{}
	for _, repo := range repos {
		if m := s.mirrors.members[repo].of; m != nil {
			special[m] = append(special[m], repo)
		}
	}
	return special
}

func (c *staleCount) addMirror(m *mirror, special []uint32) {
	alone := roaring.BitmapOf(special...)
	for repo := range m.failing {
		if c.mirrors.members[repo].of == m {
			alone.Add(repo)
		}
	}
	groupsAreStale := isStale(m.report, m.report.CheckedMs, c.at)
	if groupsAreStale {
		c.addGroups(m, alone)
	}
	for repo := range roaring.Values(alone) {
		if groupsAreStale && c.selectsGroupOf(c.mirrors.members[repo]) {
			c.repos--
		}
		if checked, _ := m.lastCheck(repo); isStale(m.report, checked, c.at) && c.mayKnow(repo) && c.allowsRepo(repo) {
			c.repos++
			c.worst.add(behind{repo: repo, age: c.age(m, checked)})
		}
	}
}

func (c *staleCount) age(m *mirror, checkedMs int64) time.Duration {
	return c.at.Sub(time.UnixMilli(uncheckedSince(m.report, checkedMs)))
}

// selectsGroupOf reports whether addGroups counts a repository.
func (c *staleCount) selectsGroupOf(m member) bool {
	return c.then.CanRead(m.word) && c.reader.CanRead(m.word) && c.allowsOwner(m.owner)
}

// allowsOwner reports whether the query's names allow those of an owner's repositories that it doesn't name themselves.
func (s *scope) allowsOwner(owner uint32) bool { return !s.hasNames || s.namesAllow(noName, owner) }

// addGroups counts every group that the scope selects, and lists the first of their repositories that aren't judged alone.
func (c *staleCount) addGroups(m *mirror, alone *roaring.Bitmap) {
	wanted := maxBehind
	list := func(repos *roaring.Bitmap) {
		for it := repos.Iterator(); wanted > 0 && it.HasNext(); {
			if repo := it.Next(); !alone.Contains(repo) {
				c.worst.add(behind{repo: repo, age: c.age(m, m.report.CheckedMs)})
				wanted--
			}
		}
	}
	byOwner := &m.public
	if c.reader.Admin {
		byOwner = &m.all
	}
	owners, size := c.selectOwners(byOwner)
	c.repos += size
	for it := owners.Iterator(); wanted > 0 && it.HasNext(); {
		if owner := it.Next(); c.allowsOwner(owner) {
			list(byOwner.repos[owner])
		}
	}
	if c.reader.Admin {
		return
	}
	for id := range roaring.Values(roaring.FastAnd(c.then.Lists, c.reader.Lists, &m.private.keys)) {
		repos := m.private.repos[id]
		if c.hasNames && !c.allowsOwner(c.mirrors.members[repos.Minimum()].owner) {
			continue
		}
		c.repos += int(repos.GetCardinality())
		if wanted > 0 {
			list(repos)
		}
	}
}

// selectOwners counts the repositories of the owners that the query allows, without visiting those that it doesn't
// name. candidates has all of those owners, and no others but some that the query names.
func (s *scope) selectOwners(byOwner *groups) (candidates *roaring.Bitmap, size int) {
	named := roaring.New()
	for i, term := range s.terms {
		if s.query.Terms[i].Kind == query.Org && byOwner.sizeOf(term.id) > 0 {
			named.Add(term.id)
		}
	}
	ofOthers := byOwner.size
	for owner := range roaring.Values(named) {
		ofOthers -= byOwner.sizeOf(owner)
		if s.allowsOwner(owner) {
			size += byOwner.sizeOf(owner)
		}
	}
	if s.allowsOwner(noName) {
		return &byOwner.keys, size + ofOthers
	}
	return named, size
}

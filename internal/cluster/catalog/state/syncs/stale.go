package syncs

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// Scope describes the repositories that a search may be told about.
type Scope interface {
	// Readers returns the caller's rights at the snapshot and now.
	Readers() (then, now access.Reader)
	// Includes reports whether the caller may know of a repository and the query allows it.
	Includes(repo uint32) bool
	// AllowsOwner reports whether the query allows an owner's repositories, apart from any that it names with repo:.
	AllowsOwner(owner uint32) bool
	// NamedOwners returns the owners that the query names. AllowsOwner gives one answer for all other owners.
	NamedOwners() []uint32
	// Exceptions returns the repositories that the query names, and those whose access has changed since the snapshot.
	Exceptions() []uint32
	// NoteStale is given stale repositories in scope, among which are the MaxBehind that were checked longest ago.
	NoteStale(repo uint32, age time.Duration)
}

// staleCount adds up the stale repositories in a scope.
//
// It counts most repositories by whole groups. The scope's exceptions, and the repositories that the report lists as
// failing, may differ from their group, so it takes them out and judges each alone. Neither kind grows with the number
// of repositories.
type staleCount struct {
	mirrors      *Index
	scope        Scope
	then, reader access.Reader
	at           time.Time
	repos        int
}

func (all *Index) newStaleCount(scope Scope, at time.Time) staleCount {
	then, reader := scope.Readers()
	return staleCount{mirrors: all, scope: scope, then: then, reader: reader, at: at}
}

// CountStale counts the repositories in a scope that their syncs haven't checked for too long.
func (all *Index) CountStale(scope Scope, at time.Time) int {
	all.mu.RLock()
	defer all.mu.RUnlock()
	count := all.newStaleCount(scope, at)
	var exceptions map[*mirror][]uint32
	for _, m := range all.reporting {
		if m.all.size == 0 || !m.hasStale(at) {
			continue
		}
		if exceptions == nil {
			exceptions = all.bySync(scope.Exceptions())
		}
		count.addMirror(m, exceptions[m])
	}
	return count.repos
}

// bySync sorts repositories by their syncs, and leaves out those that have none. The caller holds the lock.
func (all *Index) bySync(repos []uint32) map[*mirror][]uint32 {
	sorted := map[*mirror][]uint32{}
	for _, repo := range repos {
		if m := all.members[repo].of; m != nil {
			sorted[m] = append(sorted[m], repo)
		}
	}
	return sorted
}

// Statuses returns all syncs, sorted by name. The caller must not change their reports.
func (all *Index) Statuses(scope Scope, at time.Time) (statuses []*wire.SyncStatus) {
	all.mu.RLock()
	defer all.mu.RUnlock()
	exceptions := all.bySync(scope.Exceptions())
	for _, m := range all.reporting {
		if m.name == waitsName && m.all.size == 0 {
			continue
		}
		count := all.newStaleCount(scope, at)
		count.addMirror(m, exceptions[m])
		statuses = append(statuses, &wire.SyncStatus{
			Sync: m.report, Repos: uint32(m.all.size), StaleRepos: uint32(count.repos), FailingRepos: uint32(len(m.report.Failing)),
		})
	}
	return statuses
}

func (m *mirror) hasStale(at time.Time) bool {
	failing := m.report.Failing
	return IsStale(m.report, m.report.CheckedMs, at) || (len(failing) > 0 && IsStale(m.report, failing[0].CheckedMs, at))
}

func (c *staleCount) addMirror(m *mirror, exceptions []uint32) {
	alone := roaring.BitmapOf(exceptions...)
	for repo := range m.failing {
		if c.mirrors.members[repo].of == m {
			alone.Add(repo)
		}
	}
	groupsAreStale := IsStale(m.report, m.report.CheckedMs, c.at)
	if groupsAreStale {
		c.addGroups(m, alone)
	}
	for repo := range roaring.Values(alone) {
		if groupsAreStale && c.selectsGroupOf(c.mirrors.members[repo]) {
			c.repos--
		}
		if checked, _ := m.lastCheck(repo); IsStale(m.report, checked, c.at) && c.scope.Includes(repo) {
			c.repos++
			c.scope.NoteStale(repo, c.age(m, checked))
		}
	}
}

func (c *staleCount) age(m *mirror, checkedMs int64) time.Duration {
	return c.at.Sub(time.UnixMilli(uncheckedSince(m.report, checkedMs)))
}

// selectsGroupOf reports whether addGroups counts a repository.
func (c *staleCount) selectsGroupOf(m member) bool {
	return c.then.CanRead(m.word) && c.reader.CanRead(m.word) && c.scope.AllowsOwner(m.owner)
}

// addGroups counts every group that the scope selects, and lists the first of their repositories that aren't judged alone.
func (c *staleCount) addGroups(m *mirror, alone *roaring.Bitmap) {
	wanted := fold.MaxBehind
	list := func(repos *roaring.Bitmap) {
		for it := repos.Iterator(); wanted > 0 && it.HasNext(); {
			if repo := it.Next(); !alone.Contains(repo) {
				c.scope.NoteStale(repo, c.age(m, m.report.CheckedMs))
				wanted--
			}
		}
	}
	byOwner := &m.public
	if c.reader.Admin {
		byOwner = &m.all
	}
	named, allowsOthers := c.scope.NamedOwners(), c.scope.AllowsOwner(repos.NoID)
	owners, size := c.selectOwners(byOwner, named, allowsOthers)
	c.repos += size
	for it := owners.Iterator(); wanted > 0 && it.HasNext(); {
		if owner := it.Next(); c.scope.AllowsOwner(owner) {
			list(byOwner.repos[owner])
		}
	}
	if c.reader.Admin {
		return
	}
	for id := range roaring.Values(roaring.FastAnd(c.then.Lists, c.reader.Lists, &m.private.keys)) {
		repos := m.private.repos[id]
		isAllowed := allowsOthers
		if len(named) > 0 {
			isAllowed = c.scope.AllowsOwner(c.mirrors.members[repos.Minimum()].owner)
		}
		if !isAllowed {
			continue
		}
		c.repos += int(repos.GetCardinality())
		if wanted > 0 {
			list(repos)
		}
	}
}

// selectOwners counts the repositories of the owners that the query allows, and visits only the owners that it names.
// candidates has every allowed owner, and perhaps some named owners that aren't allowed.
func (c *staleCount) selectOwners(byOwner *groups, namedOwners []uint32, allowsOthers bool) (candidates *roaring.Bitmap, size int) {
	named := roaring.New()
	for _, owner := range namedOwners {
		if byOwner.sizeOf(owner) > 0 {
			named.Add(owner)
		}
	}
	ofOthers := byOwner.size
	for owner := range roaring.Values(named) {
		ofOthers -= byOwner.sizeOf(owner)
		if c.scope.AllowsOwner(owner) {
			size += byOwner.sizeOf(owner)
		}
	}
	if allowsOthers {
		return &byOwner.keys, size + ofOthers
	}
	return named, size
}

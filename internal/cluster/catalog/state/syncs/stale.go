package syncs

import (
	"sort"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/cluster/catalog/state/audienceset"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/wire"
)

// Scope describes the repositories that a search may be told about.
type Scope interface {
	// Selection returns the groups that the caller could read at the snapshot and still can, and that the query allows.
	Selection() *audienceset.Selection
	// Exceptions returns the repositories that the query names, and those whose access has changed since the snapshot.
	Exceptions() []uint32
	// Includes reports whether the caller may know of a repository and the query allows it.
	Includes(repo uint32) bool
	// NoteStale is given stale repositories in scope, among which are the MaxBehind that were checked longest ago.
	// It reports whether it may still want others of that age, or younger.
	NoteStale(repo uint32, age time.Duration) (wantsMore bool)
}

// staleCount adds up the stale repositories in a scope.
//
// It counts by whole groups: a sync's repositories, and apart from them its failures, which have times of their own. The scope's
// exceptions may differ from their group, so it takes them out and judges each alone. So a sync costs a few steps, whatever its size.
type staleCount struct {
	mirrors   *Index
	scope     Scope
	selection *audienceset.Selection
	at        time.Time
	repos     int
}

// CountStale counts the repositories in a scope that their syncs haven't checked for too long.
func (all *Index) CountStale(scope Scope, at time.Time) int {
	all.mu.RLock()
	defer all.mu.RUnlock()
	if at.UnixMilli() <= all.freshUntilMs {
		return 0
	}
	count := staleCount{mirrors: all, scope: scope, selection: scope.Selection(), at: at}
	exceptions := all.bySync(scope.Exceptions())
	if count.selection.IsEmpty() {
		for m, repos := range exceptions {
			if m.report != nil {
				count.addAlone(m, repos)
			}
		}
		return count.repos
	}
	for _, m := range all.reporting {
		if at.UnixMilli() > m.freshUntilMs {
			count.addMirror(m, exceptions[m])
		}
	}
	return count.repos
}

// bySync sorts repositories by their syncs, and leaves out those that have none. The caller holds the lock.
func (all *Index) bySync(repos []uint32) map[*mirror]*roaring.Bitmap {
	sorted := map[*mirror]*roaring.Bitmap{}
	for _, repo := range repos {
		if m := all.members[repo].of; m != nil {
			if sorted[m] == nil {
				sorted[m] = roaring.New()
			}
			sorted[m].Add(repo)
		}
	}
	return sorted
}

// Statuses returns all syncs, sorted by name. The caller must not change their reports.
func (all *Index) Statuses(scope Scope, at time.Time) (statuses []*wire.SyncStatus) {
	all.mu.RLock()
	defer all.mu.RUnlock()
	selection, exceptions := scope.Selection(), all.bySync(scope.Exceptions())
	for _, m := range all.reporting {
		if m.report.Name == waitsName && m.all.Size == 0 {
			continue
		}
		count := staleCount{mirrors: all, scope: scope, selection: selection, at: at}
		if at.UnixMilli() > m.freshUntilMs {
			count.addMirror(m, exceptions[m])
		}
		statuses = append(statuses, &wire.SyncStatus{
			Sync: m.report, Repos: uint32(m.all.Size), StaleRepos: uint32(count.repos), FailingRepos: uint32(len(m.report.Failing)),
		})
	}
	return statuses
}

// addMirror takes nil for no exceptions.
func (c *staleCount) addMirror(m *mirror, exceptions *roaring.Bitmap) {
	if exceptions != nil {
		c.addAlone(m, exceptions)
	} else {
		exceptions = &noRepos
	}
	if !c.maySelectFrom(m) {
		return
	}
	failures, _ := m.failed.places.Select(c.selection)
	groupsAreStale := IsStale(m.report, m.report.CheckedMs, c.at)
	if groupsAreStale {
		c.repos -= int(failures.GetCardinality())
	}
	for repo := range roaring.Values(exceptions) {
		if number, isFailing := m.failed.numbers[repo]; isFailing {
			failures.Remove(number)
		} else if groupsAreStale && c.selection.Has(c.mirrors.members[repo].Place) {
			c.repos--
		}
	}
	c.addFailures(m, failures)
	if groupsAreStale {
		c.addGroups(m, exceptions)
	}
}

var noRepos roaring.Bitmap

// maySelectFrom passes over the syncs of other people's repositories, without allocating.
func (c *staleCount) maySelectFrom(m *mirror) bool {
	reader := c.selection.Reader
	readsSome := reader.Admin || m.public.Size > 0 || reader.Lists.Intersects(&m.private.Keys)
	return readsSome && (c.selection.AllBut || c.selection.Owners.Intersects(&m.all.Keys))
}

func (c *staleCount) addAlone(m *mirror, repos *roaring.Bitmap) {
	for repo := range roaring.Values(repos) {
		if checked, _ := m.lastCheck(repo); IsStale(m.report, checked, c.at) && c.scope.Includes(repo) {
			c.repos++
			c.scope.NoteStale(repo, c.age(m, checked))
		}
	}
}

// addFailures takes some numbers of m.failed, and changes them.
func (c *staleCount) addFailures(m *mirror, selected *roaring.Bitmap) {
	list := m.failed.list
	firstFresh := sort.Search(len(list), func(i int) bool { return !IsStale(m.report, list[i].CheckedMs, c.at) })
	selected.RemoveRange(uint64(firstFresh), uint64(len(list)))
	c.repos += int(selected.GetCardinality())
	for number := range roaring.Values(selected) {
		if !c.scope.NoteStale(list[number].Repo, c.age(m, list[number].CheckedMs)) {
			return
		}
	}
}

func (c *staleCount) age(m *mirror, checkedMs int64) time.Duration {
	return c.at.Sub(time.UnixMilli(uncheckedSince(m.report, checkedMs)))
}

// addGroups counts every group that the scope selects, and lists the first of their repositories that have no time of their own.
func (c *staleCount) addGroups(m *mirror, exceptions *roaring.Bitmap) {
	wanted := fold.MaxBehind
	if len(m.failed.list) == m.all.Size {
		wanted = 0
	}
	list := func(repos *roaring.Bitmap) {
		for it := repos.Iterator(); wanted > 0 && it.HasNext(); {
			repo := it.Next()
			if _, isFailing := m.failed.numbers[repo]; isFailing || exceptions.Contains(repo) {
				continue
			}
			wanted--
			if !c.scope.NoteStale(repo, c.age(m, m.report.CheckedMs)) {
				wanted = 0
			}
		}
	}
	reader, byOwner := c.selection.Reader, &m.public
	if reader.Admin {
		byOwner = &m.all
	}
	owners, size := c.selectOwners(byOwner)
	c.repos += size
	for it := owners.Iterator(); wanted > 0 && it.HasNext(); {
		if owner := it.Next(); c.selection.AllowsOwner(owner) {
			list(byOwner.Of(owner))
		}
	}
	if reader.Admin {
		return
	}
	allowsAll := c.selection.AllBut && c.selection.Owners.IsEmpty()
	for id := range roaring.Values(roaring.And(reader.Lists, &m.private.Keys)) {
		repos := m.private.Of(id)
		if allowsAll || c.selection.AllowsOwner(c.mirrors.members[repos.Minimum()].Owner) {
			c.repos += int(repos.GetCardinality())
			if wanted > 0 {
				list(repos)
			}
		}
	}
}

// selectOwners counts the repositories of the owners that the query allows, and visits only the owners that it names.
// candidates has every allowed owner, and perhaps some named owners that aren't allowed.
func (c *staleCount) selectOwners(byOwner *audienceset.Groups) (candidates *roaring.Bitmap, size int) {
	named := roaring.And(&c.selection.Owners, &byOwner.Keys)
	for owner := range roaring.Values(named) {
		size += byOwner.SizeOf(owner)
	}
	if c.selection.AllBut {
		return &byOwner.Keys, byOwner.Size - size
	}
	return named, size
}

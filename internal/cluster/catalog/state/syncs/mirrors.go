package syncs

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/cluster/catalog/state/audienceset"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// Index knows, for each sync, its newest report and its repositories. It is safe for concurrent use.
//
// A report has one time for all of the sync's repositories, and a bounded list of exceptions, so its size doesn't grow
// with the sync. The list of a sync's repositories is stored apart from the report, and changes only by differences.
//
// When a sync of a million repositories dies, every search has to count the repositories that its caller can read. So
// they are grouped in the two ways in which a search selects them: by owner, and by reader list. A search adds up the
// sizes of the groups that it selects, and looks at single repositories only where they may differ from their group:
// see staleCount.
//
// Like the access table, the index may be ahead of a reader's epoch. It is never ahead of that table, so the table
// lists every repository whose group has changed since a reader's epoch.
type Index struct {
	table *access.Table

	mu     sync.RWMutex
	byName map[string]*mirror
	// reporting has the syncs that have a report, sorted by name.
	reporting []*mirror
	members   map[uint32]member
	// freshUntilMs is the earliest of the syncs'.
	freshUntilMs int64
	// changed has the syncs whose failed and freshUntilMs are out of date. It is empty while mu is free.
	changed map[*mirror]bool
}

// mirror is one sync.
type mirror struct {
	name string
	// report is nil once the sync is retired. failing has its failures by repository.
	report  *wire.Sync
	failing map[uint32]*wire.SyncFailure
	// all and public are grouped by owner, and private by reader list.
	all, public, private audienceset.Groups
	failed               failures
	// freshUntilMs is the last time at which none of its repositories is stale.
	freshUntilMs int64
}

// failures numbers the failing repositories of a sync in the order in which they become stale.
type failures struct {
	list    []*wire.SyncFailure
	numbers map[uint32]uint32
	// places has the numbers.
	places audienceset.Set
}

// member says in which groups a repository is.
type member struct {
	of *mirror
	audienceset.Place
}

// mirrorEdit gives a repository to a sync, or to none. Without a repository, it sets or deletes the sync's report.
type mirrorEdit struct {
	sync   string
	repo   uint32
	report *wire.Sync
}

// Load builds the index from the stored rows. The access table must be loaded already.
func Load(r *rows.Reader, meta *wire.Meta, table *access.Table) *Index {
	all := &Index{table: table, byName: map[string]*mirror{}, members: map[uint32]member{}, changed: map[*mirror]bool{}}
	for _, value := range r.Under(rows.In(rows.TableSync)) {
		report := &wire.Sync{}
		r.Decode(value, report)
		all.setReport(nameInRows(report.Name, meta), report)
	}
	for k, sync := range r.Under(rows.In(rows.TableSyncOf)) {
		all.assign(rows.ReadID(k), string(sync))
	}
	all.settle()
	return all
}

// apply follows an entry, which the access table must have already.
func (all *Index) apply(edits []mirrorEdit, changes []*wire.AccessChange) {
	if len(edits)+len(changes) == 0 {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, edit := range edits {
		if edit.repo == 0 {
			all.setReport(edit.sync, edit.report)
		} else {
			all.assign(edit.repo, edit.sync)
		}
	}
	for _, change := range changes {
		if was, isMember := all.members[change.Repo]; isMember {
			all.assign(change.Repo, was.of.name)
		}
	}
	all.settle()
}

// settle brings the changed syncs up to date.
func (all *Index) settle() {
	if len(all.changed) == 0 {
		return
	}
	for m := range all.changed {
		all.sortFailures(m)
	}
	clear(all.changed)
	all.freshUntilMs = math.MaxInt64
	for _, m := range all.reporting {
		all.freshUntilMs = min(all.freshUntilMs, m.freshUntilMs)
	}
}

func (all *Index) sortFailures(m *mirror) {
	m.failed, m.freshUntilMs = failures{numbers: map[uint32]uint32{}}, math.MaxInt64
	if m.report == nil || m.all.Size == 0 {
		return
	}
	for repo, failure := range m.failing {
		if all.members[repo].of == m {
			m.failed.list = append(m.failed.list, failure)
		}
	}
	slices.SortFunc(m.failed.list, func(a, b *wire.SyncFailure) int {
		return cmp.Or(cmp.Compare(uncheckedSince(m.report, a.CheckedMs), uncheckedSince(m.report, b.CheckedMs)), cmp.Compare(a.Repo, b.Repo))
	})
	oldest := uncheckedSince(m.report, m.report.CheckedMs)
	for i, failure := range m.failed.list {
		m.failed.numbers[failure.Repo] = uint32(i)
		m.failed.places.Add(uint32(i), all.members[failure.Repo].Place)
		oldest = min(oldest, uncheckedSince(m.report, failure.CheckedMs))
	}
	m.freshUntilMs = oldest + m.report.StaleAfterMs
}

// noteMoved follows a repository's entering or leaving one of a sync's groups.
func (all *Index) noteMoved(m *mirror, repo uint32) {
	if m.failing[repo] != nil || m.all.Size <= 1 {
		all.changed[m] = true
	}
}

func (all *Index) named(name string) *mirror {
	if all.byName[name] == nil {
		all.byName[name] = &mirror{name: name}
	}
	return all.byName[name]
}

func (all *Index) dropIfUnused(m *mirror) {
	if m.report == nil && m.all.Size == 0 {
		delete(all.byName, m.name)
	}
}

func (all *Index) setReport(name string, report *wire.Sync) {
	m := all.named(name)
	all.changed[m] = true
	m.report, m.failing = report, map[uint32]*wire.SyncFailure{}
	for _, failure := range report.GetFailing() {
		m.failing[failure.Repo] = cmp.Or(m.failing[failure.Repo], failure)
	}
	i, found := slices.BinarySearchFunc(all.reporting, name, func(m *mirror, name string) int { return cmp.Compare(m.name, name) })
	switch {
	case report != nil && !found:
		all.reporting = slices.Insert(all.reporting, i, m)
	case report == nil && found:
		all.reporting = slices.Delete(all.reporting, i, i+1)
	}
	all.dropIfUnused(m)
}

// assign files a repository under a sync, by its newest Word. A name of "" is no sync.
func (all *Index) assign(repo uint32, name string) {
	if was, isMember := all.members[repo]; isMember {
		was.regroup(repo, (*audienceset.Groups).Remove)
		all.noteMoved(was.of, repo)
		delete(all.members, repo)
		all.dropIfUnused(was.of)
	}
	if word := all.table.Word(repo, rows.Now); name != "" && word != 0 {
		all.members[repo] = member{all.named(name), audienceset.Place{Word: word, Owner: all.table.Owner(word)}}
		all.members[repo].regroup(repo, (*audienceset.Groups).Add)
		all.noteMoved(all.members[repo].of, repo)
	}
}

func (m member) regroup(repo uint32, change func(g *audienceset.Groups, key, repo uint32)) {
	change(&m.of.all, m.Owner, repo)
	if m.IsOpen() {
		change(&m.of.public, m.Owner, repo)
	} else {
		change(&m.of.private, m.Word.List(), repo)
	}
}

// uncheckedSince returns when a repository was last checked. If it never was, that counts from its sync's first report.
func uncheckedSince(report *wire.Sync, checkedMs int64) int64 {
	return cmp.Or(checkedMs, report.BeganMs)
}

// IsStale reports whether something that a sync last checked at checkedMs has gone unchecked for too long.
func IsStale(report *wire.Sync, checkedMs int64, at time.Time) bool {
	return at.UnixMilli()-uncheckedSince(report, checkedMs) > report.StaleAfterMs
}

// lastCheck returns when the sync last checked a repository, and why it hasn't done so since.
func (m *mirror) lastCheck(repo uint32) (checkedMs int64, failure string) {
	if own := m.failing[repo]; own != nil {
		return own.CheckedMs, cmp.Or(own.Error, m.report.Error)
	}
	return m.report.CheckedMs, m.report.Error
}

// Describe returns, by id, the state of each of the given repositories that a sync mirrors.
func (all *Index) Describe(repos []*wire.Repo, at time.Time) map[uint32]*wire.Mirrored {
	all.mu.RLock()
	defer all.mu.RUnlock()
	found := map[uint32]*wire.Mirrored{}
	for _, repo := range repos {
		if m := all.members[repo.Id].of; m != nil && m.report != nil {
			checked, failure := m.lastCheck(repo.Id)
			found[repo.Id] = &wire.Mirrored{Sync: m.name, CheckedMs: checked, Stale: IsStale(m.report, checked, at), Error: failure}
			if m.report.Name == waitsName {
				found[repo.Id].Sync = ""
			}
		}
	}
	return found
}

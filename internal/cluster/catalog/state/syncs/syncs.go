package syncs

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

func syncKey(name string) rows.Key { return rows.In(rows.TableSync).Text(name) }

// KeyOf returns the key of the row that names a repository's sync.
func KeyOf(repo uint32) rows.Key { return rows.In(rows.TableSyncOf).ID(repo) }

// Report stores a sync's report, and changes which repositories the sync has.
func (t *Txn) Report(c *wire.ReportSync) *api.Error {
	report, earlier := proto.CloneOf(c.Sync), &wire.Sync{}
	if report.Name == waitsName && t.meta.HasFormat(7) {
		return api.Errorf(api.CodeInvalidRequest, "Give the sync another name.", "the name %q is Spur's own", waitsName)
	}
	if !t.rows.Get(syncKey(report.Name), earlier) && t.countSyncs() >= limits.Syncs {
		return api.Errorf(api.CodeTooLarge, "Retire those that have ended with 'spur mirror retire', or put single URLs in one list.",
			"there may be at most %d syncs", limits.Syncs)
	}
	// A sync whose clock is ahead must not vouch for the time after its death.
	at := t.entry.Batch.TimeMs
	report.BeganMs, report.ReportedMs, report.CheckedMs = cmp.Or(earlier.BeganMs, at), at, min(report.CheckedMs, at)
	for _, failure := range report.Failing {
		failure.Repo, failure.CheckedMs = t.failingRepo(report.Name, failure), min(failure.CheckedMs, at)
	}
	slices.SortStableFunc(report.Failing, func(a, b *wire.SyncFailure) int {
		return cmp.Compare(uncheckedSince(report, a.CheckedMs), uncheckedSince(report, b.CheckedMs))
	})
	t.putReport(report)

	for _, name := range c.Remove {
		if repo := t.repos.ID(name); t.syncOf(repo) == report.Name {
			t.Leave(repo)
		}
	}
	for _, name := range c.Add {
		if repo := t.repos.ID(name); repo != 0 {
			t.EndWait(name)
			t.join(repo, report.Name)
		}
	}
	return nil
}

func (t *Txn) putReport(report *wire.Sync) {
	t.rows.Put(syncKey(report.Name), report)
	t.edits = append(t.edits, mirrorEdit{sync: nameInRows(report.Name, t.meta), report: report})
}

// syncOf returns the name of a repository's sync, or "".
func (t *Txn) syncOf(repo uint32) string {
	sync, _ := t.rows.Bytes(KeyOf(repo))
	return string(sync)
}

func (t *Txn) join(repo uint32, sync string) {
	t.rows.Set(KeyOf(repo), []byte(sync))
	t.edits = append(t.edits, mirrorEdit{sync: sync, repo: repo})
}

// failingRepo returns the id of the repository that a sync means, or 0. It may not have heard of a rename yet.
func (t *Txn) failingRepo(sync string, failure *wire.SyncFailure) uint32 {
	// A repository that has never been checked may be new, and want a freed name.
	if repo := t.repos.ID(failure.Name); repo != 0 || failure.CheckedMs == 0 || !t.meta.HasFormat(6) {
		return repo
	}
	for former := range t.repos.FormerHolders(failure.Name) {
		if t.syncOf(former.Repo) == sync {
			return former.Repo
		}
	}
	return 0
}

func (t *Txn) countSyncs() (count int) {
	for range t.rows.Under(rows.In(rows.TableSync)) {
		count++
	}
	return count
}

// Retire leaves the rows of the sync's repositories, which may be too many for one entry. Without a report they mean nothing.
func (t *Txn) Retire(c *wire.RetireSync) *api.Error {
	if _, exists := t.rows.Bytes(syncKey(c.Name)); !exists {
		return api.Errorf(api.CodeNotFound, "'spur mirror list' has their names.", "there is no sync %s", c.Name)
	}
	retired := mirrorEdit{sync: nameInRows(c.Name, t.meta)}
	if c.Name == waitsName && t.meta.HasFormat(7) {
		t.endWaits()
	}
	t.rows.Delete(syncKey(c.Name))
	t.edits = append(t.edits, retired)
	return nil
}

// Leave takes a repository from its sync, if it has one.
func (t *Txn) Leave(repo uint32) {
	if t.isWaiting(repo) {
		t.forgetWait(repo)
	}
	if t.syncOf(repo) != "" {
		t.unassign(repo)
	}
}

func (t *Txn) unassign(repo uint32) {
	t.rows.Delete(KeyOf(repo))
	t.edits = append(t.edits, mirrorEdit{repo: repo})
}

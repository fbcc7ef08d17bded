package state

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/wire"
)

// The status names a few failures of each of the first syncs that are in trouble. ListSyncs has the rest.
const (
	syncsInStatus    = 100
	failuresInStatus = 5
)

func syncKey(name string) key   { return in(tableSync).text(name) }
func syncOfKey(repo uint32) key { return in(tableSyncOf).id(repo) }

func (t *txn) reportSync(c *wire.ReportSync) *api.Error {
	report, earlier := proto.CloneOf(c.Sync), &wire.Sync{}
	if !t.get(syncKey(report.Name), earlier) && t.countSyncs() >= limits.Syncs {
		return api.Errorf(api.CodeTooLarge, "Retire those that have ended with 'spur mirror retire', or put single URLs in one list.",
			"there may be at most %d syncs", limits.Syncs)
	}
	// A sync whose clock is ahead must not vouch for the time after its death.
	at := t.batch.TimeMs
	report.BeganMs, report.ReportedMs, report.CheckedMs = cmp.Or(earlier.BeganMs, at), at, min(report.CheckedMs, at)
	for _, failure := range report.Failing {
		failure.Repo, failure.CheckedMs = t.failingRepo(report.Name, failure), min(failure.CheckedMs, at)
	}
	slices.SortStableFunc(report.Failing, func(a, b *wire.SyncFailure) int {
		return cmp.Compare(uncheckedSince(report, a.CheckedMs), uncheckedSince(report, b.CheckedMs))
	})
	t.put(syncKey(report.Name), report)
	t.mirrorEdits = append(t.mirrorEdits, mirrorEdit{sync: report.Name, report: report})

	for _, name := range c.Remove {
		repo := t.repoID(name)
		if sync, _ := t.bytes(syncOfKey(repo)); string(sync) == report.Name {
			t.leaveSync(repo)
		}
	}
	for _, name := range c.Add {
		if repo := t.repoID(name); repo != 0 {
			t.set(syncOfKey(repo), []byte(report.Name))
			t.mirrorEdits = append(t.mirrorEdits, mirrorEdit{sync: report.Name, repo: repo})
		}
	}
	return nil
}

// failingRepo returns the id of the repository that a sync means, or 0. It may not have heard of a rename yet.
func (t *txn) failingRepo(sync string, failure *wire.SyncFailure) uint32 {
	// One that has never been checked may be a new repository, which wants a freed name.
	if repo := t.repoID(failure.Name); repo != 0 || failure.CheckedMs == 0 || !t.HasFormat(6) {
		return repo
	}
	for _, value := range t.under(formerNamesOf(failure.Name)) {
		former := &wire.FormerName{}
		t.decode(value, former)
		if holder, _ := t.bytes(syncOfKey(former.Repo)); string(holder) == sync {
			return former.Repo
		}
	}
	return 0
}

func (t *txn) countSyncs() (count int) {
	for range t.under(in(tableSync)) {
		count++
	}
	return count
}

// retireSync leaves the rows of the sync's repositories, which may be too many for one entry. Without a report they mean nothing.
func (t *txn) retireSync(c *wire.RetireSync) *api.Error {
	if _, exists := t.bytes(syncKey(c.Name)); !exists {
		return api.Errorf(api.CodeNotFound, "'spur mirror list' has their names.", "there is no sync %s", c.Name)
	}
	t.delete(syncKey(c.Name))
	t.mirrorEdits = append(t.mirrorEdits, mirrorEdit{sync: c.Name})
	return nil
}

// leaveSync takes a repository from its sync, if it has one.
func (t *txn) leaveSync(repo uint32) {
	if _, exists := t.bytes(syncOfKey(repo)); exists {
		t.delete(syncOfKey(repo))
		t.mirrorEdits = append(t.mirrorEdits, mirrorEdit{repo: repo})
	}
}

func (s *State) loadMirrors(r *rows) {
	for _, value := range r.under(in(tableSync)) {
		report := &wire.Sync{}
		r.decode(value, report)
		s.mirrors.setReport(report.Name, report)
	}
	for k, sync := range r.under(in(tableSyncOf)) {
		s.mirrors.assign(readID(k), string(sync))
	}
}

// ListSyncs returns the next syncs by name.
func (v *View) ListSyncs(req *wire.ListSyncsRequest, at time.Time) *wire.ListSyncsResponse {
	resp, size := &wire.ListSyncsResponse{}, 0
	for _, status := range v.syncStatuses(at) {
		if status.Sync.Name <= req.After {
			continue
		}
		if len(resp.Syncs) == maxListed || size >= maxUpdateBytes {
			resp.More = true
			break
		}
		resp.Syncs = append(resp.Syncs, status)
		size += status.SizeVT()
	}
	return resp
}

// Mirrors sums up all mirrors, for the status.
func (v *View) Mirrors(at time.Time) *wire.MirrorStatus {
	summary := &wire.MirrorStatus{Stale: v.newScope(caller{admin: true}, v.meta.Visible, v.meta.Visible).stale(at), Lease: v.Lease(at)}
	for _, status := range v.syncStatuses(at) {
		report := status.Sync
		// A sync that has ended without ever bringing a repository misleads no one.
		hasEnded := status.Repos == 0 && isStale(report, report.ReportedMs, at)
		fails := (report.Error != "" || len(report.Failing) > 0) && !hasEnded
		if fails {
			summary.FailingSyncs++
		}
		if (fails || status.StaleRepos > 0) && len(summary.Troubled) < syncsInStatus {
			status.Sync = proto.CloneOf(report)
			status.Sync.Failing = status.Sync.Failing[:min(len(report.Failing), failuresInStatus)]
			summary.Troubled = append(summary.Troubled, status)
		}
	}
	return summary
}

// syncStatuses returns all syncs, sorted by name. The caller must not change their reports.
func (v *View) syncStatuses(at time.Time) (all []*wire.SyncStatus) {
	s := v.newScope(caller{admin: true}, v.meta.Visible, v.meta.Visible)
	v.mirrors.mu.RLock()
	defer v.mirrors.mu.RUnlock()
	special := s.specialMembers()
	for _, m := range v.mirrors.reporting {
		count := staleCount{scope: s, at: at}
		count.addMirror(m, special[m])
		all = append(all, &wire.SyncStatus{
			Sync: m.report, Repos: uint32(m.all.size), StaleRepos: uint32(count.repos), FailingRepos: uint32(len(m.report.Failing)),
		})
	}
	return all
}

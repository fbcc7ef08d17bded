package syncs

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/wire"
)

// waitsName is the sync whose report the catalog writes itself. Its repositories are those whose last push had to wait, and
// all are stale. A token that can only push may put one there, so it takes none from a real sync, and Describe doesn't name it.
const waitsName = "spur push"

// retiringFormat is the first in which a retirement ends all waits, and not only those that the report lists.
const retiringFormat = 8

// nameInRows returns the name under which a sync's repositories are stored. That of the waits changes with each retirement, which so
// ends them all without touching their rows. No sync's own name has a control character.
func nameInRows(sync string, meta *wire.Meta) string {
	if sync != waitsName || meta.WaitsRetired == 0 {
		return sync
	}
	return fmt.Sprint(waitsName, "\n", meta.WaitsRetired)
}

func (t *Txn) isWaiting(repo uint32) bool {
	return t.meta.HasFormat(7) && t.syncOf(repo) == nameInRows(waitsName, t.meta)
}

// SetWait begins or ends a repository's wait. The first api.MaxSyncList keep their reasons and times.
func (t *Txn) SetWait(c *wire.SetWait) *api.Error {
	if !t.meta.HasFormat(7) {
		return fold.ErrUnknownCommand()
	}
	repo := t.repos.ID(c.Name)
	if repo == 0 {
		return api.Errorf(api.CodeNotFound, "Push it first.", "there is no repository %s", c.Name)
	}
	if c.Reason == "" {
		t.EndWait(c.Name)
		return nil
	}
	if sync := t.syncOf(repo); sync != "" && sync != waitsName {
		if _, isReporting := t.rows.Bytes(syncKey(sync)); isReporting {
			return nil
		}
	}
	at := t.entry.Batch.TimeMs
	report := &wire.Sync{}
	t.rows.Get(syncKey(waitsName), report)
	report.Name, report.Source, report.StaleAfterMs = waitsName, "clones whose last push had to wait", 1
	report.BeganMs, report.ReportedMs = cmp.Or(report.BeganMs, at), at
	i := slices.IndexFunc(report.Failing, func(wait *wire.SyncFailure) bool { return wait.Repo == repo })
	if i >= 0 {
		report.Failing[i].Name, report.Failing[i].Error = c.Name, c.Reason
	} else if len(report.Failing) < api.MaxSyncList {
		report.Failing = append(report.Failing, &wire.SyncFailure{Name: c.Name, Repo: repo, CheckedMs: at, Error: c.Reason})
	}
	report.CheckedMs = report.Failing[0].CheckedMs
	t.putReport(report)
	t.join(repo, nameInRows(waitsName, t.meta))
	return nil
}

// EndWait ends a repository's wait, if it has one.
func (t *Txn) EndWait(name string) {
	if repo := t.repos.ID(name); t.isWaiting(repo) {
		t.Leave(repo)
	}
}

// forgetWait takes a repository's reason out of the report.
func (t *Txn) forgetWait(repo uint32) {
	report := &wire.Sync{}
	if t.rows.Get(syncKey(waitsName), report) {
		report.Failing = slices.DeleteFunc(report.Failing, func(wait *wire.SyncFailure) bool { return wait.Repo == repo })
		t.putReport(report)
	}
}

// endWaits comes as the report is retired, or the next one would make its repositories stale again.
func (t *Txn) endWaits() {
	if t.meta.HasFormat(retiringFormat) {
		t.meta.WaitsRetired++
		return
	}
	report := &wire.Sync{}
	t.rows.Get(syncKey(waitsName), report)
	for _, wait := range report.Failing {
		t.unassign(wait.Repo)
	}
}

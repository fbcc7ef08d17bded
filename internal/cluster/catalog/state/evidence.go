package state

import (
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/origins"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// This file has the steps of a push and of a change of settings that concern evidence. See repos.Admits.

func (t *txn) hasEvidence() bool { return t.meta.HasFormat(repos.EvidenceFormat) }

// keepTrust comes before anything compares a command's origin with the stored one.
func (t *txn) keepTrust(cmd *wire.Command) {
	if !t.hasEvidence() {
		return
	}
	named := func(longName string) *wire.Repo {
		name, _ := api.SplitLongName(longName)
		return t.repos.Brief(t.repos.ID(name), rows.Now)
	}
	if push := cmd.GetAccept(); push.GetOrigin() != nil && !push.Origin.Trusted {
		origins.KeepTrust(named(push.Name), push, true)
	}
	if set := cmd.GetSetRepo(); set.GetOrigin() != nil && !set.Origin.Trusted {
		origins.KeepTrust(named(set.Name), set, false)
	}
}

// weigh applies a change's findings to the rows of a repository that exists, and saves none. It leaves the verdict in the
// command: Confirm if readers get the default branch, and Unconfirmed if they don't. It returns the refs whose evidence has changed.
func (t *txn) weigh(repo *wire.Repo, refs []*wire.Repo, c *wire.SetRepo) (changed []*wire.Repo, _ *api.Error) {
	const anyCommit = "*"
	if !t.hasEvidence() {
		if c.Origin.GetTrusted() {
			c.Confirm = anyCommit
		}
		return nil, nil
	}
	changed = origins.Weigh(repo, refs, c)
	c.Confirm, c.Unconfirmed = "", !repos.Admits(repo, repo)
	if !c.Unconfirmed {
		c.Confirm = anyCommit
	}
	// What is withheld has a reader list of its own.
	withholdsRef := slices.ContainsFunc(refs, func(ref *wire.Repo) bool { return !repos.Admits(repo, ref) })
	if (c.Unconfirmed || withholdsRef) && t.lists.LacksID() {
		return nil, fold.ErrNoIDs()
	}
	return changed, nil
}

// readmitted returns the refs that are withheld, and that their evidence now admits.
func readmitted(repo *wire.Repo, refs []*wire.Repo) []*wire.Repo {
	return slices.DeleteFunc(slices.Clone(refs), func(ref *wire.Repo) bool { return !ref.Unconfirmed || !repos.Admits(repo, ref) })
}

// checkEvidence judges a push to a repository's own row, which may be nil.
func (t *txn) checkEvidence(repo *wire.Repo, c *wire.Accept) *api.Error {
	if !t.hasEvidence() || c.Parent != 0 {
		return nil
	}
	return origins.CheckEvidence(repo, repo, c)
}

// takeEvidence comes before an accepted push changes its row. parent is nil unless that is a ref's. It reports whether the
// push ends a withholding, for which the caller must call readmit once it has saved the row.
func (t *txn) takeEvidence(parent, row *wire.Repo, c *wire.Accept) (readmits bool) {
	if !t.hasEvidence() || wire.IsHistory(row.Id) {
		return false
	}
	if parent != nil {
		origins.TakeEvidence(parent, row, c)
		return row.Unconfirmed && repos.Admits(parent, row)
	}
	if row.Public && row.Acknowledged == nil && c.Settings != nil {
		origins.NotePublished(row)
	}
	repos.RecordEvidence(row)
	origins.TakeEvidence(row, row, c)
	isAdmitted := !row.Withdrawn && row.Evidence != wire.Evidence_EVIDENCE_NONE
	if !repos.IsShared(row) {
		row.Unconfirmed = !isAdmitted // With no readers, that changes no Word.
	}
	return row.Unconfirmed && isAdmitted
}

// readmit gives readers what a push has vouched for, as a change of settings would. If that is refused, the next check does it.
func (t *txn) readmit(longName string, result *wire.Result) {
	name, _ := api.SplitLongName(longName)
	change := &wire.Result{}
	if t.setRepo(&wire.SetRepo{Name: name}, nil, change) == nil {
		result.Version = change.Version // So the answer waits until searches see that.
	}
}

package state

import (
	"cmp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// A repository's refs are of its source. So they go in the very write that gives it other code: no
// failure between two writes can leave the old refs to new readers, or the old code without its refs.

// refFateFormat is the first in which a command says what becomes of the refs.
const refFateFormat = 6

// CheckRefFate refuses a command that would leave a repository with refs that may be of other code.
// The leader asks this before the log, in any format. From refFateFormat, the fold asks again.
func (v *View) CheckRefFate(cmd *wire.Command) *api.Error {
	if set := cmd.GetSetRepo(); set != nil && set.Source != nil {
		return v.checkSaysFate(v.repoNamed(set.Name), set)
	}
	return nil
}

// checkSaysFate lets a rename on the host pass. repo may be nil.
func (v *View) checkSaysFate(repo *wire.Repo, c *wire.SetRepo) *api.Error {
	if c.Source == nil || c.KeepRefs || c.DropRefs || repo.GetSource() == "" || v.refTotals(repo.Id).Refs == 0 {
		return nil
	}
	if OriginOf(repo).IsSame(OriginOf(c)) {
		return nil
	}
	return api.Errorf(api.CodeOtherSource, `Add "keep_refs": true if the same project has moved, or "drop_refs": true if it is another.`,
		"%s has branches or tags from %q", repo.Name, repo.Source)
}

// dropsRefs reports a push that says so, or that takes the repository over for another source and doesn't keep them.
func (v *View) dropsRefs(repo *wire.Repo, c *wire.Accept) bool {
	if !v.HasFormat(refFateFormat) {
		return movesSource(repo, c)
	}
	return c.DropRefs || (movesSource(repo, c) && !c.KeepRefs)
}

// dropsRefsAgain reports a repeat of a push that has dropped the refs. Any that there are now came after it, and must stay.
func dropsRefsAgain(repo *wire.Repo, c *wire.Accept) bool {
	return c.DropRefs && repo.RefsDroppedBy == clientsNumber(repo.Acknowledged) && !changesSource(repo, c)
}

func clientsNumber(commit *wire.Commit) uint64 { return cmp.Or(commit.RefillOf, commit.Number) }

// noteDrop is called once a push is the repository's last.
func (t *txn) noteDrop(repo *wire.Repo, c *wire.Accept) {
	if c.DropRefs && t.HasFormat(refFateFormat) {
		repo.RefsDroppedBy = clientsNumber(repo.Acknowledged)
	}
}

// dropOldSource removes what a repository has of the code that a push replaces. It reports whether that included refs.
func (t *txn) dropOldSource(repo *wire.Repo, c *wire.Accept) (hadRefs bool) {
	unlinkOldSource(repo, c)
	if !t.dropsRefs(repo, c) {
		return false
	}
	refs := t.refs(repo.Id)
	t.deleteRefs(repo, refs...)
	return len(refs) > 0
}

package origins

import (
	"cmp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// A repository's refs are of its source. So they go in the very write that gives it other code: no
// failure between two writes can leave the old refs to new readers, or the old code without its refs.

// RefFateFormat is the first in which a command says what becomes of the refs.
const RefFateFormat = 6

// CheckSaysFate refuses a change of source that doesn't say what becomes of the repository's refs, since those may be of
// other code. A rename on the host is no such change. repo may be nil.
func (v *View) CheckSaysFate(repo *wire.Repo, c *wire.SetRepo) *api.Error {
	if c.Source == nil || c.KeepRefs || c.DropRefs || repo.GetSource() == "" || v.repos.RefTotals(repo.Id).Refs == 0 {
		return nil
	}
	if Of(repo).IsSame(Of(c)) {
		return nil
	}
	return api.Errorf(api.CodeOtherSource, `Add "keep_refs": true if the same project has moved, or "drop_refs": true if it is another.`,
		"%s has branches or tags from %q", repo.Name, repo.Source)
}

// DropsRefs reports a push that says so, or that takes the repository over for another source and doesn't keep them.
func (v *View) DropsRefs(repo *wire.Repo, c *wire.Accept) bool {
	if !v.meta.HasFormat(RefFateFormat) {
		return MovesSource(repo, c)
	}
	return c.DropRefs || (MovesSource(repo, c) && !c.KeepRefs)
}

// DropsRefsAgain reports a repeat of a push that has dropped the refs. Any that there are now came after it, and must stay.
func DropsRefsAgain(repo *wire.Repo, c *wire.Accept) bool {
	return c.DropRefs && repo.RefsDroppedBy == ClientsNumber(repo.Acknowledged) && !ChangesSource(repo, c)
}

// ClientsNumber returns the number of the client's push that a commit comes from. A refill has the number of the push
// that it repeats.
func ClientsNumber(commit *wire.Commit) uint64 { return cmp.Or(commit.RefillOf, commit.Number) }

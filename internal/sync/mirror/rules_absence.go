package mirror

import (
	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// A URL names its repository for as long as that stays there. Once the remote has said that there is none, a fork may take
// the path, and history can't tell it from the original. So what returns must have the host's id, or the very commits that
// are indexed, as it has after an outage. Until then it is stale, and nothing else about it changes.

// noteAbsence keeps state.AbsentAt. The doubt also ends once the user has pushed another commit.
func noteAbsence(f *facts) action {
	if f.repo == nil {
		return nil
	}
	last := gitpush.LastCommit(f.repo)
	switch {
	case git.IsAbsent(f.fetched.err):
		f.known.AbsentAt = last
	case f.known.AbsentAt != last:
		f.known.AbsentAt = ""
	}
	return nil
}

func requireUnchangedReturn(f *facts) action {
	if f.known.AbsentAt == "" {
		return nil
	}
	refs, err := f.refPlan()
	if err == nil && len(refs.Push) == 0 && f.fetched.head == f.known.AbsentAt {
		f.known.AbsentAt = ""
		return nil
	}
	if f.takeOver || !gitpush.IsShared(f.repo) || f.repo.Origin.HasSameID(f.origin) {
		return nil
	}
	if len(f.repo.Readers) == 0 && f.target.remote.host != "" && f.isOpenToAll() {
		return nil // No reader would gain anything.
	}
	return finish{api.Errorf(api.CodeHasReaders, "If it is the same repository, run 'spur sync --once --repo "+f.name+" URL', with any --branch and --tag.",
		"its remote was absent, and is back with other commits, so it may be a fork")}
}

package mirror

import (
	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// A URL names its repository for as long as that stays there. Once the remote has said that there is none, a fork may take
// the path, and history can't tell it from the original. So what returns must have the host's id, or the very commit that
// is indexed, as it has after an outage. Until then it is stale, and nothing else about it changes.

// noteAbsence keeps state.AbsentAt. The doubt also ends once the user has pushed another commit.
func noteAbsence(f *facts) action {
	if f.repo == nil {
		return nil
	}
	last := gitpush.LastCommit(f.repo)
	switch {
	case git.IsAbsent(f.fetched.err):
		f.known.AbsentAt = last
	case f.fetched.head == last, f.known.AbsentAt != last:
		f.known.AbsentAt = ""
	}
	return nil
}

func requireUnchangedReturn(f *facts) action {
	if f.known.AbsentAt == "" || f.takeOver || !gitpush.IsShared(f.repo) || f.repo.Origin.HasSameID(f.origin) {
		return nil
	}
	if len(f.repo.Readers) == 0 && f.target.remote.host != "" && f.isOpenToAll() {
		return nil // No reader would gain anything.
	}
	return finish{api.Errorf(api.CodeHasReaders, "If it is the same repository, run 'spur sync --once --repo "+f.name+" URL'.",
		"its remote was absent, and is back with other commits, so it may be a fork")}
}

package mirror

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// skipWithdrawn leaves alone a repository that has been dealt with, so the admin can still change the settings of an emptied one.
// If a restore has brought its files back, it hasn't been.
func skipWithdrawn(f *facts) action {
	switch {
	case f.repo == nil:
		return nil
	case f.repo.Source != "" && !f.repo.Origin.IsSame(f.origin):
		return finish{} // Another source has taken it since the pass began.
	case !f.isWithdrawn():
		return nil
	case f.lacksHeldNote():
		origin := f.repo.Origin
		origin.Held = f.known.Commit
		return change{public: f.repo.Public, origin: origin}
	}
	return finish{}
}

func (f *facts) isWithdrawn() bool {
	return f.known.Standing == left && (f.repo == nil || gitpush.IsBlank(f.repo) || !f.hasPushed())
}

// lacksHeldNote reports a repository that an earlier release emptied with no note. With one, every pusher can ask for its last commit.
func (f *facts) lacksHeldNote() bool {
	return f.repo != nil && gitpush.HasLostItsCommit(f.repo) && strings.Trim(f.known.Commit, "0") != ""
}

// hasPushed reports whether this mirror has pushed the server's repository, and so may delete it.
func (f *facts) hasPushed() bool {
	if f.repo != nil && f.repo.Source == "" {
		return f.known.Standing == sourceless
	}
	if f.repo == nil {
		return false
	}
	return slices.Contains(f.syncs, f.repo.Origin.Sync) || (f.target.from.org != nil && slices.Contains(f.syncs, inherited(f.repo).Sync))
}

// inherited returns a repository's origin, with the sync that now checks it in place of the one that pushed it, if
// the host's id shows that both mean the same repository. So an organisation's sync whose URL has changed may delete all that it could before.
func inherited(repo *api.Repo) api.Origin {
	origin := repo.Origin
	if length := len(origin.Sync); origin.HostID != "" && length > 0 && len(repo.Sync) > length {
		origin.Sync, origin.Runner = repo.Sync[:length], repo.Sync[length:] // See syncName.
	}
	return origin
}

// isOrphan reports a repository that has left the last sync to check it, which may not delete it. The one that pushed it may be gone.
func (f *facts) isOrphan() bool {
	return f.repo != nil && f.repo.Origin.Sync != "" && !f.hasPushed() && !gitpush.IsBlank(f.repo) && f.repo.Sync == f.target.from.syncName()
}

// hideUnlisted makes private what an organisation no longer lists. To a token that can't
// read private repositories, that is the only sign of its having turned private.
func hideUnlisted(f *facts) action {
	if f.repo != nil && f.repo.Public && f.repo.Origin.HostID != "" && f.target.from.org != nil {
		return change{origin: f.repo.Origin, why: "private, as its host no longer lists it"}
	}
	return nil
}

// withdraw takes a repository that has left out of the index, if this mirror pushed it. It may be back: a
// folder can be away for a while. So one with settings that its return wouldn't restore is only emptied.
func withdraw(f *facts) action {
	switch repo := f.repo; {
	case f.known.Name == "":
		return forget{}
	case !f.hasPushed():
	case repo.Source != "" && repo.Origin.Runner == "" && f.known.Origin.Place == "":
		// An earlier release pushed it, and no record says that this was on this machine.
		if repo.Public {
			return change{origin: repo.Origin}
		}
		return finish{fmt.Errorf("%s came from %s, which no longer has it, so it is now private; if nothing mirrors it, remove it with 'spur repo delete'",
			repo.Name, f.target.from.label)}
	case !f.hasOwnSettings() && repo.Public:
		return forget{}
	case !f.hasOwnSettings():
		return remove{}
	case repo.Source == "":
		return change{public: repo.Public, origin: f.origin} // Without a source, whatever came next could take it.
	case !gitpush.IsBlank(repo), !f.hasEmptied: // One with no files may still have refs.
		return empty{}
	}
	f.known.Standing = left
	return discard{}
}

func (f *facts) hasOwnSettings() bool {
	repo := f.repo
	if f.target.from.org != nil {
		return f.hasAdminsReaders() // The rest came from its host.
	}
	isPublicByChoice := repo.Public && (f.known.Remote.isClosed() || f.known.Host.isClosed())
	hasOwnLinks := repo.WebURL != "" && !gitpush.IsGuess(repo.WebURL)
	hasOwnHistory := cmp.Or(repo.History, api.HistoryOff) != cmp.Or(f.history, api.HistoryOff)
	return f.hasAdminsReaders() || hasOwnHistory || repo.Public != f.public || isPublicByChoice || hasOwnLinks || repo.Stars > 0 || repo.Fork || repo.Archived || len(repo.Topics) > 0
}

package mirror

import (
	"cmp"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// A URL names its repository for as long as that stays there. Once the remote has said that there is none, a fork may take
// the path, and nothing in git tells it from the original. So readers get no more from there without the host's id, or the user's word.
// A proxy also answers so, for every path, while the host behind it is down. That doubt ends when the very commits return that are indexed.

// noteUsersWord ends the doubts about a URL once the user has named it, or has pushed what they held back or a later commit.
func noteUsersWord(f *facts) action {
	known := &f.known
	doubtedAt := cmp.Or(known.AbsentAt, known.UnlikeAt)
	isOverruled := doubtedAt != "" && f.repo != nil && (doubtedAt != gitpush.LastCommit(f.repo) || f.hasRefusedRef())
	if isOverruled || f.takeOver {
		known.doubts = doubts{}
	}
	if doubtedAt == "" {
		known.RefusedRef, known.RefusedAt = "", ""
	}
	return nil
}

func (f *facts) hasRefusedRef() bool {
	return f.held != nil && slices.ContainsFunc(f.held.onServer, func(ref api.Ref) bool {
		return ref.Ref == f.known.RefusedRef && ref.AcknowledgedCommit != f.known.RefusedAt
	})
}

// noteAbsence sets state.AbsentAt.
func noteAbsence(f *facts) action {
	if f.repo != nil && git.IsAbsent(f.fetched.err) {
		f.known.AbsentAt = gitpush.LastCommit(f.repo)
	}
	return nil
}

// noteOutage keeps state.WasGone. A listing's ids make it needless.
func noteOutage(f *facts) action {
	if f.known.AbsentAt == "" || f.known.WasGone || !git.IsAbsent(f.fetched.err) || f.target.listed != nil {
		return nil
	}
	isDown, question := f.prove(proof{claim: isOutage})
	if question == nil && !isDown {
		f.known.WasGone = true
	}
	return question
}

func requireUnchangedReturn(f *facts) action {
	if f.known.AbsentAt == "" {
		return nil
	}
	refs, err := f.refPlan()
	isUnchanged := err == nil && len(refs.Push) == 0 && f.fetched.head == f.known.AbsentAt
	isHarmless := f.needsNoProofOfReturn()
	if isUnchanged && (isHarmless || !f.known.WasGone) {
		f.known.AbsentAt, f.known.WasGone = "", false
	}
	if f.known.AbsentAt == "" || isHarmless {
		return nil
	}
	return f.refuseAsFork("its remote was absent, and now has other commits")
}

// refuseAsFork lets a step go on only if that changes nothing.
func (f *facts) refuseAsFork(why string) action {
	if f.bringsNothingNew() || (f.fetched.head == "" && gitpush.IsBlank(f.repo)) {
		return nil
	}
	refs, _ := f.refPlan() // It is empty after a failure.
	if len(refs.Push) > 0 {
		f.known.RefusedRef, f.known.RefusedAt = refs.Push[0].Name, refs.Push[0].Base
	}
	return finish{api.Errorf(api.CodeHasReaders, "If it is the same repository, run 'spur sync --once --repo "+f.name+" URL', with any --branch and --tag.",
		"%s, so it may be a fork", why)}
}

func (f *facts) needsNoProofOfReturn() bool {
	if f.takeOver || !gitpush.IsShared(f.repo) || f.repo.Origin.HasSameID(f.origin) {
		return true
	}
	return len(f.repo.Readers) == 0 && f.target.remote.host != "" && f.isOpenToAll() // No reader would gain anything.
}

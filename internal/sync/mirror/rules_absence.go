package mirror

import (
	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// A URL names its repository for as long as that stays there. Once the remote has said that there is none, a fork may take
// the path, and nothing in git tells it from the original. So readers get no more from there without the host's id, or the user's word.
// A proxy also answers so, for every path, while the host behind it is down. That doubt ends when the very commits return that are indexed.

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
		f.known.AbsentAt, f.known.WasGone = "", false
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
	return finish{api.Errorf(api.CodeHasReaders, "If it is the same repository, run 'spur sync --once --repo "+f.name+" URL', with any --branch and --tag.",
		"%s, so it may be a fork", why)}
}

func (f *facts) needsNoProofOfReturn() bool {
	if f.takeOver || !gitpush.IsShared(f.repo) || f.repo.Origin.HasSameID(f.origin) {
		return true
	}
	return len(f.repo.Readers) == 0 && f.target.remote.host != "" && f.isOpenToAll() // No reader would gain anything.
}

package mirror

import (
	"cmp"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// A URL names its repository for as long as that stays there. Once the remote has said that there is none, a fork may take
// the path, and nothing in git tells it from the original. So readers get no more from there without the host's id, or the user's word.
// A proxy also answers so, for every path, while the host behind it is down. That doubt ends when the very commits return that are indexed.

// beginDoubt returns the commit at which a doubt holds the repository.
func (f *facts) beginDoubt() string {
	f.known.DoubtEpoch = cmp.Or(f.known.DoubtEpoch, f.epoch)
	return gitpush.LastCommit(f.repo)
}

// carryDoubts moves them to the commit that a restore has brought back, which would otherwise pass for the user's word.
func carryDoubts(f *facts) action {
	known := &f.known
	if !known.precedeRestore(f.epoch) || f.repo == nil {
		return nil
	}
	for _, at := range []*string{&known.AbsentAt, &known.UnlikeAt} {
		if *at != "" {
			*at = gitpush.LastCommit(f.repo)
		}
	}
	known.RefusedRef, known.RefusedAt, known.DoubtEpoch = "", "", f.epoch
	return nil
}

// noteUsersWord ends the doubts about a URL once the user has named it, or has pushed what they held back or a later commit.
func noteUsersWord(f *facts) action {
	known := &f.known
	doubtedAt := known.doubtedAt()
	isOverruled := doubtedAt != "" && f.repo != nil && (doubtedAt != gitpush.LastCommit(f.repo) || f.hasRefusedRef())
	if isOverruled || f.takeOver {
		known.doubts = doubts{}
	}
	if isOverruled && f.repo.Origin.Doubted == "" {
		known.SharedDoubt = "" // Its next doubt is weak unless it is in step.
	}
	if doubtedAt == "" {
		known.RefusedRef, known.RefusedAt, known.DoubtEpoch = "", "", 0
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
		f.known.AbsentAt, f.known.Vouched = f.beginDoubt(), ""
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
	// A fork has the indexed commit too.
	isVouched := slices.Contains(strings.Fields(f.known.Vouched), f.fetched.head) && f.fetched.head != f.known.AbsentAt
	if isVouched || (isUnchanged && (isHarmless || !f.known.WasGone)) {
		f.known.endAbsence()
	}
	if f.known.AbsentAt == "" || isHarmless {
		return nil
	}
	return f.refuseAsFork("its remote was absent, and now has other commits")
}

// shareDoubt keeps Notes.Doubted, so that a doubt outlasts the record. An outage alone leaves none, since only the record could end that.
func shareDoubt(f *facts) action {
	known := &f.known
	if known.WasGone {
		known.offerDoubt()
	}
	if known.SharedDoubt == "" || f.repo == nil || !gitpush.MayBe(f.repo.Origin, f.origin) {
		return nil
	}
	origin, lasts := f.repo.Origin, known.doubtedAt() != ""
	switch {
	case lasts && isWeak(known.SharedDoubt) && !isWeak(origin.Doubted): // The server's binds more.
	case lasts:
		origin.Doubted = known.SharedDoubt
	case origin.Doubted == known.SharedDoubt:
		origin.Doubted = ""
	}
	if origin != f.repo.Origin && !f.keepsNoDoubts {
		return noteDoubt{origin}
	}
	if !lasts {
		known.SharedDoubt = ""
	}
	return nil
}

// obeySharedDoubt is for a record that didn't see the sign, and so can't see it go.
func obeySharedDoubt(f *facts) action {
	if f.repo == nil || !gitpush.MayBe(f.repo.Origin, f.origin) {
		return nil
	}
	known, doubted := &f.known, f.repo.Origin.Doubted
	if known.Ancestor == "" || doubted == "" {
		known.BeganUnder = doubted
	}
	if doubted == "" || doubted == known.SharedDoubt {
		return nil
	}
	isBound := !isWeak(doubted) || doubted == known.BeganUnder
	if isBound && !f.needsNoProofOfReturn() {
		return f.holdBack("a sync has seen signs of another repository at its URL")
	}
	if f.takeOver || (f.pushed != nil && !strings.HasPrefix(f.pushed.commit, doubted)) {
		known.SharedDoubt = doubted // That ends it, as it would the record's own.
	}
	return shareDoubt(f)
}

// refuseAsFork acts on one of the record's own doubts.
func (f *facts) refuseAsFork(why string) action {
	f.known.offerDoubt()
	if next := shareDoubt(f); next != nil {
		return next
	}
	return f.holdBack(why)
}

// holdBack lets a step go on only if that changes nothing.
func (f *facts) holdBack(why string) action {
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

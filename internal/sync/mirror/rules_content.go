package mirror

import (
	"cmp"
	"errors"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/copied"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

var (
	errIDReused  = errors.New("it has the id of another repository, but neither its time of creation nor its commit")
	errPathTaken = errors.New("another repository has taken its path since the last listing")
)

func rememberPush(f *facts) action {
	if f.pushed != nil {
		f.known.Key, f.known.Name, f.known.Standing = f.target.key(), f.name, ""
		f.known.Origin, f.known.Commit, f.known.Ancestor = f.pushed.origin, f.pushed.commit, f.pushed.ancestor
		f.known.Origin.Notes, f.known.Origin.Trusted, f.known.IsCopied = api.Notes{}, false, false
		f.known.History = cmp.Or(f.pushed.history, f.known.History)
		if f.target.onHost() == nil {
			// A record has an id only from a listing, which is what a grant of the host's readers relies on.
			f.known.Origin.HostID, f.known.Origin.Created = "", 0
		}
	}
	return nil
}

// isRenamed reports a repository that its host lists under another path than before. Any other name is the admin's choice.
func isRenamed(t target, known state, repo *api.Repo) bool {
	if t.listed == nil || repo == nil || repo.Name == t.listed.name || !repo.Origin.HasSameID(t.place()) {
		return false
	}
	return repo.Origin.Place != t.remote.key() || cmp.Or(known.ListedAs, t.listed.name) != t.listed.name
}

// followRename hands a repository's readers to whatever is at the new path, so it needs proof. An id alone is no proof: a host that is
// restored from its backup gives out again the ids that it has forgotten. With equal times of creation it is. Otherwise the target must hold the commit.
func followRename(f *facts) action {
	if f.known.Key == "" {
		return finish{errIDReused}
	}
	if f.renameErr != nil || !isRenamed(f.target, f.known, f.repo) || f.awaitsMove() {
		return nil
	}
	if isVouched, question := f.isVouchedFor(); !isVouched {
		return question // With none, requireOwnOrigin refuses it.
	}
	origin := f.repo.Origin
	isSame := (origin.Created != 0 && f.origin.Created != 0) || origin.Place == f.origin.Place
	// A fork holds its original's commits.
	if !isSame && !f.target.listed.Fork && !gitpush.IsBlank(f.repo) {
		var question action
		isSame, question = f.prove(proof{claim: holds, commit: f.repo.AcknowledgedCommit})
		if question != nil {
			return question
		}
	}
	if !isSame {
		f.known.Key, f.known.Name, f.known.Origin = "", f.name, origin
		return finish{errIDReused}
	}
	if !f.copiesReaders && f.changesOwner(f.target.listed.Path) {
		return setReaders{slices.DeleteFunc(slices.Clone(f.repo.Readers), copied.IsReader)} // They are the old owner's.
	}
	origin.Trusted = origin.Trusted && origin.Place == f.origin.Place
	origin.Place = f.origin.Place
	if origin.Sync != "" {
		origin.Sync, origin.Runner = f.origin.Sync, f.origin.Runner
	}
	f.known.ListedAs = f.repo.Name // If the new name is taken, this has a later pass try again.
	return rename{f.target.listed.name, origin}
}

func fetchSource(f *facts) action {
	if f.fetched == nil {
		return fetch{}
	}
	return nil
}

func requireFetch(f *facts) action {
	if f.fetched.err != nil {
		return finish{f.fetched.err}
	}
	return nil
}

// obeyDeletion acts on a webhook's word that the repository is deleted.
func obeyDeletion(f *facts) action {
	answers := f.fetched.err == nil
	switch f.known.News.Fate {
	case setAside:
		return deleteWithHost(f, retired)
	case retired:
		// It stays out of the index until it is restored, or changes.
		if !answers || f.fetched.head == f.known.Commit {
			return finish{}
		}
	case deleted:
		if !answers {
			return deleteWithHost(f, "")
		}
		// An old event can be delivered again. Or another repository has the path by now.
		isAlive, question := f.isStillAtURL()
		if question != nil {
			return question
		}
		if !isAlive {
			return deleteWithHost(f, "")
		}
	}
	f.known.News.Fate = ""
	return nil
}

// isStillAtURL goes by the host's id where there is one, since a fork holds the indexed commit too.
func (f *facts) isStillAtURL() (bool, action) {
	if f.hasStoredID() && f.target.onHost() == nil && f.canAskHost() {
		if f.identified == nil {
			return false, identify{isAwaited: true}
		}
		if f.identified.err == nil {
			return f.repo.Origin.HasSameID(f.originNow()), nil
		}
	}
	return f.prove(proof{claim: holds, commit: f.known.Commit})
}

func deleteWithHost(f *facts, then fate) action {
	if f.repo != nil && f.recordedOrigin().Place == f.origin.Place && !f.repo.Origin.HasOtherID(f.origin) {
		return remove{}
	}
	f.known.Name, f.known.Commit = f.name, cmp.Or(f.fetched.head, f.known.Commit)
	f.known.Origin, f.known.Ancestor, f.known.Replaces = api.Origin{}, "", ""
	f.known.News = news{Fate: then, Events: f.known.News.Events}
	if f.fetched.err != nil {
		return discard{}
	}
	return obeyDeletion(f)
}

// recordedOrigin is that of the server's repository, which must exist. One that was pushed before the server kept sources is at the target's place.
func (f *facts) recordedOrigin() api.Origin {
	if f.repo.Source == "" && f.known.Standing == sourceless {
		return api.Origin{Place: f.origin.Place}
	}
	return f.repo.Origin
}

// confirmListing asks the host again between a fetch and its push. Since the
// listing, the repository may have turned private, or another may have taken its path.
func confirmListing(f *facts) action {
	listed := f.target.onHost()
	if listed == nil || f.pushed != nil {
		return nil
	}
	isConfirmed := f.repo == nil && f.target.confirmed.covers(listed.Repo, f.fetched)
	isUnchanged := f.repo != nil && (f.fetched.head == "" && gitpush.IsBlank(f.repo) || f.fetched.head == f.repo.AcknowledgedCommit)
	refs, _ := f.refPlan() // followRefs reports a failure.
	switch {
	case isConfirmed, isUnchanged && refs.IsEmpty():
		return nil
	case f.relisted == nil:
		return relist{}
	case f.relisted.ID != listed.ID || f.relisted.Created != listed.Created:
		return finish{errPathTaken}
	}
	f.known.Host.see(f.relisted.Private, f.now)
	return followGates(f)
}

// confirmFetch looks at the path again once the host has answered. Another repository may have had it only between the host's two answers.
func confirmFetch(f *facts) action {
	reliesOnID := f.identified != nil && f.identified.err == nil && !f.mayBecomeAnother()
	if (f.relisted == nil && !reliesOnID) || f.pushed != nil {
		return nil
	}
	isConfirmed, question := f.prove(proof{claim: stillGives})
	if isConfirmed || question != nil {
		return question
	}
	return finish{errOutrun}
}

// requireSameRepository checks whether the target's place still holds the repository that was pushed from
// there. If it doesn't, the server is told so, and every pusher refuses it until the user has decided.
func requireSameRepository(f *facts) action {
	origin, needsCheck := f.originToCheck()
	if !needsCheck {
		return nil
	}
	if !origin.HasOtherID(f.origin) {
		if isSame, question := f.isSame(); isSame || question != nil {
			return question
		}
		origin.HostID, origin.Created = "", 0
	}
	// It turns private, since the host's word on it is no longer followed, and a poll may have come before the webhook.
	origin.Former = true
	return change{origin: origin, why: "private, as another repository has its path"}
}

// originToCheck returns the origin of a repository that came from the target's place, and whether no id says that it is still there.
func (f *facts) originToCheck() (origin api.Origin, needsCheck bool) {
	if f.repo == nil || f.takeOver || f.pushed != nil || f.fetched.isInquired { // An inquiry has made its own check.
		return origin, false
	}
	origin = f.recordedOrigin()
	// An organisation's own targets always have an id. A URL has one only while it is listed, so the server must remember a refusal.
	idTells := origin.HasSameID(f.originNow()) || (origin.HostID != "" && f.target.listed != nil)
	return origin, origin.Place == f.origin.Place && !origin.Former && !idTells
}

// isSame asks for the indexed commit itself from a repository that returns to its list.
// Otherwise any shared history will do, and none is needed if no one would gain.
func (f *facts) isSame() (bool, action) {
	known, last := f.known, gitpush.LastCommit(f.repo)
	if f.target.listed == nil && known.Standing == left && gitpush.IsBlank(f.repo) {
		return f.prove(proof{claim: holds, commit: cmp.Or(last, known.Commit)}) // Earlier releases emptied it with no note.
	}
	isOpen := len(f.repo.Readers) == 0 && f.isOpenToAll()
	switch {
	case !gitpush.IsShared(f.repo), isOpen && f.target.remote.host != "":
		return true, nil
	case last == "" && isOpen:
		return f.prove(proof{claim: isUnseen})
	case last == "":
		return known.Name != "" || !gitpush.HasLostItsCommit(f.repo), nil
	case f.fetched.head == "" || f.fetched.head == last:
		return true, nil
	}
	continuity := proof{claim: continues, commit: last}
	if last == known.Commit {
		continuity.ancestor = known.Ancestor
	}
	isSame, question := f.prove(continuity)
	if isSame || question != nil || !isOpen {
		return isSame, question
	}
	// Only --public calls a folder open, so other code may take the place only if --public would publish it as a new repository.
	return f.prove(proof{claim: isUnseen})
}

// pushCommit holds a commit back from the public until a stranger has been seen to reach it, unless the admin has opened what is closed.
func pushCommit(f *facts) action {
	if f.pushed != nil {
		return nil
	}
	reliesOnRemote := f.isNewUnderPublic() || (f.repo != nil && f.repo.Public && f.repo.Origin.Closed == 0)
	if err := f.undecided(); err != nil && reliesOnRemote {
		return finish{err}
	}
	next := push{storesID: f.mayStoreID() || f.repo.Origin.HasSameID(f.originNow()), isProved: f.mayTakeRepo() && f.whyUnproved() == nil}
	if f.isNewUnderPublic() && f.isOpenToAll() && !f.isListedClone() {
		isPublic, question := f.prove(proof{claim: isUnseen})
		if question != nil {
			return question
		}
		if isPublic {
			next.public = true
			return next
		}
	}
	next.notes, _ = f.known.notes(api.Notes{}, f.epoch, f.now)
	return next
}

// copyListing gives the server's repository the settings that the host decides.
func copyListing(f *facts) action {
	listed, repo := f.target.listed, f.repo
	if listed == nil || repo == nil || !repo.Origin.HasSameID(f.origin) {
		return nil
	}
	if f.renameErr == nil {
		f.known.ListedAs = listed.name
	}
	wanted := describe{listed.Stars, listed.Fork, listed.Archived, f.target.webURL()}
	if wanted != (describe{repo.Stars, repo.Fork, repo.Archived, repo.WebURL}) {
		return wanted
	}
	if listed.Topics != forge.TopicsOf(repo.Topics) && !f.hasSentTopics {
		return setTopics{listed.Topics}
	}
	return nil
}

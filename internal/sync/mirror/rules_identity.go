package mirror

import (
	"cmp"
	"errors"
	"strconv"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// Git names no repository. A fork that takes a URL and a push to the original can give the very same bytes, so nothing that
// git shows decides whether readers get a commit. These rules do, from the cluster's origin and the host's answer alone:
//
//  1. A repository that only the admin can read follows whatever is at its URL. It keeps its id, so later readers get no other's code.
//  2. A public mirror gets what anyone can fetch without a login.
//  3. Any other shared mirror gets a commit only when its host confirms the id that the cluster has stored.
//  4. A shared clone in a folder shows what both it and its origin have. See gitpush.Inquiry.
//  5. Where nothing can be asked, the admin says once that the place is the repository's identity.
//
// A mirror that no rule covers waits: it is reported as stale, and its readers lose what its remote has lost. The rules
// that close or delete a repository come first, so they never wait. No record or webhook has a say here.

// identified is the outcome of identify. err is why the host gave no id.
type identified struct {
	forge.Repo
	err error
}

// originNow is the target's origin, with the id that its host has listed, or has given during this step.
func (f *facts) originNow() api.Origin {
	origin := f.origin
	if f.identified != nil && f.identified.err == nil {
		origin.HostID, origin.Created = strconv.FormatInt(f.identified.ID, 10), f.identified.Created
	}
	return origin
}

// hasOwnRepo reports whether the server's repository came from the target's place.
func (f *facts) hasOwnRepo() bool {
	return f.repo != nil && !f.repo.Origin.Former && gitpush.MayBe(f.repo.Origin, f.origin)
}

// mayTakeRepo reports a repository that a push won't refuse as another source's.
func (f *facts) mayTakeRepo() bool {
	return f.repo == nil || f.takeOver || f.hasOwnRepo() || f.repo.Source == "" || f.repo.Origin.Place == f.known.Replaces
}

func (f *facts) hasStoredID() bool { return f.repo != nil && f.repo.Origin.HostID != "" }

// isOtherByID reports a target for which its host's last word is another id than the repository's.
func (f *facts) isOtherByID() bool {
	return f.repo.Origin.HasOtherID(f.originNow()) || f.repo.Origin.Doubted == otherID
}

// canAskHost reports a target whose host may have an API.
func (f *facts) canAskHost() bool { return f.target.onHost() != nil || f.target.remote.isHTTP() }

// isTrusted is rule 5. --once --repo is the admin's word for that one run.
// --trust-sources doesn't cover a repository whose id the host can be asked to confirm.
func (f *facts) isTrusted() bool {
	if f.hasOwnRepo() && (f.repo.Origin.Trusted || f.isNamed) {
		return true
	}
	return f.trustSources && (!f.hasStoredID() || !f.canAskHost())
}

// isShownToStrangers is rule 2. The verdict covers the commits that this step has fetched.
func (f *facts) isShownToStrangers() bool {
	for _, answer := range f.access {
		if answer.access == forge.Anyone {
			return f.repo.Public
		}
	}
	return false
}

// mayBecomeAnother reports a repository that may take a new identity, since that gives no reader anything: now, or once the remote closes.
// That includes an empty one which the admin has made for the target's name, and one that the admin names with --once --repo.
func (f *facts) mayBecomeAnother() bool {
	switch {
	case f.takeOver, f.repo == nil, f.repo.Source == "" && gitpush.IsBlank(f.repo):
		return true
	case !gitpush.IsShared(f.repo):
		return !f.hasOwnRepo() || !f.isOtherByID()
	}
	return len(f.repo.Readers) == 0 && f.isShownToStrangers()
}

// mayStoreID reports whether the id that the host gives now may become the repository's.
func (f *facts) mayStoreID() bool {
	return f.mayBecomeAnother() || (f.isTrusted() && !f.hasStoredID())
}

// askHost asks for the id at a plain URL after the fetch, if the answer could be stored or could confirm a change.
func askHost(f *facts) action {
	if f.identified != nil || f.pushed != nil || f.target.onHost() != nil || !f.canAskHost() || !f.mayTakeRepo() {
		return nil
	}
	switch {
	case f.takeOver:
		return identify{isAwaited: true}
	case f.hasStoredID() && f.hasOwnRepo() && f.repo.Origin.Doubted != otherID && f.bringsNothingNew():
		return nil
	case f.hasStoredID():
		return identify{isAwaited: !f.mayBecomeAnother()}
	case f.mayStoreID():
		return identify{}
	}
	return nil
}

// otherID is the Origin.Doubted of a repository whose host has last given another id for its place.
const otherID = "0"

// noteOtherID stores the host's word that another repository is at the place, until it confirms the stored id again.
// Otherwise trust would let that one through as soon as the host gave no answer.
func noteOtherID(f *facts) action {
	if !f.hasOwnRepo() {
		return nil
	}
	switch origin, now := f.repo.Origin, f.originNow(); {
	case origin.Doubted == "" && origin.HasOtherID(now) && !f.mayBecomeAnother():
		origin.Doubted = otherID
		return f.changeOrigin(origin)
	case origin.Doubted == otherID && origin.HasSameID(now):
		origin.Doubted = ""
		return f.changeOrigin(origin)
	}
	return nil
}

// askOrigin is rule 4. From here on, what was fetched is what the clone's readers may have.
func askOrigin(f *facts) action {
	if f.target.path == "" || f.hasAskedOrigin || f.pushed != nil {
		return nil
	}
	isPublished := false
	if f.isNewUnderPublic() && f.isOpenToAll() {
		var question action
		isPublished, question = f.prove(proof{claim: isUnseen}) // That needs the history, which only the clone's own HEAD is sure to have.
		if question != nil {
			return question
		}
	}
	if isPublished || gitpush.IsShared(f.repo) {
		return listOrigin{}
	}
	return nil
}

// requireIdentity has a shared mirror wait unless a rule covers it.
func requireIdentity(f *facts) action {
	isCovered := f.pushed != nil && f.pushed.isProved
	if isCovered || !gitpush.IsShared(f.repo) || !f.mayTakeRepo() {
		return nil
	}
	if err := f.whyUnproved(); err != nil {
		return finish{err}
	}
	return nil
}

// whyUnproved returns nil if what was fetched may reach the repository's readers, whoever they are by the time that it lands.
func (f *facts) whyUnproved() error {
	if f.repo == nil || f.takeOver || (f.repo.Source == "" && gitpush.IsBlank(f.repo)) {
		return nil
	}
	stored, now := f.repo.Origin, f.originNow()
	switch {
	case f.isShownToStrangers() && len(f.repo.Readers) == 0, stored.HasSameID(f.origin):
		return nil
	case f.isOtherByID():
		return f.errUntilNamed("its host gives it another id than before")
	case stored.Doubted != "":
		return f.errUntilNamed("an earlier release saw signs of another repository at its URL")
	case stored.HasSameID(now), f.target.path != "":
		return nil // A push from a folder makes its own checks.
	case f.isShownToStrangers() && f.target.onHost() == nil:
		return nil // It keeps the id that it has. A listing's would be stored with the push.
	case f.hasStoredID() && f.canAskHost() && f.identified == nil && f.bringsNothingNew():
		return nil
	case f.isOtherFolder():
		return f.errUntilNamed("another folder has taken its path")
	case f.isTrusted(), f.isItsOwnOrigin():
		return nil
	case f.repo.Public && stored.Closed == 0 && f.undecided() != nil:
		return f.undecided()
	case !f.hasOwnRepo():
		return api.Errorf(api.CodeHasReaders, "If it is the same repository, run 'spur sync --once --repo "+f.name+" URL', or add --trust-sources.",
			"others can read %s, and Spur has no record that it came from this URL", f.name)
	case f.hasStoredID() && f.identified != nil:
		return api.Errorf(api.CodeHasReaders, "If the host won't answer again, run '"+TrustCommand(f.name)+"'.",
			"it waits for its host to confirm its id: %v", f.identified.err)
	}
	hint := "If whatever is there is this repository, run '" + TrustCommand(f.name) + "', or add --trust-sources."
	return api.Errorf(api.CodeHasReaders, hint, "%s, since others can read it and no id from its host tells it from a fork", waitsForTrust)
}

// evidence is what vouches for the commits that were fetched from a URL.
func (f *facts) evidence() api.Evidence {
	if f.pushed != nil {
		return f.pushed.evidence
	}
	isProved := f.mayTakeRepo() && f.whyUnproved() == nil
	now := f.originNow()
	isConfirmed := now.HostID != "" && (!f.hasStoredID() || f.repo.Origin.HasSameID(now))
	switch {
	case f.isListedClone(), !isProved && f.hasStoredID():
		return api.EvidenceNone
	case !isProved:
		return api.EvidencePath
	case isConfirmed, f.target.remote.host != "" && f.isOpenToAll():
		return api.EvidenceHost
	case f.hasOwnRepo() && f.repo.Origin.Trusted:
		return api.EvidenceTrust
	case f.isTrusted(), f.repo != nil && f.repo.Source == "":
		return api.EvidenceNamed
	case f.target.remote.folder != "":
		return api.EvidenceOwn
	case f.repo == nil:
		return api.EvidencePath
	}
	return api.EvidenceHost
}

// isListedClone reports a URL on this machine that has a remote of its own. So it may have commits that were never pushed, and only trust vouches for it.
func (f *facts) isListedClone() bool {
	return f.fetched.folder.Remote != "" && !f.takeOver && !f.isTrusted() && !f.isItsOwnOrigin()
}

// errUntilNamed is a refusal that trust doesn't end.
func (f *facts) errUntilNamed(why string) error {
	return api.Errorf(api.CodeHasReaders, "If it is the same repository, run 'spur sync --once --repo "+f.name+" URL', with any --branch and --tag.",
		"%s, so it may be a fork", why)
}

// isOtherFolder reports a URL on this machine that has neither the folder nor the remote that the cluster has noted.
func (f *facts) isOtherFolder() bool {
	noted, now := gitpush.ProjectNote(f.repo.Origin), f.fetched.folder
	return f.target.remote.folder != "" && f.hasOwnRepo() && noted != "" && noted != now.Birth && noted != now.Remote
}

// isItsOwnOrigin reports a URL on this machine whose repository had no remote when it was shared. It is trusted as it would be in a folder.
func (f *facts) isItsOwnOrigin() bool {
	return f.hasOwnRepo() && f.fetched.folder.Birth != "" && f.fetched.folder.Birth == gitpush.ProjectNote(f.repo.Origin)
}

// updateIdentity removes from the origin what tells of a repository that the target replaces, and notes a local URL's folder.
// The push then stores the new id. In two writes, neither of them moves the repository to another source.
func updateIdentity(f *facts) action {
	if !f.hasOwnRepo() {
		return nil
	}
	origin := f.repo.Origin
	if f.mayBecomeAnother() {
		origin.Doubted = ""
		if origin.HasOtherID(f.originNow()) {
			origin.HostID, origin.Created = "", 0
		}
	}
	if f.target.remote.folder != "" && (f.mayBecomeAnother() || gitpush.ProjectNote(origin) == "") {
		origin = gitpush.WithProjectNote(origin, f.fetched.folder.note())
	}
	return f.changeOrigin(origin)
}

// changeOrigin returns nil if the repository has that origin already.
func (f *facts) changeOrigin(origin api.Origin) action {
	if origin == f.repo.Origin {
		return nil
	}
	return change{public: f.repo.Public, origin: origin}
}

// storeTrust makes --trust-sources last, for a source whose host has no id to give.
func storeTrust(f *facts) action {
	if !f.trustSources || !f.hasOwnRepo() || f.repo.Origin.Trusted || f.trustErr != nil {
		return nil
	}
	hasNoID := f.identified != nil && errors.Is(f.identified.err, forge.ErrNoID) && !f.hasStoredID()
	if f.canAskHost() && !hasNoID {
		return nil
	}
	return trust{}
}

// storeCachedIdentity moves to the cluster what earlier releases kept only in the record that had pushed its commit.
// The record keeps its copy while that guards readers, since a release to which the admin goes back knows no other.
func storeCachedIdentity(f *facts) action {
	cached := f.known.cachedIdentity
	if cached == (cachedIdentity{}) {
		return nil
	}
	id, created, hasID := strings.Cut(cached.ID, "@")
	if f.hasOwnRepo() && f.known.hasOwnOrigin() && f.known.Commit == gitpush.LastCommit(f.repo) {
		origin := f.repo.Origin
		if hasID && origin.HostID == "" {
			seconds, _ := strconv.ParseInt(created, 10, 64) // It is 0 if it isn't known.
			origin.HostID, origin.Created = id, max(seconds, 0)
		}
		origin = gitpush.WithProjectNote(origin, cmp.Or(gitpush.ProjectNote(origin), cached.Folder.note()))
		if next := f.changeOrigin(origin); next != nil {
			return next
		}
	}
	if !f.hasOwnRepo() || f.mayBecomeAnother() || (hasID && id != f.repo.Origin.HostID) {
		f.known.cachedIdentity = cachedIdentity{}
	}
	return nil
}

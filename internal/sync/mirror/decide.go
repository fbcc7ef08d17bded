package mirror

import (
	"cmp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/copied"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// facts is all that is known about one repository, and decide is a pure function of it.
//
// Bringing a repository in step is a loop. decide returns the state to save and one action. The step saves the state,
// performs the action, adds its outcome to the facts, and asks again. An action is a question, a write or the end.
// Questions cost requests to the host, so decide asks only those whose answers matter.
//
// Each call goes through the rules from the first, and stops at the first that wants something done. So the order of
// the rules is the safety argument: nothing is pushed while an earlier rule has work, and the rule that makes a closed
// repository private comes before all that fetch or push. It runs again after every answer.
//
// The facts can go out of date in two ways. The server's repository may change, and then a write fails, since each names
// the version or the commit that it was decided from. Or a webhook may change the record, and then the state isn't saved.
// Either way the step starts again with no answers, since what was fetched before a webhook can't disprove it.
type facts struct {
	// target is what a source lists. For a repository that has left, only its from is set.
	target target
	// name is the repository's on the server, and origin the one that it should have there.
	name   string
	origin api.Origin
	// public is --public. isNamed is --once --repo, and takeOver says that it has yet to have its effect.
	public, isNamed, takeOver bool
	// publicUnchecked is --public-unchecked, and trustSources --trust-sources.
	publicUnchecked, trustSources bool
	// syncs are the ids of the mirror's sources.
	syncs []string
	// history is --history, and selection --branch and --tag.
	history   api.History
	selection gitpush.Selection
	// settings stands for the flags that change what is mirrored of a repository.
	settings string

	// copiesReaders is --permissions, and share --share. rights is the host's word on readers, which only revoking and granting have.
	copiesReaders bool
	share         copied.Share
	rights        *rights
	// surveyed is checks.audiences.
	surveyed map[string]audience

	known state
	// repo is the server's repository of that name, or nil.
	repo *api.Repo
	// epoch is the cluster's, and now is in Unix milliseconds.
	epoch, now int64

	// The rest are the outcomes of this step's actions, and are nil or zero before those.
	fetched        *fetched
	access         map[string]verdict
	relisted       *forge.Repo
	proofs         map[proof]bool
	identified     *identified
	hasAskedOrigin bool
	// changedFrom is the repository before the last change, which gave it the version changedTo.
	changedFrom      *api.Repo
	changedTo        string
	renameErr        error
	pushed           *pushed
	held             *heldRefs
	hasPushedRefs    bool
	hasPushedHistory bool
	hasEmptied       bool
	hasSentTopics    bool
	// trustErr is why the server hasn't stored trust.
	trustErr error
	// outrun has the refs that stillGives couldn't confirm. They stay as they are in this step.
	outrun []string
}

// fetched is the outcome of fetch. head is "" if the source has no branch, or can't be reached.
type fetched struct {
	head   string
	branch git.Branch
	err    error
	// refs are the selected ones, unless refsErr says why they aren't known.
	refs    []git.Ref
	refsErr error
	// ownRefs are a folder's own. Its refs may differ by what its remote has.
	ownRefs []git.Ref
	// keepsDefault, unseen and unlisted are those of gitpush.RefFacts.
	keepsDefault bool
	unseen       map[string]bool
	unlisted     []string
	// isInquired says that all this is what a clone in a folder may give its readers. See gitpush.Inquiry.
	isInquired bool
	// redirect is the URL to which the host has sent git, as it does after a rename.
	redirect string
	// folder is set for a URL on this machine.
	folder folderNotes
}

// folderNotes are gitpush.NotesOfClone.
type folderNotes struct {
	Birth  string `json:"birth,omitempty"`
	Remote string `json:"remote,omitempty"`
}

// note is what the cluster keeps of them, as Notes.Remote.
func (n folderNotes) note() string { return cmp.Or(n.Remote, n.Birth) }

// tips returns the commits of the default branch and the refs, by the names under which they are fetched.
func (f fetched) tips() map[string]string {
	tips := map[string]string{refToFetch(f.branch): f.head}
	for _, ref := range f.refs {
		tips[ref.Name] = ref.Commit
	}
	return tips
}

// verdict is the outcome of tryAccess. err is why the host gave none.
type verdict struct {
	access forge.Access
	err    error
	// hidden has the names of the fetched refs that a stranger isn't shown, though anyone can fetch the default branch.
	hidden map[string]bool
}

// pushed is the outcome of push.
type pushed struct {
	origin           api.Origin
	commit, ancestor string
	// outdatesRefs says that the push may have deleted refs that the step has listed.
	outdatesRefs bool
	// isProved and evidence are those of the push.
	isProved bool
	evidence api.Evidence
	// history is the setting that the push has seen to, or "".
	history api.History
}

// action is one of the types below.
type action any

// Questions.
type (
	// fetch brings the clone up to date, or reads a folder's HEAD.
	fetch struct{}
	// listRefs reads the server's refs.
	listRefs struct{}
	// tryAccess asks for a URL with no login.
	tryAccess struct{ url string }
	// relist asks the organisation's host what is at the target's path now.
	relist struct{}
	// identify asks a URL's host for the id of the repository there.
	identify struct{ isAwaited bool }
	// listOrigin asks the origin of a clone in a folder, unless that is trusted or has none.
	listOrigin struct{}
	// proof asks whether a claim about the target is true.
	proof struct {
		claim claim
		// commit is what the claim is about, and ancestor an early one in its history, if any is known.
		commit, ancestor string
	}
)

type claim int

const (
	// holds says that the target has the commit.
	holds claim = iota
	// continues says that it has that or shares history with it, as after a force-push.
	continues
	// mayTake says that a push would take the server's repository from the source that it has.
	mayTake
	// isUnseen says that it isn't withheld, and that no private or deleted repository may be it.
	isUnseen
	// stillGives says that its path still has the default branch that was fetched from there. Asking sets facts.outrun.
	stillGives
	// wasCalled says that the admin has renamed the server's repository from one of the target's own names, or that its name leads to the target on the host.
	wasCalled
)

// Writes.
type (
	// change sets the repository's visibility and origin. why is for the log, if that makes it private or public.
	change struct {
		public bool
		origin api.Origin
		why    string
	}
	// trust sets Origin.Trusted. The step goes on if the cluster can't keep that yet.
	trust struct{}
	// rename gives it a name and an origin. The step goes on if the name is taken.
	rename struct {
		name   string
		origin api.Origin
	}
	// describe gives it the settings that its host decides.
	describe struct {
		stars          int
		fork, archived bool
		links          api.WebURL
	}
	// setTopics gives it its host's topics. The step goes on if the cluster can't keep those yet.
	setTopics struct{ topics forge.Topics }
	// push sends the fetched commit. public and notes count only if that creates the repository.
	push struct {
		public bool
		notes  api.Notes
		// storesID says that the id which the host has given goes with the commit.
		storesID bool
		// isProved says that the commit may reach readers. Otherwise the server refuses it if the repository has been shared meanwhile.
		isProved bool
	}
	// pushRefs brings the refs in step.
	pushRefs struct{ plan gitpush.RefPlan }
	// pushHistory brings the history in step.
	pushHistory struct{}
	// setReaders replaces its readers.
	setReaders struct{ readers []string }
	// empty removes its files, and keeps its settings.
	empty struct{}
	// remove deletes it. The server remembers that, so --public doesn't apply to its return.
	remove struct{}
)

// Ends.
type (
	// finish ends the step. Without an error, the repository is in step.
	finish struct{ err error }
	// discard removes the clone of a repository that is no longer mirrored.
	discard struct{}
	// forget deletes the repository and its record without a trace, so it is new if it returns.
	forget struct{}
)

// rule returns an action, or nil if it is satisfied. It may change known, but only in a way that it would leave as it is the next time.
type rule func(*facts) action

var (
	// mirroring brings a target in step.
	mirroring = []rule{
		rememberPush, followRename, followGates, storeCachedIdentity, readServersRefs, fetchSource, obeyDeletion, tryAsStranger, endOutage,
		requireFetch, confirmListing, awaitRemovals, requireOwnOrigin, askHost, noteOtherID, storeTrust, requireIdentity, askOrigin,
		confirmFetch, requireSameRepository, updateIdentity, requireCheck, pushCommit, copyListing, followRefs, followHistory, rememberInStep,
	}
	// renaming goes ahead of a pass's pushes, since it frees names. closing is what a webhook can't leave until after a fetch.
	renaming = []rule{followRename}
	closing  = []rule{followGates}

	// withdrawing is for a repository that has left its source.
	withdrawing = []rule{skipWithdrawn, hideUnlisted, withdraw}
	// holding is for one that seems to have left, together with too many others. watching is for one whose source can't be read, or that is excluded.
	holding  = []rule{skipWithdrawn, hideUnlisted, followGates, tryFormerURL}
	watching = []rule{skipWithdrawn, followGates, tryFormerURL}

	// revoking and granting are the two halves of a pass of permissions.
	revoking = []rule{dropReaders}
	granting = []rule{addReaders}
)

// decide returns the state to save, and then the action to perform.
func decide(f facts, rules []rule) (state, action) {
	for _, apply := range rules {
		if next := apply(&f); next != nil {
			return f.known, next
		}
	}
	return f.known, finish{cmp.Or(f.renameErr, f.trustErr)}
}

// prove returns whether a claim is true, or else the question that will tell.
func (f *facts) prove(p proof) (bool, action) {
	isTrue, isAnswered := f.proofs[p]
	if !isAnswered {
		return false, p
	}
	return isTrue, nil
}

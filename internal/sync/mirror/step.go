package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

const (
	// maxSteps allows for hooks that push the same repository. One that is still busy after them waits for the next pass.
	maxSteps = 8
	// maxActions is several times what any step needs. It ends one whose writes the server doesn't keep.
	maxActions = 64
)

var (
	errOvertaken = errors.New("webhooks keep changing what is known of it")
	// errRestInStep marks a failure that leaves nothing indexed which the source has withdrawn. It holds up no grant.
	errRestInStep = errors.New("the rest is in step")
	// errBehind says that a step has succeeded, and that the source has moved on since.
	errBehind = errors.New("its source has moved on")
	// errAhead is no failure: readers have all that they may, and their clone differs.
	errAhead = errors.New("it is stale")
	// errOutrun says that the source moved on before a step had done its work.
	errOutrun = errors.New("its source changes faster than it can be fetched")
)

// step performs what decide asks for one repository. It decides nothing itself.
type step struct {
	*Mirror
	facts
	id gitpush.Identity
	// sent is the result of the default branch's push.
	sent gitpush.Result
	// isBehind says that the source has moved on from the commit that was pushed.
	isBehind bool
	// usedHistory says that it has fetched into the clone of the whole history, or read it.
	usedHistory bool
	// inquiry is that of folder, which is the target. It is nil unless its origin has answered.
	inquiry *gitpush.Inquiry
	folder  *gitpush.Source
}

// follow takes steps until neither the server, the record nor the source has moved during one.
func (m *Mirror) follow(ctx context.Context, t target, rules []rule) (err error) {
	hasWaited := false
	for range maxSteps {
		err = gitpush.Patiently(ctx, func() error { return m.newStep(t).take(ctx, rules) })
		switch {
		case errors.Is(err, errBehind):
			err = nil
		case errors.Is(err, errOutrun), errors.Is(err, errOvertaken), errors.Is(err, gitpush.ErrMoved), api.HasCode(err, api.CodeChanged):
		case errors.Is(err, gitpush.ErrTurnedPrivate):
			m.config.Log.Warn("private, as its clone's origin now refuses strangers"+howToOpen, "path", t.path)
		case answerIn(err).Header.Get("Retry-After") != "" && !hasWaited:
			hasWaited = true // The next fetch begins by waiting.
		default:
			return err
		}
	}
	return err
}

func (m *Mirror) newStep(t target) *step {
	s := &step{Mirror: m, facts: m.factsOf(t)}
	s.id = t.identity(s.known)
	s.origin, s.takeOver = s.id.Origin, s.id.TakeOver
	return s
}

func (m *Mirror) factsOf(t target) facts {
	return facts{
		target: t, known: t.record.get(), repo: t.repo, public: m.config.Public, syncs: m.sourceIDs, history: m.config.History, selection: m.config.Refs, settings: m.settings,
		publicUnchecked: m.config.PublicUnchecked, trustSources: m.config.TrustSources, isNamed: t.takeOver && !m.config.IsService,
		copiesReaders: m.config.Permissions.Host != nil, share: m.config.Permissions.Share, access: map[string]verdict{}, proofs: map[proof]bool{},
	}
}

func (s *step) take(ctx context.Context, rules []rule) (err error) {
	if err := s.locate(ctx); err != nil {
		return err
	}
	defer func() { s.inquiry.Close() }()
	defer s.leaveHistory(ctx)
	defer func() { err = s.pushHistoryDespite(ctx, err) }()
	return s.review(ctx, s.obey(ctx, rules))
}

func (s *step) obey(ctx context.Context, rules []rule) error {
	for range maxActions {
		s.name, s.epoch, s.now = s.id.Name, s.clusterEpoch.Load(), time.Now().UnixMilli()
		s.surveyed = s.checks.surveyed()
		known, next := decide(s.facts, rules)
		if err := s.save(known); err != nil {
			return err
		}
		switch end := next.(type) {
		case finish:
			if end.err == nil && s.isBehind {
				return errBehind
			}
			if end.err == nil && s.sent.Stale != "" {
				return fmt.Errorf("%w, since %s", errAhead, s.sent.Stale)
			}
			return end.err
		case discard:
			return s.target.record.removeClones()
		case forget:
			if err := s.delete(ctx, s.config.Client.ForgetRepoAt); err != nil {
				return err
			}
			return s.records.forget(s.target.record)
		}
		if err := s.perform(ctx, next); err != nil {
			return err
		}
	}
	return errors.New("the server doesn't keep the settings that it is given")
}

func (s *step) save(known state) error {
	before := s.known
	s.known = known
	err := s.target.record.swap(before, known)
	// A repository gets its readers from the first survey after it has been fetched from its path.
	if known.Origin.HostID != "" && (known.Origin.HostID != before.Origin.HostID || known.Origin.Place != before.Origin.Place) {
		s.copier.askForCopy()
	}
	return err
}

// locate finds the repository's name, and reads it. The admin may have renamed or deleted it since the pass began.
func (s *step) locate(ctx context.Context) error {
	if s.target.hasLeft() && s.repo == nil {
		return nil // Whatever has its name is another's.
	}
	if len(s.id.Aliases) > 0 {
		found, err := s.id.Locate(ctx, s.config.Client)
		if err != nil {
			return err
		}
		if !found && s.target.clash != nil {
			return s.target.clash
		}
	}
	err := s.lookup(ctx)
	if err == nil && s.repo == nil && s.known.Name != "" {
		err = s.findUnderOtherName(ctx)
	}
	if err == nil && s.repo != nil && s.repo.Origin.Epoch != 0 && s.clusterEpoch.Load() == 0 {
		err = s.learnEpoch(ctx)
	}
	return err
}

func (s *step) lookup(ctx context.Context) (err error) {
	s.repo, err = gitpush.Lookup(ctx, s.config.Client, s.id.Name)
	return err
}

func (s *step) findUnderOtherName(ctx context.Context) error {
	var names []string
	for former, err := range s.config.Client.FormerNames(ctx, s.id.Name) {
		if err != nil {
			return err
		}
		if former.CurrentName != "" {
			names = append(names, former.CurrentName)
		}
	}
	// A folder's repository that is made again takes its path's name. A hook would find no trace of the admin's, and make a second one.
	if t := s.target; t.path != "" && !slices.Contains(gitpush.NamesOfPath(t.path), s.id.Name) {
		names = append(names, t.pathName)
	}
	for _, name := range names {
		repo, err := gitpush.Lookup(ctx, s.config.Client, name)
		if err != nil {
			return err
		}
		if repo == nil || repo.Origin.IsSame(s.origin) {
			known := s.known
			s.id.Name, known.Name, s.repo = name, name, repo
			return s.save(known)
		}
	}
	return nil
}

func (s *step) perform(ctx context.Context, next action) (err error) {
	switch a := next.(type) {
	case fetch:
		s.fetched = new(s.fetch(ctx))
		if s.noteLimit(s.fetched.err) {
			return s.fetched.err
		}
		return s.lookAgain(ctx)
	case listRefs:
		s.held = s.listRefs(ctx)
		return nil
	case tryAccess:
		s.access[a.url] = s.tryAccess(ctx, a.url)
		s.noteLimit(s.access[a.url].err)
		return s.lookAgain(ctx)
	case relist:
		listed := s.target.onHost()
		if s.repo == nil && s.target.batch.hold(listed.org, heldFetch{s.target.record, listed.Path, s.fetched}) {
			return errHeld
		}
		now, err := listed.org.Get(ctx, listed.Path)
		s.relisted = &now
		if err == nil {
			s.checks.noteRelisted(listed.id(), audienceOf(now.Path, now.Reach))
		}
		return errors.Join(err, s.lookAgain(ctx))
	case identify:
		s.identified = s.identify(ctx, a.isAwaited)
		return s.lookAgain(ctx)
	case listOrigin:
		return s.listOrigin(ctx)
	case proof:
		s.proofs[a], err = s.check(ctx, a)
		return err
	case change:
		return s.change(ctx, a)
	case trust:
		return s.trust(ctx)
	case rename:
		return s.rename(ctx, a)
	case describe:
		return s.patch(ctx, api.RepoPatch{Stars: &a.stars, Fork: &a.fork, Archived: &a.archived, WebURL: &a.links})
	case setTopics:
		return s.setTopics(ctx, a.topics.List())
	case setReaders:
		return s.patch(ctx, api.RepoPatch{Readers: &a.readers})
	case push:
		return s.push(ctx, a)
	case pushRefs:
		return s.pushRefs(ctx, a.plan)
	case pushHistory:
		return s.pushHistory(ctx)
	case empty:
		if err := gitpush.Empty(ctx, s.config.Client, s.repo, s.config.Wait); err != nil {
			return err
		}
		s.hasEmptied = true
		s.config.Log.Info("emptied; its settings stay until 'spur repo delete'", "repo", s.name)
		return s.lookup(ctx)
	case remove:
		return s.delete(ctx, s.config.Client.DeleteRepoAt)
	}
	return fmt.Errorf("unknown action %T", next)
}

// tryAccess finds out what a stranger is shown of what was fetched. A remote that hides its default branch is closed.
func (s *step) tryAccess(ctx context.Context, gitURL string) verdict {
	access, err := forge.TryAccess(ctx, gitURL)
	if access != forge.Anyone {
		return verdict{access: access, err: err}
	}
	if s.fetched == nil || s.fetched.head == "" {
		_, access, err = forge.OpenRefs(ctx, gitURL, "HEAD", nil)
		return verdict{access: access, err: err}
	}
	head := refToFetch(s.fetched.branch)
	shown, _, err := forge.OpenRefs(ctx, gitURL, head, s.selection.Prefixes())
	if err != nil {
		return verdict{err: err}
	}
	if shown[head] == "" {
		return verdict{access: forge.Login}
	}
	err = s.checkSameCommits(ctx, shown)
	switch {
	case errors.Is(err, errOtherCommit) && s.repo == nil:
		return verdict{access: forge.Login}
	case err != nil:
		return verdict{err: err} // A cache for strangers may only be behind, so a public repository just waits.
	}
	hidden := map[string]bool{}
	for _, ref := range s.fetched.refs {
		if shown[ref.Name] == "" {
			hidden[ref.Name] = true
		}
	}
	return verdict{access: forge.Anyone, hidden: hidden}
}

var errOtherCommit = errors.New("its host shows that commit only after a login")

// checkSameCommits fails if a stranger is shown a ref at another commit than the login is. They also differ if
// the ref has moved since the fetch, but then a second listing with the login shows that too.
func (s *step) checkSameCommits(ctx context.Context, shown map[string]string) error {
	differing := s.fetched.tips()
	maps.DeleteFunc(differing, func(name, commit string) bool { return shown[name] == "" || shown[name] == commit })
	if len(differing) == 0 {
		return nil
	}
	again := s.target.list(ctx, s.selection)
	for name, commit := range again.tips() {
		if commit != "" && differing[name] == commit {
			return fmt.Errorf("%s: %w", name, errOtherCommit)
		}
	}
	return again.err
}

// lookAgain follows a wait for the host. The step replaces no commit but the one from before its fetch, since another may be newer than its own.
func (s *step) lookAgain(ctx context.Context) error {
	base := gitpush.CommitOf(s.repo)
	err := s.lookup(ctx)
	if err == nil && gitpush.CommitOf(s.repo) != base {
		return gitpush.ErrMoved
	}
	return err
}

func (s *step) fetch(ctx context.Context) fetched {
	if s.target.path == "" {
		return s.fetchRemote(ctx)
	}
	found := s.target.list(ctx, s.selection)
	if found.err == nil && found.refsErr == nil {
		found = s.withFoldersRefs(ctx, found)
	}
	return found
}

func (s *step) fetchRemote(ctx context.Context) fetched {
	t := s.target
	if err := s.limits.Await(ctx, t.remote.address()); err != nil {
		return fetched{err: err}
	}
	remote, err := t.cloneWithLogin(ctx)
	if err != nil {
		return fetched{err: err}
	}
	found := remote.update(ctx, s.selection)
	if found.err != nil && t.listed != nil {
		found.err = t.listed.org.Advise(found.err, answerIn(found.err).Status)
	}
	return found
}

// answerIn returns what an HTTP host said, if that is the cause of an error.
func answerIn(err error) git.Answer {
	if failure, isGits := errors.AsType[*git.Error](err); isGits {
		return failure.Answer
	}
	if refusal, isRefusal := errors.AsType[*forge.Refusal](err); isRefusal {
		return git.Answer{Status: refusal.Status, Header: refusal.Header}
	}
	return git.Answer{}
}

// noteLimit reports whether an error is a host's request for a pause, and remembers that for all of its repositories.
func (s *step) noteLimit(err error) bool {
	answer, host := answerIn(err), s.target.remote.address()
	return errors.Is(err, forge.ErrLimited) || (host != "" && s.limits.Note(host, answer.Status, answer.Header, nil))
}

// patch changes the settings, unless they have changed since they were read.
func (s *step) patch(ctx context.Context, patch api.RepoPatch) error {
	done, err := s.config.Client.PatchRepoAt(ctx, s.repo.Name, s.repo.Version, patch)
	if err != nil {
		return err
	}
	s.changedFrom, s.changedTo = s.repo, done.Version
	if patch.Origin != nil && s.sent.Origin == s.repo.Origin {
		s.sent.Origin = *patch.Origin // The refs land only under the origin that this step has left.
	}
	if patch.Name != nil {
		s.id.Name = *patch.Name
	}
	return s.lookAgain(ctx)
}

func (s *step) change(ctx context.Context, a change) error {
	wasPublic := s.repo.Public
	err := s.patch(ctx, api.RepoPatch{Public: &a.public, Origin: &a.origin})
	if err == nil && a.public != wasPublic && a.why != "" {
		s.config.Log.Warn(a.why, "repo", s.name)
	}
	return err
}

func (s *step) trust(ctx context.Context) error {
	origin := s.repo.Origin
	origin.Trusted = true
	err := s.patch(ctx, api.RepoPatch{Origin: &origin})
	if api.HasCode(err, api.CodeInvalidRequest) {
		s.trustErr = fmt.Errorf("its trust holds only for this run, until 'spur upgrade finish': %w; %w", err, errRestInStep)
		return nil
	}
	return err
}

func (s *step) setTopics(ctx context.Context, topics []string) error {
	s.hasSentTopics = true
	err := s.patch(ctx, api.RepoPatch{Topics: &topics})
	if api.HasCode(err, api.CodeInvalidRequest) {
		s.config.Log.Debug("its topics wait for 'spur upgrade finish'", "repo", s.name, "error", err)
		return nil
	}
	return err
}

func (s *step) rename(ctx context.Context, a rename) error {
	err := s.patch(ctx, api.RepoPatch{Name: &a.name, Origin: &a.origin})
	if api.HasCode(err, api.CodeInvalidRequest) {
		s.renameErr = fmt.Errorf("%s keeps its name, and can't be renamed to %s: %w; %w", s.name, a.name, err, errRestInStep)
		return nil
	}
	if err != nil {
		return err
	}
	s.config.Log.Info("renamed", "repo", a.name, "was", s.name)
	known := s.known
	known.Name, known.ListedAs = a.name, a.name
	return s.save(known)
}

func (s *step) delete(ctx context.Context, deleteAt func(ctx context.Context, name, version string) error) error {
	if s.repo == nil {
		return nil
	}
	if err := deleteAt(ctx, s.repo.Name, s.repo.Version); err != nil && !api.HasCode(err, api.CodeNotFound) {
		return err
	}
	s.config.Log.Info("deleted", "repo", s.name)
	s.repo, s.held = nil, &heldRefs{}
	return nil
}

func (s *step) push(ctx context.Context, a push) error {
	t := s.target
	if s.isNewUnderPublic() && !s.isOpenToAll() {
		s.config.Log.Warn("--public doesn't apply, since it can't be fetched without a login"+howToOpen, "repo", s.name)
	}
	result, err := s.send(ctx, a)
	if gitpush.IsUnreadable(err) && ctx.Err() == nil {
		return errors.Join(err, os.RemoveAll(t.record.cloneDir()))
	}
	if refusal, isRefusal := errors.AsType[*api.Error](err); isRefusal && strings.Contains(refusal.Hint, "--repo") && !strings.Contains(refusal.Hint, "--once") {
		refusal.Hint += " A sync takes a repository over only with --once --repo."
	}
	if err != nil {
		return err
	}
	if s.repo == nil && s.known.Origin.HostID != "" {
		s.copier.askForCopy() // It has been deleted, and is back with no readers.
	}
	if t.takeOver {
		t.from.mayTakeOver.Store(false)
	}
	s.sent = result
	s.pushed = &pushed{origin: result.Origin, commit: result.Commit, ancestor: s.ancestorAfter(ctx, result), isProved: a.isProved, evidence: s.evidence(), history: s.config.History}
	s.pushed.outdatesRefs = s.takeOver || len(result.DeletedRefs) > 0
	if result.KeptHistory != "" {
		s.config.Log.Warn(result.KeptHistory)
	}
	if result.DatesErr != nil {
		s.pauseHistory(result.DatesErr)
	}
	if result.Changed {
		s.config.Log.Info("pushed", "repo", result.Repo, "commit", result.Commit, "files", result.Files, "bytes", result.Bytes)
		now := t.list(ctx, gitpush.Selection{})
		s.isBehind = now.err == nil && s.inquiry == nil && !result.IsOf(now.head) // A remote that has just gone down is the next pass's business.
		if t.path == "" {
			t.clone(ctx).tidy(ctx)
		}
	}
	return s.lookup(ctx)
}

// openLatest returns the target's folder or clone, as a source to push.
func (s *step) openLatest() (*gitpush.Source, error) {
	if s.inquiry != nil {
		return s.folder, nil
	}
	local, err := gitpush.Open(s.target.latest())
	if err != nil {
		return nil, err
	}
	if !local.IsGit() {
		return nil, gitpush.ErrMoved // The next step's fetch says what has happened.
	}
	local.Identity, local.WebURL = s.id, s.target.webURL()
	if s.target.path == "" {
		local.Branch, local.Evidence = &s.fetched.branch, s.evidence()
	}
	return local, nil
}

func (s *step) send(ctx context.Context, a push) (gitpush.Result, error) {
	local, err := s.openLatest()
	if err != nil {
		return gitpush.Result{}, err
	}
	switch {
	case a.storesID:
		local.Origin = s.originNow()
	case s.target.listed == nil && s.hasOwnRepo() && s.repo.Origin.HasOtherID(s.origin):
		local.Origin.HostID, local.Origin.Created = "", 0 // It is private, and keeps the id that it has.
	}
	local.Origin.Notes = a.notes
	if a.public {
		a.public = s.target.record.beginPublishing(local.Name)
		defer s.target.record.endPublishing()
	}
	return gitpush.Push(ctx, s.config.Client, local, gitpush.Options{
		Base: new(gitpush.CommitOf(s.repo)), CreatePublic: a.public, Wait: s.config.Wait, Refs: s.selection, WholeHistory: s.wholeHistory,
		History: s.config.History, IsStanding: true, WasHistoryApplied: s.historyFlag().WasApplied,
		ContinuesAny: func(commits []string) (bool, error) { return s.continuesAny(ctx, commits) },
		Vouches: func(commit string) bool {
			if s.target.path == "" {
				return a.isProved
			}
			// A folder's history has been checked only if the repository was shared just now, and its HEAD may have moved since.
			isChecked := gitpush.IsShared(s.repo) && commit == s.fetched.head && !local.NeedsOrigin(ctx, s.repo)
			return isChecked && (s.proofs[proof{claim: isUnseen}] || local.WhyOtherClone(ctx, s.repo) == "")
		},
	})
}

package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// maxSteps allows for hooks that push the same repository. One that is still busy after them waits for the next pass.
const maxSteps = 8

// step brings one repository in step, once.
type step struct {
	*Mirror
	target
	id gitpush.Identity
	// heard is the record's count of news from before the repository was read.
	heard int
	// base is the server's commit from before the fetch. The step replaces no other, which might be newer than its own.
	base string
	// branch is the one that was fetched, if the target is a remote.
	branch *git.Branch
	// undecided is why the remote's access isn't known, if it was tried and isn't.
	undecided error
	// continuesRecord says that the source has proved to be the repository of the record's commit.
	continuesRecord bool
}

func (m *Mirror) sync(ctx context.Context, t target) error {
	// A repository that can't have its new name goes on under the old one.
	mayPush, renameErr := m.rename(ctx, t)
	if !mayPush {
		return renameErr
	}
	err := m.syncContent(ctx, t)
	if answerIn(err).Header.Get("Retry-After") != "" {
		err = m.syncContent(ctx, t) // It begins by waiting.
	}
	return errors.Join(renameErr, err)
}

// syncContent takes steps until neither the server nor the source has moved during one.
func (m *Mirror) syncContent(ctx context.Context, t target) (err error) {
	for range maxSteps {
		var behind bool
		err = gitpush.Patiently(ctx, func() (err error) {
			s := step{Mirror: m, target: t, id: t.identity(), heard: t.record.newsHeard()}
			behind, err = s.take(ctx)
			return err
		})
		if !behind && !errors.Is(err, gitpush.ErrMoved) {
			break
		}
	}
	return err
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
func (m *Mirror) noteLimit(t target, err error) bool {
	answer := answerIn(err)
	return m.limits.Note(t.remote.address(), answer.Status, answer.Header, nil)
}

// take reports whether the source has moved on from the commit that it pushed.
func (s *step) take(ctx context.Context) (behind bool, err error) {
	if len(s.id.Aliases) > 0 {
		found, err := s.id.Locate(ctx, s.config.Client)
		if err != nil {
			return false, err
		}
		if !found && s.clash != nil {
			return false, s.clash
		}
	}
	// This can't wait for the fetch, which may fail now that the repository is private.
	repo, err := s.followVisibility(ctx, s.record, s.id)
	if repo == nil && err == nil {
		repo, err = s.followRename(ctx)
	}
	if repo == nil && err == nil {
		repo, err = s.returnToPathName(ctx)
	}
	if err != nil {
		return false, err
	}
	s.base = gitpush.CommitOf(repo)
	if s.path == "" {
		return s.syncRemote(ctx)
	}
	result, err := s.push(ctx, s.path)
	if err != nil || !result.Changed {
		return false, err
	}
	local, _ := git.Find(s.path)
	head, err := local.Head(ctx)
	return err == nil && !result.IsOf(head), err
}

// returnToPathName is for a folder's repository that the server no longer has under the name that the admin gave it, as after
// a deletion or a restore. A hook would find no trace of that name, and make a second one. It returns the hook's, if there is one.
func (s *step) returnToPathName(ctx context.Context) (*api.Repo, error) {
	if s.path == "" || s.record.get().Name == "" || slices.Contains(gitpush.NamesOfPath(s.path), s.id.Name) {
		return nil, nil
	}
	repo, err := gitpush.Lookup(ctx, s.config.Client, s.pathName)
	if err != nil || (repo != nil && repo.Origin.Place != s.id.Origin.Place) {
		return nil, err
	}
	s.id.Name = s.pathName
	return repo, s.record.update(func(state *state) { state.Name = s.pathName })
}

func (s *step) syncRemote(ctx context.Context) (behind bool, err error) {
	if err := s.limits.Await(ctx, s.remote.address()); err != nil {
		return false, err
	}
	clone := s.clone()
	theirs, fetchErr := clone.update(ctx)
	s.branch = &theirs
	if ctx.Err() != nil {
		return false, ctx.Err()
	}
	if s.noteLimit(s.target, fetchErr) {
		return false, fetchErr
	}
	if fetchErr != nil && s.listed != nil {
		fetchErr = s.listed.org.Advise(fetchErr, answerIn(fetchErr).Status)
	}
	if withdrawn, err := s.obeyDeletion(ctx, fetchErr == nil); withdrawn || err != nil {
		return false, err
	}
	// A fetch with no login fails once the remote has turned private, so this goes on after a failure.
	fetched := ""
	if fetchErr == nil {
		fetched, _ = clone.Head(ctx) // If the clone can't be read, the push says so.
	}
	var accessErr error
	switch {
	case s.remote.isSSH():
		s.undecided, accessErr = s.followSSHAccess(ctx, fetched)
	case s.remote.host != "":
		s.undecided, accessErr = s.followAccess(ctx, s.record, s.id, s.remote.url, fetched)
	}
	s.noteLimit(s.target, s.undecided)
	if err := cmp.Or(fetchErr, accessErr); err != nil {
		return false, err
	}
	if s.onHost() != nil {
		if err := s.confirmListing(ctx); err != nil {
			return false, err
		}
	}
	result, err := s.push(ctx, clone.Dir)
	if _, damaged := errors.AsType[*git.Error](err); (damaged || errors.Is(err, gitpush.ErrNoContent)) && ctx.Err() == nil {
		return false, errors.Join(err, os.RemoveAll(clone.Dir))
	}
	if err == nil && s.listed != nil {
		err = s.copyListing(ctx)
	}
	if err != nil || !result.Changed {
		return false, err
	}
	_, head, err := clone.remoteHead(ctx)
	behind = err == nil && !result.IsOf(head) // A remote that has just gone down is the next pass's business.
	return behind, clone.tidy(ctx)
}

func (s *step) push(ctx context.Context, path string) (result gitpush.Result, err error) {
	local, err := gitpush.Open(path)
	if err != nil {
		return result, err
	}
	if !local.IsGit() {
		return result, fmt.Errorf("%s is no longer a git repository", path)
	}
	// A webhook may have come during the fetch.
	repo, err := s.followVisibility(ctx, s.record, s.id)
	if err != nil {
		return result, err
	}
	if gitpush.CommitOf(repo) != s.base {
		return result, gitpush.ErrMoved
	}
	if repo != nil && repo.Public && repo.Origin.Closed == 0 && s.undecided != nil {
		return result, s.undecided
	}
	if err := s.obeyReplacement(ctx, path, repo); err != nil {
		return result, err
	}
	public, err := s.startsPublic(ctx, path, repo)
	if err != nil {
		return result, err
	}
	local.Identity, local.WebURL, local.Branch = s.id, s.webURL(), s.branch
	if !public {
		local.Origin.Notes, _ = s.record.get().notes(api.Notes{}, s.epoch.Load()) // They count only if the push creates it.
	}
	// A URL names its repository. A folder has been asked for proof only if the repository was shared just now.
	vouched := s.path == "" || gitpush.IsShared(repo)
	result, err = gitpush.Push(ctx, s.config.Client, local, gitpush.Options{Base: &s.base, Vouched: vouched, Wait: s.config.Wait, CreatePublic: public})
	if err != nil {
		return result, err
	}
	if result.Changed {
		s.config.Log.Info("pushed", "repo", result.Repo, "commit", result.Commit, "files", result.Files, "bytes", result.Bytes)
	}
	if s.takeOver {
		s.from.mayTakeOver.Store(false)
	}
	err = s.remember(ctx, path, result)
	if err == nil && (repo == nil || repo.Origin != result.Origin) {
		// Only now can it take notes.
		_, err = s.followVisibility(ctx, s.record, s.identity())
	}
	return result, err
}

// remember saves what the server has after a push from path.
func (s *step) remember(ctx context.Context, path string, result gitpush.Result) error {
	ancestor := s.ancestorAfter(ctx, path, result)
	s.record.absent.Store(false)
	return s.record.update(func(state *state) {
		state.Key, state.Name, state.Place = s.key(), result.Repo, result.Origin.Place
		state.Commit, state.Ancestor = result.Commit, ancestor
		state.Pushed, state.HostCreated = s.isOwn(result.Origin), result.Origin.Created
		state.Replaced = cmp.Or(state.Replaces, state.Replaced)
		state.Adopt, state.Replaces, state.Left = false, "", false
	})
}

// lookup returns the step's repository, or nil.
func (s *step) lookup(ctx context.Context) (*api.Repo, error) {
	return gitpush.Lookup(ctx, s.config.Client, s.id.Name)
}

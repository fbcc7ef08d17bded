package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// step brings one repository in step, once.
type step struct {
	*Mirror
	target
	id gitpush.Identity
	// heard is the record's count of news from before the repository was read.
	heard int
}

func (m *Mirror) sync(ctx context.Context, t target) error {
	// A repository that can't have its new name goes on under the old one.
	mayPush, renameErr := m.rename(ctx, t)
	if !mayPush {
		return renameErr
	}
	return errors.Join(renameErr, m.syncContent(ctx, t))
}

func (m *Mirror) syncContent(ctx context.Context, t target) error {
	s := step{Mirror: m, target: t, id: t.identity(), heard: t.record.newsHeard()}
	if len(s.id.Aliases) > 0 {
		found, err := s.id.Locate(ctx, m.config.Client)
		if err != nil {
			return err
		}
		if !found && t.clash != nil {
			return t.clash
		}
	}
	// This can't wait for the fetch, which may fail now that the repository is private.
	if err := m.makePrivate(ctx, t.record, s.id); err != nil {
		return err
	}
	if t.path == "" {
		return s.syncRemote(ctx)
	}
	_, err := s.push(ctx, t.path)
	return err
}

func (s *step) syncRemote(ctx context.Context) error {
	clone := s.clone()
	fetchErr := clone.update(ctx)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if withdrawn, err := s.obeyDeletion(ctx, fetchErr == nil); withdrawn || err != nil {
		return err
	}
	var accessErr error
	if s.remote.isHTTP() {
		// A fetch with no login fails once the remote has turned private, so this goes on after a failure.
		fetched := ""
		if fetchErr == nil {
			fetched, _ = clone.Head(ctx) // If the clone can't be read, the push says so.
		}
		accessErr = s.followAccess(ctx, s.record, s.id, s.remote.url, fetched)
	}
	if err := cmp.Or(fetchErr, accessErr); err != nil {
		return err
	}
	if s.listed != nil {
		if err := s.confirmListing(ctx); err != nil {
			return err
		}
	}
	changed, err := s.push(ctx, clone.Dir)
	if _, damaged := errors.AsType[*git.Error](err); (damaged || errors.Is(err, gitpush.ErrNoContent)) && ctx.Err() == nil {
		return errors.Join(err, os.RemoveAll(clone.Dir))
	}
	if err == nil && s.listed != nil {
		err = s.copyListing(ctx)
	}
	if err != nil || !changed {
		return err
	}
	return clone.tidy(ctx)
}

func (s *step) push(ctx context.Context, path string) (changed bool, err error) {
	local, err := gitpush.Open(path)
	if err != nil {
		return false, err
	}
	if !local.IsGit() {
		return false, fmt.Errorf("%s is no longer a git repository", path)
	}
	local.Identity, local.WebURL = s.id, s.webURL()
	if err := s.obeyReplacement(ctx, path); err != nil {
		return false, err
	}
	// A webhook may have come during the fetch.
	if err := s.makePrivate(ctx, s.record, s.id); err != nil {
		return false, err
	}
	public, err := s.startsPublic(ctx, path)
	if err != nil {
		return false, err
	}
	result, err := gitpush.Push(ctx, s.config.Client, local, gitpush.Options{Wait: s.config.Wait, CreatePublic: public})
	if err != nil {
		return false, err
	}
	if result.Changed {
		s.config.Log.Info("pushed", "repo", result.Repo, "commit", result.Commit, "files", result.Files, "bytes", result.Bytes)
	}
	if s.takeOver {
		s.from.mayTakeOver.Store(false)
	}
	return result.Changed, s.record.update(func(state *state) {
		state.Name, state.Place, state.Commit = result.Repo, result.Origin.Place, result.Commit
		state.Pushed, state.HostCreated = s.isOwn(result.Origin), result.Origin.Created
		state.Adopt, state.Replaces, state.Left = false, "", false
	})
}

// obeyDeletion acts on the host's word that the repository is deleted, and reports whether there is nothing to push.
func (s *step) obeyDeletion(ctx context.Context, answers bool) (withdrawn bool, err error) {
	known := s.record.get()
	if !known.Host.Deleted && !known.Host.Retired {
		return false, nil
	}
	if s.isOutdated() {
		return true, nil
	}
	head, _ := s.clone().Head(ctx) // A clone that was never fetched has none.
	if !known.Host.Deleted {
		// A retired repository stays out of the index until it is restored, or changes.
		if !answers || head == known.Commit {
			return true, nil
		}
		return false, s.record.settle(s.heard, func(news *hostNews) { news.Retired = false })
	}
	if answers && !known.Host.Retired {
		// An old event can be delivered again. Or another repository has the path by now.
		alive, err := s.stillHas(ctx, s.clone().Dir, known.Commit)
		if err != nil {
			return false, err
		}
		if alive {
			return false, s.record.settle(s.heard, func(news *hostNews) { news.Deleted = false })
		}
	}
	if err := s.deleteWithdrawn(ctx); err != nil {
		return false, err
	}
	err = errors.Join(
		s.record.update(func(state *state) { state.Name, state.Commit, state.Pushed = s.id.Name, head, false }),
		s.record.settle(s.heard, func(news *hostNews) { *news = hostNews{Private: news.Private, Retired: news.Retired} }),
	)
	if !answers {
		err = errors.Join(err, os.RemoveAll(s.clone().Dir))
	}
	return known.Host.Retired || !answers || s.isOutdated(), err
}

// isOutdated reports that a webhook has brought news since the step began. That webhook's job follows, and fetches again.
func (s *step) isOutdated() bool { return s.record.newsHeard() != s.heard }

func (s *step) deleteWithdrawn(ctx context.Context) error {
	repo, err := gitpush.Lookup(ctx, s.config.Client, s.id.Name)
	if err != nil || repo == nil {
		return err
	}
	origin := gitpush.ParseOrigin(repo.Source)
	if origin.HasOtherID(s.id.Origin) || (origin.Place != s.id.Origin.Place && (repo.Source != "" || !s.id.Adopt)) {
		return nil
	}
	return s.delete(ctx, repo)
}

// obeyReplacement checks whether the repository at path is still the one that was pushed, if a webhook or its
// absence gave cause for doubt. If it isn't, the server is told so, and refuses it until the user has decided.
func (s *step) obeyReplacement(ctx context.Context, path string) error {
	if s.listed != nil {
		return nil // Its id tells.
	}
	known := s.record.get()
	news := known.Host
	if !known.Left && !news.Replaced && !news.Created && news.MovedTo == "" {
		return nil
	}
	repo, err := gitpush.Lookup(ctx, s.config.Client, s.id.Name)
	if err != nil {
		return err
	}
	if repo != nil && gitpush.ParseOrigin(repo.Source).Place == s.id.Origin.Place && !s.id.TakeOver {
		last := repo.AcknowledgedCommit
		if known.Left && gitpush.IsBlank(repo) {
			last = known.Commit // It was emptied when it left.
		}
		same, err := s.stillHas(ctx, path, last)
		if err != nil {
			return err
		}
		if same && !news.Replaced {
			return s.record.settle(s.heard, func(news *hostNews) { news.Created = false })
		}
		// It turns private, since the host's word on it is no longer followed, and a poll may have come before the webhook.
		origin := gitpush.ParseOrigin(repo.Source)
		origin.Former, origin.HostID = true, ""
		patch := api.RepoPatch{Public: new(false), Source: new(origin.String())}
		if _, err := s.config.Client.PatchRepoAt(ctx, repo.Name, repo.Version, patch); err != nil {
			return err
		}
	}
	return s.record.settle(s.heard, func(news *hostNews) { news.Replaced, news.Created, news.MovedTo = false, false, "" })
}

// stillHas reports whether a commit is in the history of the target, whose latest is at path.
func (s *step) stillHas(ctx context.Context, path, commit string) (bool, error) {
	local, _ := git.Find(path)
	head, err := local.Head(ctx)
	switch {
	case err != nil:
		return false, err
	case head == commit || strings.Trim(commit, "0") == "":
		return true, nil
	case s.path != "":
		return local.HasCommit(ctx, commit), nil
	}
	return s.clone().remoteHas(ctx, commit)
}

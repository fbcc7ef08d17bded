package mirror

import (
	"cmp"
	"context"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// obeyReplacement checks whether the repository at path is still the one that was pushed as repo, which
// may be nil. If it isn't, the server is told so, and refuses it until the user has decided.
func (s *step) obeyReplacement(ctx context.Context, path string, repo *api.Repo) error {
	if origin, inDoubt := s.doubts(repo); inDoubt {
		if !origin.HasOtherID(s.id.Origin) {
			same, err := s.isSame(ctx, path, repo)
			if err != nil {
				return err
			}
			if same {
				return s.record.settle(s.heard, func(news *hostNews) { news.Created = false })
			}
			origin.HostID = ""
		}
		// It turns private, since the host's word on it is no longer followed, and a poll may have come before the webhook.
		origin.Former = true
		patch := api.RepoPatch{Public: new(false), Origin: &origin}
		if _, err := s.config.Client.PatchRepoAt(ctx, repo.Name, repo.Version, patch); err != nil {
			return err
		}
	}
	if s.listed != nil {
		return nil // Its id tells.
	}
	return s.record.settle(s.heard, func(news *hostNews) { news.Replaced, news.Created, news.MovedTo = false, false, "" })
}

// doubts returns the origin of a repository that came from the target's place, and whether another may have taken that since.
func (s *step) doubts(repo *api.Repo) (origin api.Origin, inDoubt bool) {
	if repo == nil || s.id.TakeOver {
		return origin, false
	}
	origin = repo.Origin
	if repo.Source == "" && s.id.Adopt {
		origin.Place = s.id.Origin.Place
	}
	// An organisation's own targets always have an id. A URL has one only while it is listed, so the server must remember a refusal.
	idTells := origin.HasSameID(s.id.Origin) || (origin.HostID != "" && s.listed != nil)
	return origin, origin.Place == s.id.Origin.Place && !origin.Former && !idTells
}

// isSame asks for the indexed commit itself where a webhook or an absence gave cause for doubt, since a
// fork may have taken the path. Otherwise any shared history will do, and none is needed if no one would gain.
func (s *step) isSame(ctx context.Context, path string, repo *api.Repo) (bool, error) {
	known := s.record.get()
	news := known.Host
	last := gitpush.LastCommit(repo)
	switch {
	case s.listed != nil:
	case news.Replaced:
		return false, nil
	case known.Left:
		return s.stillHas(ctx, path, cmp.Or(last, known.Commit)) // Earlier releases emptied it with no note.
	case news.Created || news.MovedTo != "":
		return s.stillHas(ctx, path, cmp.Or(last, repo.AcknowledgedCommit))
	}
	if len(repo.Readers) == 0 && (!repo.Public || s.isOpenToAll()) {
		return true, nil
	}
	if last == "" {
		return known.Name != "" || !gitpush.HasLostItsCommit(repo), nil
	}
	same, err := s.continues(ctx, path, last)
	s.continuesRecord = same && last == known.Commit
	return same, err
}

// isOpenToAll reports a target whose code anyone may see, whichever repository it is.
func (s *step) isOpenToAll() bool {
	known := s.record.get()
	switch {
	case known.Host.Private, s.remote.isSSH():
		return false
	case s.remote.host != "":
		return known.Access == forge.Anyone
	}
	return s.config.Public
}

// continues tells a push or a force-push from another repository, which has neither the last commit nor any before it.
func (s *step) continues(ctx context.Context, path, last string) (bool, error) {
	local, _ := git.Find(path)
	head, err := local.Head(ctx)
	if err != nil || head == "" || head == last || local.SharesHistory(ctx, head, last) {
		return err == nil, err
	}
	if has, err := s.stillHas(ctx, path, last); has || err != nil {
		return has, err
	}
	known := s.record.get()
	if known.Commit != last || known.Ancestor == "" {
		return false, nil
	}
	found, err := s.ancestors(ctx, path, []string{known.Ancestor})
	return len(found) > 0, err
}

// stillHas reports whether the target, whose latest is at path, holds a commit.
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

// ancestors returns those of the commits that are in the whole history of the target, whose latest is at path.
func (s *step) ancestors(ctx context.Context, path string, commits []string) ([]string, error) {
	local, _ := git.Find(path)
	head, err := local.Head(ctx)
	if head == "" || err != nil {
		return nil, err
	}
	found, err := local.Ancestors(ctx, head, commits)
	if err != nil || len(found) == len(commits) || s.path != "" || !local.IsShallow(ctx) {
		return found, err
	}
	return s.clone().remoteAncestors(ctx, commits)
}

// ancestorAfter returns the record's Ancestor after a push from path. It stays for as long as it can, and so grows older.
func (s *step) ancestorAfter(ctx context.Context, path string, result gitpush.Result) string {
	local, _ := git.Find(path)
	known := s.record.get()
	if result.IsOf("") {
		return ""
	}
	if known.Ancestor != "" && (s.continuesRecord || known.Commit == result.Commit || local.SharesHistory(ctx, known.Commit, result.Commit)) {
		return known.Ancestor
	}
	oldest, _ := local.Oldest(ctx, result.Commit) // Without one, a force-push has one proof less.
	return oldest
}

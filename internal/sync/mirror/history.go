package mirror

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/spur-search/spur/internal/sync/git"
)

const (
	// noBlobs asks for commits and trees, which is all that dates need. A host that can't do that sends their files too.
	noBlobs = "--filter=blob:none"
	// historyPause follows a failure to fetch a history, which may have taken as long as fetchTimeout, or to push its dates.
	historyPause = time.Hour
)

func (t target) historyClone(ctx context.Context) clone {
	c := t.clone(ctx)
	c.Dir = t.record.historyDir()
	return c
}

// wholeHistory returns a repository with all of a ref's commits and trees, where the clone is too shallow to date its files.
// That is so for a first push, a force-push, and after more new commits than the clone keeps.
func (s *step) wholeHistory(ctx context.Context, ref git.Ref) (_ git.Repo, ok bool) {
	if s.target.path != "" || time.Now().Before(s.target.record.historyPausedUntil) {
		return git.Repo{}, false
	}
	c := s.target.historyClone(ctx)
	if local, ok := c.onThisMachine(); ok {
		return local, true
	}
	s.usedHistory = true
	if err := c.fetchHistory(ctx, ref, s.fetched.branch); err != nil && ctx.Err() == nil {
		s.pauseHistory(err)
		_ = os.RemoveAll(c.Dir) // Starting afresh mends one that is damaged.
		return git.Repo{}, false
	}
	local := git.Repo{Dir: c.Dir}
	if local.IsShallow(ctx) {
		s.pauseHistory(errors.New("the remote is a shallow clone"))
	}
	return local, true
}

func (s *step) pauseHistory(why error) {
	s.config.Log.Warn("some of its files lack their dates for now", "repo", s.name, "error", why)
	s.target.record.historyPausedUntil = time.Now().Add(historyPause)
}

// fetchHistory takes a ref with no name for the default branch.
func (c clone) fetchHistory(ctx context.Context, ref git.Ref, theirs git.Branch) error {
	if _, exists := git.Find(c.Dir); !exists {
		if err := c.create(ctx, ref.Commit); err != nil {
			return err
		}
	}
	// With no protocol, git can't ask the remote for the commit.
	if local := (git.Repo{Dir: c.Dir}); local.Holds(ctx, ref.Commit) && !local.IsShallow(ctx) {
		return nil
	}
	if ref.Name == "" {
		return c.fetch(ctx, refToFetch(theirs), allCommits, noBlobs)
	}
	return c.fetchAll(ctx, []string{"+" + ref.Name + ":" + keptName(ref.Name)}, allCommits, noBlobs)
}

// leaveHistory ends a step. The history is kept only for branches and tags, whose clone has one commit of each, and so needs it for every push.
func (s *step) leaveHistory(ctx context.Context) {
	switch {
	case !s.usedHistory:
	case s.selection.IsEmpty():
		_ = os.RemoveAll(s.target.record.historyDir()) // One that stays is used again.
	default:
		s.target.historyClone(ctx).tidy(ctx)
	}
}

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

// historyClone has the old files too, if the repository's history is on.
func (s *step) historyClone(ctx context.Context) (_ clone, options []string) {
	c := s.target.clone(ctx)
	if s.hasHistory() {
		c.Dir = s.target.record.patchesDir()
		return c, []string{allCommits}
	}
	c.Dir = s.target.record.historyDir()
	return c, []string{allCommits, noBlobs}
}

// wholeHistory returns a repository with all of a ref's commits and trees, where the clone is too shallow to date its files.
// That is so for a first push, a force-push, and after more new commits than the clone keeps.
func (s *step) wholeHistory(ctx context.Context, ref git.Ref) (_ git.Repo, ok bool) {
	if s.target.path != "" || time.Now().Before(s.target.record.historyPausedUntil) {
		return git.Repo{}, false
	}
	local, err := s.fetchWhole(ctx, ref)
	switch {
	case err != nil && ctx.Err() == nil:
		s.pauseHistory(err)
	case err == nil && s.usedHistory && local.IsShallow(ctx):
		s.pauseHistory(errors.New("the remote is a shallow clone"))
	}
	return local, err == nil
}

// fetchWhole returns the remote itself, if that is on this machine.
func (s *step) fetchWhole(ctx context.Context, ref git.Ref) (git.Repo, error) {
	c, options := s.historyClone(ctx)
	if local, ok := c.onThisMachine(); ok {
		return local, nil
	}
	s.usedHistory = true
	err := c.fetchHistory(ctx, ref, s.fetched.branch, options)
	if err != nil && ctx.Err() == nil {
		_ = os.RemoveAll(c.Dir) // Starting afresh mends one that is damaged.
	}
	return git.Repo{Dir: c.Dir}, err
}

func (s *step) pauseHistory(why error) {
	s.config.Log.Warn("some of its files lack their dates for now", "repo", s.name, "error", why)
	s.target.record.historyPausedUntil = time.Now().Add(historyPause)
}

// fetchHistory takes a ref with no name for the default branch.
func (c clone) fetchHistory(ctx context.Context, ref git.Ref, theirs git.Branch, options []string) error {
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
		return c.fetch(ctx, refToFetch(theirs), options...)
	}
	return c.fetchAll(ctx, []string{"+" + ref.Name + ":" + keptName(ref.Name)}, options...)
}

// leaveHistory ends a step. The clone is kept only for patches, and for branches and tags, whose own clone has one commit of each.
func (s *step) leaveHistory(ctx context.Context) {
	// One that can't be removed is used again.
	record := s.target.record
	if s.hasHistory() || s.usedHistory && s.selection.IsEmpty() {
		_ = os.RemoveAll(record.historyDir())
	}
	if !s.hasHistory() && s.pushed != nil {
		_ = os.RemoveAll(record.patchesDir())
	}
	if s.usedHistory && (s.hasHistory() || !s.selection.IsEmpty()) {
		c, _ := s.historyClone(ctx)
		c.tidy(ctx)
	}
}

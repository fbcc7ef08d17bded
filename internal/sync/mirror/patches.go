package mirror

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/patches"
)

// followHistory is the last rule, since an import may take minutes.
func followHistory(f *facts) action {
	if f.hasPushedHistory || f.repo == nil || !f.repo.History.On() {
		return nil
	}
	return pushHistory{}
}

func (s *step) historyFlag() gitpush.HistoryFlag {
	return gitpush.HistoryFlag{Value: s.config.History, IsStanding: true, WasApplied: s.repo != nil && s.known.History == s.config.History}
}

func (s *step) hasHistory() bool { return s.historyFlag().SettingAfter(s.repo).On() }

// failedHistory is a failure that will recur, and has cost a fetch or the making of many patches.
type failedHistory struct {
	err     error
	commit  string
	retryAt time.Time
}

// pushHistory mostly needs only the few commits of the clone. Its failure leaves the branch and the refs in step.
func (s *step) pushHistory(ctx context.Context) error {
	s.hasPushedHistory = true
	failed := &s.target.record.failedHistory
	options := gitpush.HistoryOptions{Wait: s.config.Wait, Checked: s.target.record.checkedHistory()}
	isDue := gitpush.DoubtsHistory(s.repo, options.Checked)
	if !isDue && !s.config.Wait {
		return nil
	}
	if isDue && failed.commit == s.sent.Commit && time.Now().Before(failed.retryAt) {
		return failed.err
	}
	local, _ := git.Find(s.target.latest())
	if s.inquiry != nil && !local.Holds(ctx, s.sent.Commit) {
		return nil // Its readers keep a commit that this clone lacks.
	}
	result, err := s.pushHistoryFrom(ctx, local, options)
	isUnchecked := result != nil && !result.IsChecked
	if (errors.Is(err, patches.ErrIncomplete) || isUnchecked) && s.target.path == "" {
		var whole git.Repo
		whole, err = s.fetchWhole(ctx, git.Ref{Commit: s.sent.Commit})
		if err != nil {
			return fmt.Errorf("its history can't be fetched: %w; %w", err, errRestInStep)
		}
		result, err = s.pushHistoryFrom(ctx, whole, options)
		if errors.Is(err, patches.ErrIncomplete) {
			_ = os.RemoveAll(s.target.record.patchesDir()) // Starting afresh mends one that is damaged.
		}
	}
	if result != nil {
		s.target.record.noteCheckedHistory(result.Chain) // If the source itself is shallow, nothing more can be done.
	}
	if err != nil {
		err = fmt.Errorf("%w; %w", err, errRestInStep)
	}
	if gitpush.IsHopeless(err) {
		*failed = failedHistory{err, s.sent.Commit, time.Now().Add(historyPause)}
	}
	return err
}

func (s *step) pushHistoryFrom(ctx context.Context, local git.Repo, options gitpush.HistoryOptions) (*gitpush.HistoryResult, error) {
	result, err := gitpush.PushHistory(ctx, s.config.Client, local, s.sent, options)
	if result != nil && result.Commits > 0 {
		s.config.Log.Info("pushed its history", "repo", s.name, "commits", result.Commits, "patches", result.Patches, "bytes", result.Bytes)
	}
	return result, err
}

// pushHistoryDespite takes a step's outcome. Once the default branch has landed, a ref that fails mustn't keep a watch from hearing of its commits.
func (s *step) pushHistoryDespite(ctx context.Context, failure error) error {
	if failure == nil || s.pushed == nil || ctx.Err() != nil || followHistory(&s.facts) == nil {
		return failure
	}
	if err := s.pushHistory(ctx); err != nil {
		return fmt.Errorf("%w; %v", failure, err) //nolint:errorlint // Whether the rest is in step goes by the first failure.
	}
	return failure
}

func (r *record) checkedHistory() (chain string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.checkedChain
}

func (r *record) noteCheckedHistory(chain string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.checkedChain = chain
}

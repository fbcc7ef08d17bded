package mirror

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spur-search/spur/api"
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

// wantedHistory is "" if the setting is to stay.
func (s *step) wantedHistory() api.History {
	if s.config.IsService && s.repo != nil && s.known.History == s.config.History {
		return ""
	}
	return s.config.History
}

func (s *step) hasHistory() bool {
	if wanted := s.wantedHistory(); wanted != "" || s.repo == nil {
		return wanted.On()
	}
	return s.repo.History.On()
}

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
	if !gitpush.LacksHistory(s.repo) && !s.config.Wait {
		return nil
	}
	if gitpush.LacksHistory(s.repo) && failed.commit == s.sent.Commit && time.Now().Before(failed.retryAt) {
		return failed.err
	}
	local, _ := git.Find(s.target.latest())
	if s.offer != nil {
		local = s.offer.Repo()
	}
	result, err := gitpush.PushHistory(ctx, s.config.Client, local, s.sent, s.config.Wait)
	if errors.Is(err, patches.ErrIncomplete) && s.target.path == "" {
		var whole git.Repo
		whole, err = s.fetchWhole(ctx, git.Ref{Commit: s.sent.Commit})
		if err != nil {
			return fmt.Errorf("its history can't be fetched: %w; %w", err, errRestInStep)
		}
		result, err = gitpush.PushHistory(ctx, s.config.Client, whole, s.sent, s.config.Wait)
		if errors.Is(err, patches.ErrIncomplete) {
			_ = os.RemoveAll(s.target.record.patchesDir()) // Starting afresh mends one that is damaged.
		}
	}
	if err != nil {
		err = fmt.Errorf("%w; %w", err, errRestInStep)
	}
	if gitpush.IsHopeless(err) {
		*failed = failedHistory{err, s.sent.Commit, time.Now().Add(historyPause)}
	}
	if result != nil && result.Commits > 0 {
		s.config.Log.Info("pushed its history", "repo", s.name, "commits", result.Commits, "patches", result.Patches, "bytes", result.Bytes)
	}
	return err
}

package mirror

import (
	"context"
	"errors"
	"os"
)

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
		s.record.update(func(state *state) {
			state.Name, state.Commit, state.Ancestor, state.Pushed = s.id.Name, head, "", false
		}),
		s.record.settle(s.heard, func(news *hostNews) {
			*news = hostNews{Private: news.Private, Closed: news.Closed, Retired: news.Retired}
		}),
	)
	if !answers {
		err = errors.Join(err, os.RemoveAll(s.clone().Dir))
	}
	return known.Host.Retired || !answers || s.isOutdated(), err
}

// isOutdated reports that a webhook has brought news since the step began. That webhook's job follows, and fetches again.
func (s *step) isOutdated() bool { return s.record.newsHeard() != s.heard }

func (s *step) deleteWithdrawn(ctx context.Context) error {
	repo, err := s.lookup(ctx)
	if err != nil || repo == nil {
		return err
	}
	origin := repo.Origin
	if origin.HasOtherID(s.id.Origin) || (origin.Place != s.id.Origin.Place && (repo.Source != "" || !s.id.Adopt)) {
		return nil
	}
	return s.delete(ctx, repo)
}

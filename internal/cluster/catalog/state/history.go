package state

import (
	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/wire"
)

// A history may hold a secret that a force-push was meant to purge. So the entry that accepts a new commit on the default
// branch withholds the history, unless its pusher vouches for a fast-forward. No client has to act for that to happen, and
// nothing is deleted. Only a push to the history that began later can end it, and its chain of commits reaches the branch's.

// dropEarlyHistory ignores the setting in a format that has none. c may be nil.
func (t *txn) dropEarlyHistory(c *wire.SetRepo) {
	if c != nil && !t.meta.HasFormat(repos.HistoryFormat) {
		c.History = nil
	}
}

// createHistory gives a repository an empty history, if its setting calls for one.
func (t *txn) createHistory(repo *wire.Repo) {
	if repo.History == wire.HistorySetting_HISTORY_OFF {
		return
	}
	history := t.repos.AddHistory(repo)
	history.Name = api.LongName(repo.Name, api.HistoryRef)
	t.audiences.PassOn(repo, []*wire.Repo{history})
	if repo.Acknowledged != nil {
		t.repos.NoteTrailing(history.Id)
	}
}

func (t *txn) deleteHistory(repo *wire.Repo) {
	if history := t.repos.HistoryOf(repo); history != nil {
		t.deleteRefs(repo, history)
	}
}

// prepareHistory comes before a change of settings. It deletes the history, or begins its embargo, if the change calls
// for that. It returns the history's row if that stays, and whether the answer waits for its new readers.
func (t *txn) prepareHistory(repo *wire.Repo, c *wire.SetRepo) (kept []*wire.Repo, isGrant bool) {
	history := t.repos.HistoryOf(repo)
	if history == nil || !repos.KeepsHistory(repo, c) {
		t.deleteHistory(repo)
		return nil, false
	}
	kept = []*wire.Repo{history}
	if repos.OpensHistory(repo, c) {
		t.embargoes.Begin(kept, t.meta.Epoch)
		return kept, true
	}
	// The command may be the retry of a grant.
	mayRetry := c.Readers != nil || c.Public != nil || c.History != nil
	return kept, mayRetry && repos.IsGrant(repos.SettingsOfHistory(repo), repos.ChangeToHistory(repo, c))
}

// admitToHistory judges a push to a history, whose row is nil if it is off.
func admitToHistory(history, parent *wire.Repo, c *wire.Accept) *api.Error {
	switch {
	case parent.History == wire.HistorySetting_HISTORY_OFF:
		return repos.ErrNoHistory(parent.Name)
	case history == nil || c.Repo == 0:
		return repos.ErrChangedMeanwhile(c.Name)
	case c.Commit.RefillOf == 0 && !repos.IsUpToRewrites(history, c.Commit):
		return api.Errorf(api.CodeBaseMismatch, "Push the history of the branch's new commit.", "%s was rewritten while its history was uploading", parent.Name)
	}
	return nil
}

// followPush tells a repository's history of a push, to the branch or to the history itself. It comes before the push
// is the repository's last, and before that takes the push's source. The caller saves the repository.
func (t *txn) followPush(repo *wire.Repo, c *wire.Accept, isOtherSource bool) {
	if wire.IsHistory(repo.Id) && c.Unfinished {
		t.repos.Withhold(repo) // Nothing shows yet that its commits lead to the branch's.
	}
	history := t.repos.HistoryOf(repo)
	if history == nil || c.Commit.Id == repo.Acknowledged.GetId() {
		return
	}
	t.repos.NoteTrailing(history.Id)
	if !c.FastForward || isOtherSource {
		t.repos.Withhold(history)
		t.repos.Put(history)
	}
}

package repos

import (
	"iter"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// A history is a ref whose files are patches. It exists for exactly as long as its repository's setting is on, with
// or without a push. It differs from a branch in three ways.
//
//   - Its id has wire.HistoryBits, and no RefList has it. So no ref: term and no list of refs meets it.
//   - It may have fewer readers than its parent: see SettingsOfHistory.
//   - It follows its parent's default branch. TableWithheld lists it while no search may show it, and TableTrailing
//     while it lacks the branch's last commit.

// HistoryFormat is the first in which a repository may have a history.
const HistoryFormat = 7

// ChosenHistoryFormat is the first that records who gave a history its setting.
const ChosenHistoryFormat = 8

// NoteWhoChose follows AssignSettings. It keeps a follower's flag apart from anyone else's word, so that a follower which has lost its
// own records, or whose cluster has been restored, can tell whether its flag is due.
func (t *Txn) NoteWhoChose(repo *wire.Repo, c *wire.SetRepo) {
	if !t.meta.HasFormat(ChosenHistoryFormat) {
		return
	}
	isChosen := c.History != nil
	if c.DefaultHistory != nil {
		repo.DefaultHistory = c.DefaultHistory
		isChosen = c.History == nil && repo.History != *c.DefaultHistory
	}
	if isChosen {
		repo.ChosenHistory = new(repo.History)
	}
}

// WithheldKey returns the key of the versioned row that a history has while it is withheld.
func WithheldKey(history uint32) rows.Key { return rows.In(rows.TableWithheld).ID(history) }

// TrailingKey returns the key of a history's versioned wire.Trailing.
func TrailingKey(history uint32) rows.Key { return rows.In(rows.TableTrailing).ID(history) }

// HistoryID returns the id of a repository's history at an epoch, or 0.
func (v *View) HistoryID(parent uint32, epoch uint64) uint32 {
	return rows.ReadID(v.rows.ValueAt(refKey(parent, api.HistoryRef), epoch))
}

// HistoryIDs yields the ids of some repositories' histories at an epoch and now, for each that has had one lately. It takes a step for each repository.
func (v *View) HistoryIDs(parents *roaring.Bitmap, epoch uint64) iter.Seq2[uint32, uint32] {
	keys := func(yield func(rows.Key) bool) {
		for parent := range roaring.Values(parents) {
			if !yield(refKey(parent, api.HistoryRef)) {
				return
			}
		}
	}
	return func(yield func(then, now uint32) bool) {
		for k, stamped := range v.rows.UnderEach(keys) {
			if !yield(rows.ReadID(v.rows.Version(k, stamped, epoch)), rows.ReadID(v.rows.Version(k, stamped, rows.Now))) {
				return
			}
		}
	}
}

// HistoryOf returns the current row of a repository's history, or nil. repo may be nil.
func (v *View) HistoryOf(repo *wire.Repo) *wire.Repo {
	if repo.GetHistory() == wire.HistorySetting_HISTORY_OFF {
		return nil
	}
	return v.At(v.HistoryID(repo.Id, rows.Now), rows.Now)
}

// SettingsOfHistory returns the settings that decide the Word of a repository's history.
// It has no stars, since patches go by date, and a new rank would have shards refile them all.
func SettingsOfHistory(parent *wire.Repo) *wire.Repo {
	return &wire.Repo{
		Name: parent.Name, Readers: parent.Readers, Fork: parent.Fork, Archived: parent.Archived, Unconfirmed: parent.Unconfirmed,
		Public: parent.Public && parent.History == wire.HistorySetting_HISTORY_PUBLIC,
	}
}

// ChangeToHistory returns what a change of a repository's settings does to those of its history.
func ChangeToHistory(parent *wire.Repo, c *wire.SetRepo) *wire.SetRepo {
	after := &wire.Repo{Public: parent.GetPublic(), History: parent.GetHistory()}
	Assign(&after.Public, c.Public)
	Assign(&after.History, c.History)
	return &wire.SetRepo{Name: c.Name, NewName: c.NewName, Readers: c.Readers, Public: &SettingsOfHistory(after).Public, Confirm: c.Confirm}
}

// KeepsHistory reports whether a repository, which may be nil, has a history after a change.
func KeepsHistory(parent *wire.Repo, c *wire.SetRepo) bool {
	setting := parent.GetHistory()
	Assign(&setting, c.History)
	return setting != wire.HistorySetting_HISTORY_OFF
}

// OpensHistory reports whether a change lets anyone read a repository's history who can't now.
func OpensHistory(parent *wire.Repo, c *wire.SetRepo) bool {
	wasOff := parent.History == wire.HistorySetting_HISTORY_OFF
	return KeepsHistory(parent, c) && (wasOff || AddsReaders(SettingsOfHistory(parent), ChangeToHistory(parent, c)))
}

// IsUpToRewrites reports whether a history's commit, which may be nil, was pushed since it was last withheld.
func IsUpToRewrites(history *wire.Repo, commit *wire.Commit) bool {
	return commit != nil && commit.History.GetRewrites() == history.Rewrites
}

// IsRewritten reports whether a history's branch may have been rewritten since the history's last push began.
func IsRewritten(history *wire.Repo) bool {
	end := history.Acknowledged.GetHistory()
	if end.GetUnfinished() {
		return history.Rewrites != end.Rewrites+1
	}
	return history.Rewrites != end.GetRewrites()
}

// ChainOf returns api.Repo's HistoryChain, for a history's last commit, which may be nil.
func ChainOf(commit *wire.Commit) string {
	switch chain := commit.GetHistory().GetChain(); {
	case commit == nil:
		return ""
	case len(chain) != len(patch.Chain{}):
		return api.UncheckedChain
	default:
		return patch.Chain(chain).String()
	}
}

// ErrNoHistory refuses a push to a history that is off.
func ErrNoHistory(parent string) *api.Error {
	return api.Errorf(api.CodeNotFound, "Turn it on with 'spur repo set "+parent+" --history=readers'.", "the history of %s is off", parent)
}

// AddHistory gives a repository an empty history, which is withheld. The caller gives it a Word, and saves it.
func (t *Txn) AddHistory(parent *wire.Repo) *wire.Repo {
	id := t.entry.NewID(rows.TableFreeRef, &t.meta.LastRef) | wire.HistoryBits
	t.rows.SetVersion(refKey(parent.Id, api.HistoryRef), rows.IDBytes(id))
	totals := t.RefTotals(parent.Id)
	totals.HasHistory = true
	t.meta.Refs++
	t.meta.Histories++
	t.rows.Put(refTotalsKey(parent.Id), totals)
	history := &wire.Repo{Id: id, Parent: parent.Id, Version: t.entry.Version()}
	t.Withhold(history)
	return history
}

// Withhold keeps a history from all searches, until a push that begins after this is published. The caller saves it.
func (t *Txn) Withhold(history *wire.Repo) {
	history.Rewrites++
	t.setOnce(WithheldKey(history.Id), []byte{1})
}

// NoteTrailing records that a history lacks a commit of its branch, unless it lacks an earlier one.
func (t *Txn) NoteTrailing(history uint32) {
	t.setOnce(TrailingKey(history), t.rows.Encode(&wire.Trailing{SinceMs: t.entry.Batch.TimeMs, SinceAgeUs: max(1, t.meta.AgeUs)}))
}

// NotePublishedHistory is called once a push is its history's indexed commit.
func (t *Txn) NotePublishedHistory(history *wire.Repo, push *wire.PushRow) {
	if !IsUpToRewrites(history, push.Commit) {
		return
	}
	t.clear(WithheldKey(history.Id))
	switch {
	case t.Brief(history.Parent, rows.Now).GetAcknowledged().GetId() == push.Commit.Id:
		t.clear(TrailingKey(history.Id))
	case !push.Push.Refill: // It had the branch's last commit when it began.
		t.rows.SetVersion(TrailingKey(history.Id), t.rows.Encode(&wire.Trailing{SinceMs: push.Commit.History.GetBegunMs(), SinceAgeUs: max(1, push.AcceptedAgeUs)}))
	}
}

func (t *Txn) forgetHistory(id uint32) {
	t.meta.Histories--
	t.forgetArrivals(id)
	t.clear(WithheldKey(id))
	t.clear(TrailingKey(id))
}

func (t *Txn) setOnce(k rows.Key, value []byte) {
	if len(t.rows.ValueAt(k, rows.Now)) == 0 {
		t.rows.SetVersion(k, value)
	}
}

func (t *Txn) clear(k rows.Key) {
	if len(t.rows.ValueAt(k, rows.Now)) > 0 {
		t.rows.SetVersion(k, nil)
	}
}

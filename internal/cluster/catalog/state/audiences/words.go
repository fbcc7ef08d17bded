package audiences

import (
	"encoding/binary"
	"fmt"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/lineage"
	"github.com/spur-search/spur/internal/cluster/catalog/state/readerlists"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// openingReaders is the list of an opening repository. No caller has its principal.
func openingReaders(repo uint32) []string { return []string{fmt.Sprint("opening:", repo)} }

// CheckIDs refuses a change that needs an id when there is none left. repo is nil if the change creates it.
// A push counts as a change that sets nothing.
func (t *Txn) CheckIDs(repo *wire.Repo, c *wire.SetRepo) *api.Error {
	noRepo, noOwner, noList := t.repos.LacksRepoID(), t.repos.LacksOwnerID(), t.lists.LacksID()
	if repos.KeepsHistory(repo, c) && t.historyLacksID(repo, c) {
		return fold.ErrNoIDs()
	}
	if !noRepo && !noOwner && !noList {
		return nil
	}
	newOwner, newList := t.needsIDs(repo, c)
	lacksID := noRepo && repo == nil || noOwner && newOwner || noList && newList
	if !lacksID {
		return nil
	}
	return fold.ErrNoIDs()
}

// historyLacksID is CheckIDs for the history that a change leaves a repository.
func (t *Txn) historyLacksID(repo *wire.Repo, c *wire.SetRepo) bool {
	if repo.GetHistory() == wire.HistorySetting_HISTORY_OFF && t.repos.LacksRefID() {
		return true
	}
	if !t.lists.LacksID() {
		return false
	}
	_, newList := t.needsIDs(repo, repos.ChangeToHistory(repo, c))
	return newList
}

// needsIDs reports whether a change would leave a repository with an owner, and with a reader list, that has no id yet.
func (t *Txn) needsIDs(repo *wire.Repo, c *wire.SetRepo) (newOwner, newList bool) {
	name, public, readers := c.Name, repo.GetPublic(), repo.GetReaders()
	repos.Assign(&name, c.NewName)
	repos.Assign(&public, c.Public)
	if c.Readers != nil {
		readers = fold.SortedSet(c.Readers.Principals)
	}
	if repo.GetUnconfirmed() && !repos.Confirms(repo, c) {
		public, readers = false, nil
	}
	owner := t.repos.OwnerID(repos.OwnerOf(name))
	return owner == 0, !public && !t.lists.Has(owner, readers)
}

// WordOfRef is the parent's Word, but that each of the two is opening only for its own embargoes.
// A private ref takes no use of its reader list, since its parent has that list at the same epochs.
// A history does, since it may be private while its parent is public.
func (t *Txn) WordOfRef(parent *wire.Repo, ref uint32) access.Word {
	if wire.IsHistory(ref) {
		settings := repos.SettingsOfHistory(parent)
		settings.Id = ref
		return t.WordOf(settings)
	}
	if !parent.Public || parent.Unconfirmed {
		return access.Word(parent.Word)
	}
	return t.PublicWord(parent, ref)
}

// PassOn gives a repository's refs what follows from its new settings.
func (t *Txn) PassOn(parent *wire.Repo, refs []*wire.Repo) {
	for _, ref := range refs {
		_, name := api.SplitLongName(ref.Name)
		longName, oldWord := api.LongName(parent.Name, name), ref.Word
		t.SetWord(ref, t.WordOfRef(parent, ref.Id))
		if ref.Name != longName || ref.WebUrl != parent.WebUrl || ref.Word != oldWord {
			ref.Name, ref.WebUrl = longName, parent.WebUrl
			t.repos.Put(ref)
		}
	}
}

// WordOf works out a repository's Word, taking a use of its reader list.
func (t *Txn) WordOf(repo *wire.Repo) access.Word {
	readers := repo.Readers
	switch {
	case repo.Unconfirmed:
		readers = nil
	case repo.Public:
		return t.PublicWord(repo, repo.Id)
	}
	return access.Private(t.lists.Use(t.repos.UseOwner(repo), readers)).With(repo.Fork, repo.Archived)
}

// PublicWord is WordOf for a public repository. id is the repository's own, or the id of the ref that needs the Word.
func (t *Txn) PublicWord(repo *wire.Repo, id uint32) access.Word {
	owner := t.repos.UseOwner(repo)
	word := access.Public(owner, repo.Stars)
	if t.embargoes.AwaitedPush(id) != 0 && !t.lists.LacksID() {
		word = access.Opening(t.lists.Use(owner, openingReaders(id)))
	}
	return word.With(repo.Fork, repo.Archived)
}

// letGoOfList ends the use that WordOf took of a Word's reader list, once the horizon has passed.
func (t *Txn) letGoOfList(word access.Word) {
	if word.List() != 0 {
		t.lists.Release(word.List())
	}
}

// SetWord gives a repository a Word, and lets go of its old one's reader list.
func (t *Txn) SetWord(repo *wire.Repo, word access.Word) {
	old := access.Word(repo.Word)
	if repo.Parent == 0 || wire.IsHistory(repo.Id) || old.IsOpening() { // See WordOfRef.
		t.letGoOfList(old)
	}
	if word == old {
		return
	}
	repo.Word = uint32(word)
	t.moveAudience(repo, old, word)
	k := rows.In(rows.TableWord).ID(repo.Id)
	if word == 0 {
		t.rows.Delete(k)
	} else {
		t.rows.Set(k, rows.IDBytes(repo.Word))
	}
	past := rows.In(rows.TablePastWord).Epoch(t.meta.Epoch).ID(uint32(len(t.entry.Update.Access)))
	t.rows.Set(past, rows.Key{}.ID(repo.Id).ID(uint32(old)))
	t.rows.Later(rows.TableAtHorizon, rows.ChoreDelete, past)
	t.entry.Update.Access = append(t.entry.Update.Access, &wire.AccessChange{Repo: repo.Id, Word: repo.Word})
}

// LoadTable builds the access table from the stored rows.
func LoadTable(r *rows.Reader, meta *wire.Meta) *access.Table {
	table := access.NewTable()
	table.Load(&wire.AccessPage{Epoch: meta.Epoch, Hash: fold.ShortHash(meta), Horizon: meta.SnapshotHorizon})
	table.LearnHashes(lineage.LoadHashes(r, meta))
	// This loop is most of a restart, so it reuses its message.
	words := &wire.AccessPage{Words: []uint32{0}}
	for k, value := range r.Under(rows.In(rows.TableWord)) {
		words.First, words.Words[0] = rows.ReadID(k), rows.ReadID(value)
		table.Load(words)
	}
	readerlists.LoadOwners(r, table)
	for k, value := range r.Under(rows.In(rows.TablePastWord)) {
		past := &wire.PastWord{Until: binary.BigEndian.Uint64(k), Repo: rows.ReadID(value), Word: rows.ReadID(value[4:])}
		table.Load(&wire.AccessPage{History: []*wire.PastWord{past}})
	}
	return table
}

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

// A withheld repository's list has its readers under other names, which no caller has. So the lists tell each search
// what is withheld from its caller, with no table of their own.
const (
	// Waiting is in every such list, and begins each of its other principals.
	Waiting = "waiting:"
	// WaitingPublic stands for everyone.
	WaitingPublic = Waiting + "public"
)

// waitingReaders is sorted, as a repository's readers are.
func waitingReaders(repo *wire.Repo) []string {
	switch {
	case repo.Public:
		return []string{Waiting, WaitingPublic}
	case len(repo.Readers) == 0:
		return nil
	}
	principals := []string{Waiting}
	for _, reader := range repo.Readers {
		principals = append(principals, Waiting+reader)
	}
	return principals
}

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
// A history does, since it may be private while its parent is public. So does a ref that is withheld by itself.
func (t *Txn) WordOfRef(parent, ref *wire.Repo) access.Word {
	switch {
	case wire.IsHistory(ref.Id):
		settings := repos.SettingsOfHistory(parent)
		settings.Id = ref.Id
		return t.WordOf(settings)
	case t.withholds(parent, ref) && ref.Withdrawn:
		return t.privateWord(parent, waitingReaders(parent))
	case t.withholds(parent, ref):
		return t.privateWord(parent, nil) // No reader may learn its name.
	case !parent.Public || parent.Unconfirmed:
		return access.Word(parent.Word)
	}
	return t.PublicWord(parent, ref.Id)
}

func (t *Txn) withholds(parent, ref *wire.Repo) bool {
	return t.meta.HasFormat(repos.EvidenceFormat) && !wire.IsHistory(ref.Id) && repos.WithholdsRef(parent, ref)
}

// PassOn gives a repository's refs what follows from its new settings.
func (t *Txn) PassOn(parent *wire.Repo, refs []*wire.Repo) {
	for _, ref := range refs {
		_, name := api.SplitLongName(ref.Name)
		longName, oldWord, isWithheld := api.LongName(parent.Name, name), ref.Word, t.withholds(parent, ref)
		t.SetWord(ref, t.WordOfRef(parent, ref))
		if ref.Name != longName || ref.WebUrl != parent.WebUrl || ref.Word != oldWord || ref.Unconfirmed != isWithheld {
			ref.Name, ref.WebUrl, ref.Unconfirmed = longName, parent.WebUrl, isWithheld
			t.repos.Put(ref)
		}
	}
}

// WordOf works out a repository's Word, taking a use of its reader list.
func (t *Txn) WordOf(repo *wire.Repo) access.Word {
	switch {
	case repo.Unconfirmed && t.meta.HasFormat(repos.EvidenceFormat):
		return t.privateWord(repo, waitingReaders(repo))
	case repo.Unconfirmed:
		return t.privateWord(repo, nil)
	case repo.Public:
		return t.PublicWord(repo, repo.Id)
	}
	return t.privateWord(repo, repo.Readers)
}

func (t *Txn) privateWord(repo *wire.Repo, readers []string) access.Word {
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
	if repo.Parent == 0 || wire.IsHistory(repo.Id) || old.IsOpening() || repo.Unconfirmed { // See WordOfRef.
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

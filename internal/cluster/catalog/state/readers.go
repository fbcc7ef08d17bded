package state

import (
	"crypto/sha256"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// A reader list never changes, and its id is reused only when no reader can still meet the
// old one. So which lists name a principal needs no history. Only who is in which team does.

// SignedIn is the principal that every user has.
const SignedIn = "signed-in"

func listKey(id uint32) key { return in(tableList).id(id) }

func listHashKey(list *wire.ReaderList) key {
	content := key{}.id(list.Owner)
	for _, principal := range list.Principals {
		content = append(append(content, principal...), 0)
	}
	sum := sha256.Sum256(content)
	return in(tableListByHash).raw(sum[:])
}

// useList returns the id of an owner's list of these sorted principals, and counts a use of it.
func (t *txn) useList(owner uint32, principals []string) uint32 {
	list := &wire.ReaderList{Owner: owner, Principals: principals}
	byHash := listHashKey(list)
	value, known := t.bytes(byHash)
	id := readID(value)
	if known {
		list = &wire.ReaderList{}
		t.get(listKey(id), list)
	} else {
		id = t.newID(tableFreeList, &t.meta.LastList)
		t.set(byHash, idBytes(id))
		t.listRowsAdded += 1 + len(principals)
		for _, principal := range principals {
			t.set(in(tableListsOf).text(principal).id(id), nil)
			t.listEdits[principal] = append(t.listEdits[principal], listEdit{id, true})
		}
		t.update.Lists = append(t.update.Lists, &wire.ListOwner{List: id, Owner: owner})
	}
	list.Uses++
	t.put(listKey(id), list)
	return id
}

// keepList counts one more use of a list that is in use.
func (t *txn) keepList(id uint32) {
	list := &wire.ReaderList{}
	t.get(listKey(id), list)
	list.Uses++
	t.put(listKey(id), list)
}

func (t *txn) unlist(k key) {
	list := &wire.ReaderList{}
	t.get(k, list)
	list.Uses--
	if list.Uses > 0 {
		t.put(k, list)
		return
	}
	t.delete(k)
	t.delete(listHashKey(list))
	id := readID(k[1:])
	t.put(in(tableUnusedList).id(id), list)
}

// sweepLists drops some of the lists that have no use left. One entry can end the last use of
// many long ones, so their rows go over several. Meanwhile their readers read nothing through them.
func (t *txn) sweepLists() {
	// This keeps up with any traffic, as maxStep does.
	left := sweptPerEntry + t.listRowsAdded
	for k, value := range t.under(in(tableUnusedList)) {
		if left <= 0 {
			t.catchingUp = true
			return
		}
		id, list := readID(k), &wire.ReaderList{}
		t.decode(value, list)
		t.delete(in(tableUnusedList).id(id))
		t.dropList(id, list)
		left -= 1 + len(list.Principals)
	}
}

// dropList takes a list from its readers, and has its id freed.
func (t *txn) dropList(id uint32, list *wire.ReaderList) {
	// A read that began before this entry may still use the list. It fails once the horizon has passed it.
	t.later(tableAtHorizon, choreSet, in(tableFreeList).id(id))
	for _, principal := range list.Principals {
		t.delete(in(tableListsOf).text(principal).id(id))
		t.listEdits[principal] = append(t.listEdits[principal], listEdit{id, false})
	}
}

// caller is who asks. The zero value is anonymous.
type caller struct {
	admin bool
	user  string
	// pushOwners is set for a token that pushes to these owners, and reads nothing.
	pushOwners []string
}

// rights is what a caller can read at some epoch.
type rights struct {
	access.Reader
	// teamsChanged is the last epoch at which they joined or left a team, if the membership horizon hasn't passed it.
	teamsChanged uint64
}

func (v *View) rightsAt(c caller, epoch uint64) rights {
	reader := access.Reader{Admin: c.admin, Lists: roaring.New()}
	if c.user == "" {
		return rights{Reader: reader}
	}
	teams, changed := v.teams(c.user, epoch)
	if isAdmitted(c.user, teams) {
		for _, principal := range principalsOf(c.user, teams) {
			reader.Lists.Or(v.listsOf(principal))
		}
	}
	return rights{reader, changed}
}

// principalsOf takes what View.teams returns.
func principalsOf(user string, teams []string) []string { return append(teams, "user:"+user, SignedIn) }

package readerlists

import (
	"crypto/sha256"
	"slices"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

func listKey(id uint32) rows.Key { return rows.In(rows.TableList).ID(id) }

func listHashKey(list *wire.ReaderList) rows.Key {
	content := rows.Key{}.ID(list.Owner)
	for _, principal := range list.Principals {
		content = append(append(content, principal...), 0)
	}
	sum := sha256.Sum256(content)
	return rows.In(rows.TableListByHash).Raw(sum[:])
}

// Use returns the id of an owner's list of these sorted principals, and counts a use of it.
func (t *Txn) Use(owner uint32, principals []string) uint32 {
	list := &wire.ReaderList{Owner: owner, Principals: principals}
	byHash := listHashKey(list)
	value, known := t.rows.Bytes(byHash)
	id := rows.ReadID(value)
	if known {
		list = &wire.ReaderList{}
		t.rows.Get(listKey(id), list)
	} else {
		id = t.entry.NewID(rows.TableFreeList, &t.meta.LastList)
		t.rows.Set(byHash, rows.IDBytes(id))
		t.rowsAdded += 1 + len(principals)
		for _, principal := range principals {
			t.rows.Set(rows.In(rows.TableListsOf).Text(principal).ID(id), nil)
			t.edits[principal] = append(t.edits[principal], listEdit{id, true})
		}
		t.entry.Update.Lists = append(t.entry.Update.Lists, &wire.ListOwner{List: id, Owner: owner})
	}
	list.Uses++
	t.rows.Put(listKey(id), list)
	return id
}

// Keep counts one more use of a list that is in use.
func (t *Txn) Keep(id uint32) {
	list := &wire.ReaderList{}
	t.rows.Get(listKey(id), list)
	list.Uses++
	t.rows.Put(listKey(id), list)
}

// EndUse does the chore that Release has queued. k is the key of the list's row. A list with no use left waits for
// Sweep.
func (t *Txn) EndUse(k rows.Key) {
	list := &wire.ReaderList{}
	t.rows.Get(k, list)
	list.Uses--
	if list.Uses > 0 {
		t.rows.Put(k, list)
		return
	}
	t.rows.Delete(k)
	t.rows.Delete(listHashKey(list))
	id := rows.ReadID(k[1:])
	t.rows.Put(rows.In(rows.TableUnusedList).ID(id), list)
}

// Sweep drops some of the lists that have no use left. A single entry can end the last use of many long lists, so their
// rows are deleted over several entries. Meanwhile no repository has these lists, so they let nobody read anything.
func (t *Txn) Sweep() {
	// This keeps up with any traffic, as maxStep does.
	left := fold.SweptPerEntry + t.rowsAdded
	for k, value := range t.rows.Under(rows.In(rows.TableUnusedList)) {
		if left <= 0 {
			t.entry.CatchingUp = true
			return
		}
		id, list := rows.ReadID(k), &wire.ReaderList{}
		t.rows.Decode(value, list)
		t.rows.Delete(rows.In(rows.TableUnusedList).ID(id))
		t.dropList(id, list)
		left -= 1 + len(list.Principals)
	}
}

// dropList takes a list from its readers, and has its id freed.
func (t *Txn) dropList(id uint32, list *wire.ReaderList) {
	// A read that began before this entry may still use the list. It fails once the horizon has passed it.
	t.rows.Later(rows.TableAtHorizon, rows.ChoreSet, rows.In(rows.TableFreeList).ID(id))
	for _, principal := range list.Principals {
		t.rows.Delete(rows.In(rows.TableListsOf).Text(principal).ID(id))
		t.edits[principal] = append(t.edits[principal], listEdit{id, false})
	}
}

// Release ends one use of a list, once the snapshot horizon has passed this entry.
func (t *Txn) Release(id uint32) { t.rows.Later(rows.TableAtHorizon, rows.ChoreUnlist, listKey(id)) }

// Get returns a list by its id. It is empty if there is no such list.
func (v *View) Get(id uint32) *wire.ReaderList {
	list := &wire.ReaderList{}
	v.rows.Get(listKey(id), list)
	return list
}

// Has reports whether an owner has a list of exactly these sorted principals.
func (v *View) Has(owner uint32, principals []string) bool {
	_, exists := v.rows.Bytes(listHashKey(&wire.ReaderList{Owner: owner, Principals: principals}))
	return exists
}

// LoadOwners enters the owner of each stored list into an access table.
func LoadOwners(r *rows.Reader, table *access.Table) {
	// This loop is much of a restart, so it reuses its messages.
	list, owners := &wire.ReaderList{}, &wire.AccessPage{Owners: []uint32{0}}
	for k, value := range r.Under(rows.In(rows.TableList)) {
		list.Principals = list.Principals[:0]
		r.Check(list.UnmarshalVT(value))
		owners.First, owners.Owners[0] = rows.ReadID(k), list.Owner
		table.Load(owners)
	}
}

// HasAll reports whether a sorted list of readers has all of some principals.
func HasAll(readers, principals []string) bool {
	return !slices.ContainsFunc(principals, func(principal string) bool {
		_, listed := slices.BinarySearch(readers, principal)
		return !listed
	})
}

// LacksID reports whether the ids of lists are used up.
func (t *Txn) LacksID() bool {
	return t.meta.LastList == access.MaxID && t.rows.IsEmpty(rows.TableFreeList)
}

package repos

import (
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
)

// RefList is a repository's refs at one epoch, in the order of their names. It is stored in one versioned row.
//
// TableRef has the same names, but until the horizon it also keeps a row for each ref that was deleted or found absent.
// A walk through those rows would take time for refs that the caller never could read, and no limit bounds their
// number.
type RefList []ListedRef

// ListedRef is an element of a RefList.
type ListedRef struct {
	Name string
	ID   uint32
}

// RefListKey returns the key of a repository's RefList.
func RefListKey(parent uint32) rows.Key { return rows.In(rows.TableRefList).ID(parent) }

// DecodeRefList decodes the value of a RefList's row.
func DecodeRefList(row []byte) (list RefList) {
	const idLen = 4
	for rest := string(row); len(rest) > idLen; {
		ref := ListedRef{ID: rows.ReadID([]byte(rest[:idLen]))}
		ref.Name, rest, _ = strings.Cut(rest[idLen:], "\x00")
		list = append(list, ref)
	}
	return list
}

func (list RefList) encode() (row []byte) {
	for _, ref := range list {
		row = append(row, rows.Key{}.ID(ref.ID).Text(ref.Name)...)
	}
	return row
}

// Find returns where a name is, or would be.
func (list RefList) Find(name string) (index int, found bool) {
	return slices.BinarySearchFunc(list, name, func(ref ListedRef, name string) int { return strings.Compare(ref.Name, name) })
}

// Has reports whether the list has a ref with that name and that id.
func (list RefList) Has(ref ListedRef) bool {
	index, found := list.Find(ref.Name)
	return found && list[index] == ref
}

func (v *View) refList(parent uint32) RefList {
	return DecodeRefList(v.rows.ValueAt(RefListKey(parent), rows.Now))
}

func (t *Txn) listRef(parent uint32, ref ListedRef) {
	list := t.refList(parent)
	index, _ := list.Find(ref.Name)
	t.rows.SetVersion(RefListKey(parent), slices.Insert(list, index, ref).encode())
}

func (t *Txn) unlistRefs(parent uint32, ids []uint32) {
	list := slices.DeleteFunc(t.refList(parent), func(ref ListedRef) bool { return slices.Contains(ids, ref.ID) })
	t.rows.SetVersion(RefListKey(parent), list.encode())
}

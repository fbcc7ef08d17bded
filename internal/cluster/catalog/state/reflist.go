package state

import (
	"slices"
	"strings"
)

// refList is a repository's refs at one epoch, in the order of their names. It is one versioned row.
//
// tableRef has the same names, but until the horizon it also keeps a row for each that was deleted or found absent. A walk
// through those would take time for refs that the caller never could read, and no limit bounds their number.
type refList []listedRef

type listedRef struct {
	name string
	id   uint32
}

func refListKey(parent uint32) key { return in(tableRefList).id(parent) }

func decodeRefList(row []byte) (list refList) {
	const idLen = 4
	for rest := string(row); len(rest) > idLen; {
		ref := listedRef{id: readID([]byte(rest[:idLen]))}
		ref.name, rest, _ = strings.Cut(rest[idLen:], "\x00")
		list = append(list, ref)
	}
	return list
}

func (list refList) encode() (row []byte) {
	for _, ref := range list {
		row = append(row, key{}.id(ref.id).text(ref.name)...)
	}
	return row
}

// find returns where a name is, or would be.
func (list refList) find(name string) (index int, found bool) {
	return slices.BinarySearchFunc(list, name, func(ref listedRef, name string) int { return strings.Compare(ref.name, name) })
}

func (list refList) has(ref listedRef) bool {
	index, found := list.find(ref.name)
	return found && list[index] == ref
}

func (v *View) refList(parent uint32) refList { return decodeRefList(v.at(refListKey(parent), now)) }

func (t *txn) listRef(parent uint32, ref listedRef) {
	list := t.refList(parent)
	index, _ := list.find(ref.name)
	t.setVersion(refListKey(parent), slices.Insert(list, index, ref).encode())
}

func (t *txn) unlistRefs(parent uint32, ids []uint32) {
	list := slices.DeleteFunc(t.refList(parent), func(ref listedRef) bool { return slices.Contains(ids, ref.id) })
	t.setVersion(refListKey(parent), list.encode())
}

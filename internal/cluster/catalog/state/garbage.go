package state

import (
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// An object that loses its last hold is listed as garbage, so that the collector needn't
// list the store to find it. The list is only a hint: Collectable decides.

func garbageKey(object string) key {
	_, _, begun, _ := objstore.ParseName(object)
	return in(tableGarbage).epoch(begun).raw([]byte(object))
}

// noteIfGarbage is called when one of an object's holds has ended.
func (t *txn) noteIfGarbage(object string) {
	if !t.held(object) {
		t.noteGarbage(object)
	}
}

func (t *txn) noteGarbage(object string) {
	t.set(garbageKey(object), nil)
}

// Garbage returns up to limit of the listed objects that the object horizon has passed, oldest
// first. They follow the one named, unless that is empty. Some may have been held again since.
func (v *View) Garbage(after string, limit int) (objects []string) {
	from := in(tableGarbage)
	if after != "" {
		from = append(garbageKey(after), 0)
	}
	for k := range v.between(from, in(tableGarbage).epoch(v.meta.ObjectHorizon)) {
		if len(objects) == limit {
			break
		}
		objects = append(objects, string(k[1+stampLen:]))
	}
	return objects
}

// Stray reports whether an object may be deleted, and Garbage won't return it.
func (v *View) Stray(object string) bool {
	if !v.Collectable(object) {
		return false
	}
	_, listed := v.bytes(garbageKey(object))
	return !listed
}

func (t *txn) forgetGarbage(c *wire.ForgetGarbage) {
	for _, object := range c.Objects {
		t.delete(garbageKey(object))
	}
}

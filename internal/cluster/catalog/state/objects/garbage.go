package objects

import (
	"encoding/binary"

	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// An object that loses its last hold is listed as garbage, so that the collector needn't
// list the store to find it. The list is only a hint: Collectable decides.

func garbageKey(object string) rows.Key {
	_, _, begun, _ := objstore.ParseName(object)
	return rows.In(rows.TableGarbage).Epoch(begun).Raw([]byte(object))
}

// noteIfGarbage lists an object as garbage if it has no hold left.
func (t *Txn) noteIfGarbage(object string) {
	if !t.IsHeld(object) {
		t.noteGarbage(object)
	}
}

// datedGarbageFormat is the first in which a row has the epoch at which its object lost its last hold.
const datedGarbageFormat = 7

func (t *Txn) noteGarbage(object string) {
	var released []byte
	if t.meta.HasFormat(datedGarbageFormat) {
		released = binary.BigEndian.AppendUint64(nil, t.meta.Epoch)
	}
	t.rows.Set(garbageKey(object), released)
}

// WasHeldAt reports whether an object that is listed as garbage lost its last hold after an epoch, so that a backup of that
// state or a later one may need it. It is false for the rows of earlier formats.
func (v *View) WasHeldAt(object string, epoch uint64) bool {
	released, _ := v.rows.Bytes(garbageKey(object))
	return len(released) == 8 && binary.BigEndian.Uint64(released) > epoch
}

// Garbage returns up to limit of the listed objects that the object horizon has passed, oldest first. The list starts
// after the object named after, or at the beginning if after is empty. Some of the objects may have been held again
// since they were listed.
func (v *View) Garbage(after string, limit int) (objects []string) {
	from := rows.In(rows.TableGarbage)
	if after != "" {
		from = append(garbageKey(after), 0)
	}
	for k := range v.rows.Between(from, rows.In(rows.TableGarbage).Epoch(v.meta.ObjectHorizon)) {
		if len(objects) == limit {
			break
		}
		objects = append(objects, string(k[1+rows.StampLen:]))
	}
	return objects
}

// Stray reports whether an object may be deleted, and Garbage won't return it.
func (v *View) Stray(object string) bool {
	if !v.Collectable(object) {
		return false
	}
	_, listed := v.rows.Bytes(garbageKey(object))
	return !listed
}

// ForgetGarbage takes objects off the list, once the collector has dealt with them.
func (t *Txn) ForgetGarbage(c *wire.ForgetGarbage) {
	for _, object := range c.Objects {
		t.rows.Delete(garbageKey(object))
	}
}

package objects

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/wire"
)

// HeldObjects returns, in order, up to limit of the objects that are still needed and sort after a name.
func (v *View) HeldObjects(after string, limit int) (objects []string) {
	for k := range v.rows.Between(holdsOn(after).End(), rows.In(rows.TableHold).End()) {
		object, _, _ := bytes.Cut(k[1:], []byte{0})
		if len(objects) > 0 && objects[len(objects)-1] == string(object) {
			continue
		}
		if len(objects) == limit {
			break
		}
		objects = append(objects, string(object))
	}
	return objects
}

// RunsIn returns, by repository, the runs in a tree object that belong to its indexed or acknowledged commit.
func (v *View) RunsIn(object string) map[uint32][]*wire.Run {
	runs := map[uint32][]*wire.Run{}
	for hold := range v.rows.Under(holdsOn(object)) {
		id := rows.ReadID(hold)
		if runs[id] != nil {
			continue
		}
		repo := v.repos.At(id, rows.Now)
		for _, run := range slices.Concat(repo.GetIndexed().GetTree(), repo.GetAcknowledged().GetTree()) {
			if run.Object == object {
				runs[id] = append(runs[id], run)
			}
		}
	}
	for id, own := range runs {
		slices.SortFunc(own, func(a, b *wire.Run) int { return cmp.Compare(a.Offset, b.Offset) })
		runs[id] = slices.CompactFunc(own, func(a, b *wire.Run) bool { return a.Offset == b.Offset })
	}
	return runs
}

// BundleSalt returns the salt of a bundle, and whether the bundle is held.
func (v *View) BundleSalt(bundle string) (salt frame.Salt, held bool) {
	for _, value := range v.rows.Under(holdsOn(bundle)) {
		hold := &wire.Hold{}
		v.rows.Decode(value, hold)
		return frame.Salt(hold.Salt), true
	}
	return 0, false
}

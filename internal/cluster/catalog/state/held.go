package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/wire"
)

// HeldObjects returns, in order, up to limit of the objects that are still needed and sort after a name.
func (v *View) HeldObjects(after string, limit int) (objects []string) {
	for k := range v.between(holdsOn(after).end(), in(tableHold).end()) {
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
	for hold := range v.under(holdsOn(object)) {
		id := readID(hold)
		if runs[id] != nil {
			continue
		}
		repo := v.Repo(id, now)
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
	for _, value := range v.under(holdsOn(bundle)) {
		hold := &wire.Hold{}
		v.decode(value, hold)
		return frame.Salt(hold.Salt), true
	}
	return 0, false
}

// Awaits reports whether a push that is still to be published is in a bundle.
func (v *View) Awaits(bundle string) bool {
	for _, queue := range v.backlog.byRepo {
		for _, push := range queue {
			if slices.ContainsFunc(push.Push.Bundles, func(ref *wire.BundleRef) bool { return ref.Object == bundle }) {
				return true
			}
		}
	}
	return false
}

// NeedlessSlices takes held bundles, each with the shards whose slices are bad, or with nil if any may be. It returns those of which no
// shard would read a bad slice after restoring a kept checkpoint. It goes through all recent pushes, once for all the bundles.
func (v *View) NeedlessSlices(bad map[string][]uint32) (needless []string) {
	if len(bad) == 0 {
		return nil
	}
	// A bundle that gets no verdict is needed: the pushes of format 1 have no such rows.
	needed := map[string]bool{}
	for bundle := range bad {
		if v.isKeptForRefill(bundle) {
			needed[bundle] = false
		}
	}
	consider := func(epoch uint64, row []byte) {
		push := &wire.Push{}
		v.decode(row, push)
		for _, ref := range push.Bundles {
			if shards, ok := bad[ref.Object]; ok {
				needed[ref.Object] = needed[ref.Object] || v.wouldStage(push, epoch, shards)
			}
		}
	}
	for id, row := range v.under(in(tableSettled)) {
		consider(binary.BigEndian.Uint64(id), row)
	}
	const shardLen = 4
	for id, row := range v.under(in(tableFiled)) {
		consider(binary.BigEndian.Uint64(id[shardLen:]), row)
	}
	for _, queue := range v.backlog.byRepo {
		for _, push := range queue {
			for _, ref := range push.Push.Bundles {
				delete(needed, ref.Object)
			}
		}
	}
	for bundle, is := range needed {
		if !is {
			needless = append(needless, bundle)
		}
	}
	return needless
}

// wouldStage reports whether one of these shards, or with nil any, has a kept checkpoint from before a push that was settled at an epoch.
func (v *View) wouldStage(push *wire.Push, settled uint64, shards []uint32) bool {
	touched, err := push.ShardsIn(v.meta.Cluster.Live())
	if err != nil {
		v.check(err)
		return true
	}
	if shards != nil {
		touched.And(v.meta.Cluster.Live().Overlapping(roaring.BitmapOf(shards...)))
	}
	for _, shard := range touched.ToArray() {
		kept := v.Checkpoints(&shard)
		if parent, ok := v.meta.Cluster.LiveParent(shard); ok && len(kept) == 0 {
			kept = v.Checkpoints(&parent) // A half is cut from those.
		}
		if len(kept) == 0 || kept[len(kept)-1].Epoch < settled {
			return true
		}
	}
	return false
}

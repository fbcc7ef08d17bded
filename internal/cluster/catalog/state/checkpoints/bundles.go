package checkpoints

import (
	"encoding/binary"
	"iter"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// A push's bundles are needed until both checkpoints of every shard that it touches include it.
// Usually the log floor passes the push first, which proves that for all shards at once.
//
// If the object horizon gets there first, some shard is late with its checkpoints. A push that
// such a shard needs is then filed under that shard, to be reviewed when the shard moves on. The
// bundles of all other pushes are released.

// KeepBundles holds a settled push's bundles until no shard can need them.
func (t *Txn) KeepBundles(push *wire.Push) {
	if len(push.Bundles) == 0 {
		return
	}
	row := &wire.Push{Shards: push.Shards}
	for _, bundle := range push.Bundles {
		row.Bundles = append(row.Bundles, &wire.BundleRef{Object: bundle.Object})
	}
	t.rows.Put(settledKey(t.meta.Epoch, push.Seq), row)
}

func settledKey(epoch, seq uint64) rows.Key {
	return rows.In(rows.TableSettled).Epoch(epoch).Epoch(seq)
}

// MoveBundleHorizon looks at the pushes that the log floor, or else the object horizon, has passed.
func (t *Txn) MoveBundleHorizon() {
	m := t.meta
	wanted := max(m.LogFloor, min(m.ObjectHorizon, t.meta.ChoresDone()))
	horizon := t.entry.Reach(rows.TableSettled, m.BundleHorizon, t.entry.Reach(rows.TableUpdate, m.BundleHorizon, wanted))
	if horizon > m.BundleHorizon {
		t.thinUpdates(max(m.BundleHorizon, m.LogFloor), horizon)
		for k, value := range t.rows.Between(rows.In(rows.TableSettled).Epoch(m.BundleHorizon+1), rows.In(rows.TableSettled).Epoch(horizon+1)) {
			t.rows.Delete(k)
			t.releaseOrFile(k[1:], value)
		}
		m.BundleHorizon = horizon
	}
	t.reviewFiled()
}

// releaseOrFile takes a settled push, whose id begins with its epoch.
func (t *Txn) releaseOrFile(id rows.Key, row []byte) {
	push := &wire.Push{}
	t.rows.Decode(row, push)
	shards, err := push.ShardsIn(t.meta.Cluster.Live())
	if err != nil {
		t.rows.Check(err)
		return
	}
	epoch := binary.BigEndian.Uint64(id)
	for _, shard := range shards.ToArray() {
		if max(t.floors[shard], t.meta.LogFloor) < epoch {
			t.rows.Set(rows.In(rows.TableFiled).ID(shard).Raw(id), row)
			return
		}
	}
	for _, bundle := range push.Bundles {
		// The checkpoints that make it needless may not be archived yet. The snapshot horizon waits for that.
		t.objects.Release(bundle.Object)
	}
}

// setFloor records that a shard's checkpoints have moved on.
func (t *Txn) setFloor(shard uint32, epoch uint64) {
	t.floors[shard] = epoch
	t.askForReview(shard)
}

// askForReview has reviewFiled go through the pushes that are filed under a shard.
func (t *Txn) askForReview(shard uint32) {
	if t.rows.HasAny(rows.In(rows.TableFiled).ID(shard)) {
		t.rows.Set(rows.In(rows.TableReview).ID(shard), nil)
	}
}

// reviewFiled goes through the pushes that were filed under shards which have since moved on, a step at a time.
func (t *Txn) reviewFiled() {
	reviewed := 0
	for k := range t.rows.Under(rows.In(rows.TableReview)) {
		shard := rows.ReadID(k)
		filed := rows.In(rows.TableFiled).ID(shard)
		passed := filed.Epoch(t.floors[shard] + 1)
		if t.meta.IsRetired(shard) {
			passed = filed.End()
		}
		for row, value := range t.rows.Between(filed, passed) {
			if reviewed == t.entry.MaxStep(rows.TableFiled) {
				t.entry.CatchingUp = true
				return
			}
			reviewed++
			t.rows.Delete(row)
			t.releaseOrFile(row[len(filed):], value)
		}
		t.rows.Delete(rows.In(rows.TableReview).ID(shard))
	}
}

// FloorOf returns the epoch up to which the updates or the bundles that a shard had to apply may be gone.
func (v *View) FloorOf(kept *wire.Checkpoints) uint64 {
	return max(v.meta.LogFloor, min(v.meta.BundleHorizon, floor(kept)))
}

// NeedlessSlices returns the damaged bundles whose bad slices no shard would read after restoring a kept checkpoint.
// bad maps each held bundle to the shards whose slices are bad, or to nil if any slice may be. The call goes through
// all recent pushes once.
func (v *View) NeedlessSlices(bad map[string][]uint32) (needless []string) {
	if len(bad) == 0 {
		return nil
	}
	// A bundle that gets no verdict is needed: the pushes of format 1 have no such rows.
	needed := map[string]bool{}
	for bundle := range bad {
		if v.objects.IsKeptForRefill(bundle) {
			needed[bundle] = false
		}
	}
	consider := func(epoch uint64, row []byte) {
		push := &wire.Push{}
		v.rows.Decode(row, push)
		for _, ref := range push.Bundles {
			if shards, ok := bad[ref.Object]; ok {
				needed[ref.Object] = needed[ref.Object] || v.wouldStage(push, epoch, shards)
			}
		}
	}
	for id, row := range v.rows.Under(rows.In(rows.TableSettled)) {
		consider(binary.BigEndian.Uint64(id), row)
	}
	const shardLen = 4
	for id, row := range v.rows.Under(rows.In(rows.TableFiled)) {
		consider(binary.BigEndian.Uint64(id[shardLen:]), row)
	}
	for _, queue := range v.backlog.ByRepo {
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

// wouldStage reports whether any of some shards has a kept checkpoint from before a push that was settled at an epoch.
// If shards is nil, it considers all shards.
func (v *View) wouldStage(push *wire.Push, settled uint64, shards []uint32) bool {
	touched, err := push.ShardsIn(v.meta.Cluster.Live())
	if err != nil {
		v.rows.Check(err)
		return true
	}
	if shards != nil {
		touched.And(v.meta.Cluster.Live().Overlapping(roaring.BitmapOf(shards...)))
	}
	for _, shard := range touched.ToArray() {
		kept := v.Of(&shard)
		if parent, ok := v.meta.Cluster.LiveParent(shard); ok && len(kept) == 0 {
			kept = v.Of(&parent) // A half is cut from those.
		}
		if len(kept) == 0 || kept[len(kept)-1].Epoch < settled {
			return true
		}
	}
	return false
}

// PushesWithBundles yields each push whose bundles are held for shards. A settled push has only its bundles and shards
// filled in.
func (v *View) PushesWithBundles() iter.Seq[*wire.Push] {
	return func(yield func(*wire.Push) bool) {
		for _, queue := range v.backlog.ByRepo {
			for _, row := range queue {
				if !yield(row.Push) {
					return
				}
			}
		}
		for _, table := range []byte{rows.TableSettled, rows.TableFiled} {
			for _, row := range v.rows.Under(rows.In(table)) {
				push := &wire.Push{}
				v.rows.Decode(row, push)
				if !yield(push) {
					return
				}
			}
		}
	}
}

package placement

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/cluster/catalog/state/checkpoints"
	"github.com/spur-search/spur/internal/wire"
)

// A shard splits in three steps, and wire.Splits counts the shards that have taken each.
//
//  1. Begin. Its two halves become live, on the same processes. Each cuts its part out of the parent's
//     files, or one of its checkpoints, which it gets as seeds, and then follows the log like any shard.
//  2. Switch. Searches turn to the halves.
//  3. Retire. The parent's rows go, and gateways slice pushes for the halves.
//
// A number means one range of hashes for ever, and parent and halves all apply every push. So the time of a
// switch can't make an answer wrong, and it is the leader's choice alone. The other two steps can lose data, so the
// fold checks them again. Between them, whatever keeps or repairs data for a shard does so for each live one that overlaps it.

// MayBegin reports whether a shard's split may begin, given that the splits of all lower shards have begun.
func (v *View) MayBegin(shard uint32) bool {
	cluster := v.meta.Cluster
	isWanted := cluster.Shards+shard < cluster.Target()
	return isWanted && cluster.Slicing().Has(shard) && v.IsSound(shard)
}

// MayRetire reports whether a split shard may retire, given that all lower shards have. Its halves must be restorable
// without it.
func (v *View) MayRetire(shard uint32) bool {
	cluster := v.meta.Cluster
	for _, half := range cluster.Live().Halves(shard) {
		if len(v.checkpoints.Of(&half)) < checkpoints.KeptCheckpoints || !v.MayLoseParent(half) {
			return false
		}
	}
	return shard < cluster.Splits.GetSwitched()
}

// MayLoseParent reports whether no repair keeps a half's parent from going.
//
// Damage usually does. But a parent may be stuck for good on a loss that its halves are past, and would hold up
// backups and the log's floor. From format 6 it goes then, and its halves inherit what may heal a repository.
func (v *View) MayLoseParent(half uint32) bool {
	if v.meta.HasFormat(6) && v.someParentNeedsRepair() {
		return v.checkpoints.Renewal(&half) == nil
	}
	return v.IsSound(half)
}

// someParentNeedsRepair looks at all that searches have left, since parents retire in order.
func (v *View) someParentNeedsRepair() bool {
	splits := v.meta.Cluster.GetSplits()
	for parent := splits.GetRetired(); parent < splits.GetSwitched(); parent++ {
		if v.checkpoints.Renewal(&parent) != nil {
			return true
		}
	}
	return false
}

// IsSound reports whether a shard's checkpoints can be relied on, and no repository is damaged or has been since the snapshot horizon.
func (v *View) IsSound(shard uint32) bool {
	return !v.damage.Any() && !v.damage.HasRecentDamage() && v.checkpoints.Renewal(&shard) == nil
}

// AdvanceSplits takes as many of the leader's steps as are safe.
func (t *Txn) AdvanceSplits() {
	wanted := t.entry.Batch.Splits
	if wanted == nil || len(t.layout.Placements) == 0 {
		return
	}
	if t.meta.Cluster.Splits == nil {
		t.meta.Cluster.Splits = &wire.Splits{}
	}
	done := t.meta.Cluster.Splits
	for done.Retired < wanted.Retired && t.MayRetire(done.Retired) {
		t.retire(done.Retired)
		done.Retired++
	}
	done.Switched = max(done.Switched, min(wanted.Switched, done.Begun))
	for done.Begun < wanted.Begun && t.MayBegin(done.Begun) {
		t.beginSplit(done.Begun)
		done.Begun++
	}
	t.Reload()
}

// beginSplit places the halves beside their parent, so that every process keeps its load, its zone and its run of
// shards.
func (t *Txn) beginSplit(parent uint32) {
	beside := &wire.Placement{}
	t.rows.Get(placementKey(parent), beside)
	for i, half := range t.meta.Cluster.Live().Halves(parent) {
		placement := proto.CloneOf(beside)
		uploader := i % len(placement.Nodes) // Each uploads one half.
		placement.Shard, placement.Nodes = half, slices.Concat(placement.Nodes[uploader:], placement.Nodes[:uploader])
		t.rows.Put(placementKey(half), placement)
		t.checkpoints.InheritFloor(half, parent)
	}
}

// retire drops a parent's rows. While any damage is recent, its halves inherit the files that may heal a repository.
func (t *Txn) retire(parent uint32) {
	t.checkpoints.Retire(parent, t.damage.Any() || t.damage.HasRecentDamage())
	t.rows.Delete(placementKey(parent))
}

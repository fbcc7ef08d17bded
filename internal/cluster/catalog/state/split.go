package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/wire"
)

// A shard splits in three steps, and wire.Splits counts the shards that have taken each.
//
//  1. Begin. Its two halves become live, on the same processes. Each cuts its part out of one of the
//     parent's checkpoints, which it gets as seeds, and then follows the log like any shard.
//  2. Switch. Searches turn to the halves.
//  3. Retire. The parent's rows go, and gateways slice pushes for the halves.
//
// A number means one range of hashes for ever, and parent and halves all apply every push. So the time of a
// switch can't make an answer wrong, and it is the leader's choice alone. The other two steps can lose data, so the
// fold checks them again. Between them, whatever keeps or repairs data for a shard does so for each live one that overlaps it.

// MayBegin reports whether a shard's split may begin, once those of all lower shards have.
func (v *View) MayBegin(shard uint32) bool {
	cluster := v.meta.Cluster
	isWanted := cluster.Shards+shard < cluster.Target()
	return isWanted && cluster.Slicing().Has(shard) && v.IsSound(shard)
}

// MayRetire reports whether a shard may go, once all lower ones have. Its halves must be restorable without it.
func (v *View) MayRetire(shard uint32) bool {
	cluster := v.meta.Cluster
	for _, half := range cluster.Live().Halves(shard) {
		if len(v.Checkpoints(&half)) < keptCheckpoints || !v.MayLoseParent(half) {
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
	if v.HasFormat(6) && v.someParentNeedsRepair() {
		return v.Renewal(&half) == nil
	}
	return v.IsSound(half)
}

// someParentNeedsRepair looks at all that searches have left, since parents retire in order.
func (v *View) someParentNeedsRepair() bool {
	splits := v.meta.Cluster.GetSplits()
	for parent := splits.GetRetired(); parent < splits.GetSwitched(); parent++ {
		if v.Renewal(&parent) != nil {
			return true
		}
	}
	return false
}

// IsSound reports whether a shard's checkpoints can be relied on, and no repository is damaged or has been since the snapshot horizon.
func (v *View) IsSound(shard uint32) bool {
	return v.damage.current.IsEmpty() && !v.hasRecentDamage() && v.Renewal(&shard) == nil
}

// advanceSplits takes as many of the leader's steps as are safe.
func (t *txn) advanceSplits() {
	wanted := t.batch.Splits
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
	t.changeLayout()
}

// beginSplit places the halves beside their parent. That keeps every process's load, zone and run of shards as they are.
func (t *txn) beginSplit(parent uint32) {
	beside := &wire.Placement{}
	t.get(placementKey(parent), beside)
	for i, half := range t.meta.Cluster.Live().Halves(parent) {
		placement := proto.CloneOf(beside)
		uploader := i % len(placement.Nodes) // Each uploads one half.
		placement.Shard, placement.Nodes = half, slices.Concat(placement.Nodes[uploader:], placement.Nodes[:uploader])
		t.put(placementKey(half), placement)
		// The parent's floor moves on, and the half may have cut a checkpoint that is older by then.
		t.put(checkpointKey(&half), &wire.Checkpoints{InheritedFloor: t.floors[parent]})
		t.floors[half] = t.floors[parent]
	}
}

// retire drops a parent's rows. Its objects stay held until the snapshot horizon, which waits for the log's archive.
func (t *txn) retire(parent uint32) {
	if !t.damage.current.IsEmpty() || t.hasRecentDamage() {
		for _, half := range t.meta.Cluster.Live().Halves(parent) {
			t.inheritFiles(half, t.checkpointsRow(&parent))
		}
	}
	t.keepFiles(&wire.CommitCheckpoint{Shard: &parent})
	t.moveHolds(t.Checkpoints(&parent), &wire.Checkpoint{})
	t.delete(checkpointKey(&parent))
	t.delete(renewalKey(&parent))
	t.delete(placementKey(parent))
	delete(t.floors, parent)
	t.askForReview(parent)
}

// isRetired reports whether a shard has been split, and is gone.
func (v *View) isRetired(shard uint32) bool { return shard < v.meta.Cluster.GetSplits().GetRetired() }

// addSplit completes what a replica is told with what follows from splits.
func (v *View) addSplit(shard uint32, resp *wire.GetCheckpointsResponse) {
	cluster := v.meta.Cluster
	if parent, ok := cluster.LiveParent(shard); ok && cluster.Live().Has(shard) {
		resp.Seeds, resp.SeedsRenewal = v.Checkpoints(&parent), v.Renewal(&parent)
		// A replica that was cut from a seed starts there, and the log reaches back to that for the parent's sake.
		resp.LogFloor = min(resp.LogFloor, v.floorOf(v.checkpointsRow(&parent)))
		resp.SplitWaits = len(resp.List) < keptCheckpoints
	}
	if cluster.Live().Has(shard) {
		return
	}
	// A process asks about such a shard before it removes a folder of it. It hears the worst of those that have its range now.
	resp.LogFloor = v.meta.Epoch
	for heir := range cluster.Heirs(shard) {
		resp.LogFloor = min(resp.LogFloor, v.floorOf(v.checkpointsRow(&heir)))
		resp.Healing = resp.Healing || v.isHealing(heir)
		if renewal := v.Renewal(&heir); renewal != nil {
			resp.Renewal = renewal
		}
	}
}

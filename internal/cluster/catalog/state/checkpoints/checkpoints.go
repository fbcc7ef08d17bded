package checkpoints

import (
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// KeptCheckpoints is two, so that a damaged newest one isn't the only way back.
const KeptCheckpoints = 2

func checkpointKey(shard *uint32) rows.Key {
	if shard == nil {
		return rows.In(rows.TableCheckpoint)
	}
	return rows.In(rows.TableCheckpoint).ID(*shard)
}

// Of returns a shard's checkpoints, or with nil the catalog's, newest first.
func (v *View) Of(shard *uint32) []*wire.Checkpoint { return v.Row(shard).List }

// Row returns the stored row of a shard, or with nil of the catalog. The row is empty if there is none.
func (v *View) Row(shard *uint32) *wire.Checkpoints {
	row := &wire.Checkpoints{}
	v.rows.Get(checkpointKey(shard), row)
	return row
}

// After returns the checkpoints that would be kept after c, or why c would be refused.
func (v *View) After(c *wire.CommitCheckpoint) (*wire.Checkpoints, *api.Error) {
	if c.Shard != nil && v.meta.IsRetired(*c.Shard) {
		return nil, api.Errorf(api.CodeBaseMismatch, "Its halves take checkpoints now.", "shard %d has been split", *c.Shard)
	}
	row := v.Row(c.Shard)
	kept := row.List
	var parent *wire.Checkpoint
	if len(kept) > 0 {
		parent = kept[0]
	}
	source, earliest := parent, max(parent.GetEpoch(), row.InheritedFloor)
	if c.FromOlder && len(kept) == KeptCheckpoints {
		source = kept[KeptCheckpoints-1]
	}
	if c.Salvaged {
		if !v.Renewal(c.Shard).GetLost() {
			return nil, ErrNotLost(c.GetShard())
		}
		kept, earliest = nil, v.FloorOf(row)
	}
	whole, ok := c.Checkpoint.Whole(source)
	if !ok || c.Checkpoint.Parent != parent.GetId() || c.Checkpoint.Epoch < earliest {
		return nil, api.Errorf(api.CodeBaseMismatch, "Begin again from the newest checkpoint.", "another checkpoint came first")
	}
	// A replica that is this far back may yet find that its next entry was lost. What is mended or salvaged
	// comes from a kept checkpoint, so it is of this history however old it is.
	fromKept := c.Mended || c.Salvaged
	if c.Checkpoint.Epoch < v.meta.GenerationStart && !fromKept {
		return nil, fold.ErrStale("checkpoint")
	}
	for part := range c.Checkpoint.Parts() { // A kept one holds those that are inherited.
		if v.objects.Collectable(part) {
			return nil, fold.ErrStale("checkpoint")
		}
	}
	list := slices.Insert(kept, 0, whole)
	if len(list) < KeptCheckpoints {
		return &wire.Checkpoints{List: list, InheritedFloor: row.InheritedFloor}, nil
	}
	return &wire.Checkpoints{List: list[:KeptCheckpoints]}, nil
}

// Commit makes a checkpoint the newest of its shard or of the catalog, and releases the oldest.
func (t *Txn) Commit(c *wire.CommitCheckpoint) *api.Error {
	kept, err := t.After(c)
	if err != nil {
		return err
	}
	kept.KeptFiles = t.keepFiles(c)
	t.moveHolds(t.Of(c.Shard)[len(kept.List)-1:], kept.List[0])
	if c.Shard != nil {
		kept.List[0].LastRepo = t.meta.LastRepo
	}
	if c.Salvaged {
		t.meta.LastLoss = t.meta.Epoch
	}
	t.rows.Put(checkpointKey(c.Shard), kept)
	t.changeRenewal(c.Shard, func(row *wire.Renewal) { row.Lost = false })
	if c.Shard != nil {
		t.setFloor(*c.Shard, floor(kept))
	}
	return nil
}

// moveHolds holds the parts of a new checkpoint, and releases the parts of the dropped checkpoints. A part that is in
// both keeps its hold, so its row isn't written.
func (t *Txn) moveHolds(dropped []*wire.Checkpoint, added *wire.Checkpoint) {
	spare := map[string]int{}
	for _, c := range dropped {
		for part := range c.Parts() {
			spare[part]++
		}
	}
	for part := range added.Parts() {
		if spare[part] > 0 {
			spare[part]--
		} else {
			t.objects.Hold(part, 0)
		}
	}
	for _, c := range dropped {
		for part := range c.Parts() {
			if spare[part] > 0 {
				spare[part]--
				t.objects.Release(part)
			}
		}
	}
}

// floor returns the epoch up to which the log isn't needed to restore from any of these checkpoints.
func floor(kept *wire.Checkpoints) uint64 {
	if len(kept.List) < KeptCheckpoints {
		return kept.InheritedFloor
	}
	return kept.List[KeptCheckpoints-1].Epoch
}

// LoadFloors returns the epoch of each shard's older checkpoint.
func LoadFloors(r *rows.Reader) map[uint32]uint64 {
	floors := map[uint32]uint64{}
	for shard, value := range r.Under(rows.In(rows.TableCheckpoint)) {
		if len(shard) > 0 {
			kept := &wire.Checkpoints{}
			r.Decode(value, kept)
			floors[rows.ReadID(shard)] = floor(kept)
		}
	}
	return floors
}

// InheritFloor starts a new half at its parent's floor. The parent's floor moves on, and the half may have cut a
// checkpoint that is older by then.
func (t *Txn) InheritFloor(half, parent uint32) {
	t.rows.Put(checkpointKey(&half), &wire.Checkpoints{InheritedFloor: t.floors[parent]})
	t.floors[half] = t.floors[parent]
}

// Retire drops the checkpoints of a shard that has been split. Their objects stay held until the snapshot
// horizon, which waits for the log's archive. With passOnFiles, the halves keep the parent's segments.
func (t *Txn) Retire(parent uint32, passOnFiles bool) {
	if passOnFiles {
		for _, half := range t.meta.Cluster.Live().Halves(parent) {
			t.inheritFiles(half, t.Row(&parent))
		}
	}
	t.keepFiles(&wire.CommitCheckpoint{Shard: &parent})
	t.moveHolds(t.Of(&parent), &wire.Checkpoint{})
	t.rows.Delete(checkpointKey(&parent))
	t.rows.Delete(renewalKey(&parent))
	delete(t.floors, parent)
	t.askForReview(parent)
}

// LowestFloor returns the epoch up to which no live shard needs the log, or limit if that is lower.
func (t *Txn) LowestFloor(limit uint64) uint64 {
	for shard := range t.meta.Cluster.Live().All() {
		limit = min(limit, t.floors[shard])
	}
	return limit
}

// CatalogFloor returns the epoch up to which neither of the catalog's checkpoints needs the log.
func (v *View) CatalogFloor() uint64 { return floor(v.Row(nil)) }

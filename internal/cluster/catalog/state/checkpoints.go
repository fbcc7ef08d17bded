package state

import (
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// keptCheckpoints is two, so that a damaged newest one isn't the only way back.
const keptCheckpoints = 2

func checkpointKey(shard *uint32) key {
	if shard == nil {
		return in(tableCheckpoint)
	}
	return in(tableCheckpoint).id(*shard)
}

// Checkpoints returns a shard's checkpoints, or with nil the catalog's, newest first.
func (v *View) Checkpoints(shard *uint32) []*wire.Checkpoint { return v.checkpointsRow(shard).List }

func (v *View) checkpointsRow(shard *uint32) *wire.Checkpoints {
	row := &wire.Checkpoints{}
	v.get(checkpointKey(shard), row)
	return row
}

// CheckpointsAfter returns the checkpoints that would be kept after c, or why c would be refused.
func (v *View) CheckpointsAfter(c *wire.CommitCheckpoint) (*wire.Checkpoints, *api.Error) {
	if c.Shard != nil && v.isRetired(*c.Shard) {
		return nil, api.Errorf(api.CodeBaseMismatch, "Its halves take checkpoints now.", "shard %d has been split", *c.Shard)
	}
	row := v.checkpointsRow(c.Shard)
	kept := row.List
	var parent *wire.Checkpoint
	if len(kept) > 0 {
		parent = kept[0]
	}
	source, earliest := parent, max(parent.GetEpoch(), row.InheritedFloor)
	if c.FromOlder && len(kept) == keptCheckpoints {
		source = kept[keptCheckpoints-1]
	}
	if c.Salvaged {
		if !v.Renewal(c.Shard).GetLost() {
			return nil, errNotLost(c.GetShard())
		}
		kept, earliest = nil, v.floorOf(row)
	}
	whole, ok := c.Checkpoint.Whole(source)
	if !ok || c.Checkpoint.Parent != parent.GetId() || c.Checkpoint.Epoch < earliest {
		return nil, api.Errorf(api.CodeBaseMismatch, "Begin again from the newest checkpoint.", "another checkpoint came first")
	}
	// A replica that is this far back may yet find that its next entry was lost. What is mended or salvaged
	// comes from a kept checkpoint, so it is of this history however old it is.
	fromKept := c.Mended || c.Salvaged
	if c.Checkpoint.Epoch < v.meta.GenerationStart && !fromKept {
		return nil, errStale("checkpoint")
	}
	for part := range c.Checkpoint.Parts() { // A kept one holds those that are inherited.
		if v.Collectable(part) {
			return nil, errStale("checkpoint")
		}
	}
	list := slices.Insert(kept, 0, whole)
	if len(list) < keptCheckpoints {
		return &wire.Checkpoints{List: list, InheritedFloor: row.InheritedFloor}, nil
	}
	return &wire.Checkpoints{List: list[:keptCheckpoints]}, nil
}

func (t *txn) commitCheckpoint(c *wire.CommitCheckpoint) *api.Error {
	kept, err := t.CheckpointsAfter(c)
	if err != nil {
		return err
	}
	kept.KeptFiles = t.keepFiles(c)
	t.moveHolds(t.Checkpoints(c.Shard)[len(kept.List)-1:], kept.List[0])
	if c.Shard != nil {
		kept.List[0].LastRepo = t.meta.LastRepo
	}
	if c.Salvaged {
		t.meta.LastLoss = t.meta.Epoch
	}
	if c.Salvaged && t.HasFormat(6) {
		t.keepBundlesOf(c.GetShard())
	}
	t.put(checkpointKey(c.Shard), kept)
	t.changeRenewal(c.Shard, func(row *wire.Renewal) { row.Lost = false })
	if c.Shard != nil {
		t.setFloor(*c.Shard, floor(kept))
	}
	return nil
}

// moveHolds holds the parts of a new checkpoint, and lets go of those of the dropped ones.
// Where a part is in both, the hold passes from one to the other, and no row is touched.
func (t *txn) moveHolds(dropped []*wire.Checkpoint, added *wire.Checkpoint) {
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
			t.hold(holdsOn(part), &wire.Hold{})
		}
	}
	for _, c := range dropped {
		for part := range c.Parts() {
			if spare[part] > 0 {
				spare[part]--
				t.later(tableAtHorizon, choreRelease, holdsOn(part))
			}
		}
	}
}

// floor returns the epoch up to which the log isn't needed to restore from any of these checkpoints.
func floor(kept *wire.Checkpoints) uint64 {
	if len(kept.List) < keptCheckpoints {
		return kept.InheritedFloor
	}
	return kept.List[keptCheckpoints-1].Epoch
}

func (s *State) loadFloors(r *rows) {
	for shard, value := range r.under(in(tableCheckpoint)) {
		if len(shard) > 0 {
			kept := &wire.Checkpoints{}
			r.decode(value, kept)
			s.floors[readID(shard)] = floor(kept)
		}
	}
}

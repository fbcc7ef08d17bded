package recovery

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

// changes is where a state may need more than the last one that the target was given whole. An object gains its first hold
// only by a command that names it, so the entries between the two tell, and a pass costs as much as they do.
type changes struct {
	objects map[string]bool
	// shards holds those that have taken a checkpoint.
	shards map[uint32]bool
}

func newChanges() *changes { return &changes{objects: map[string]bool{}, shards: map[uint32]bool{}} }

// note takes a command that v has applied.
func (ch *changes) note(v *state.View, cmd *wire.Command) {
	for _, name := range v.Objects.HeldObjectsOf(cmd) {
		ch.objects[name] = true
	}
	if commit := cmd.GetCommitCheckpoint(); commit != nil && commit.Shard != nil {
		ch.shards[*commit.Shard] = true
	}
}

// objectsToCopy yields the held objects that a pass must look at, in order.
func (c *copier) objectsToCopy(ctx context.Context, v *state.View) iter.Seq[string] {
	if c.changes == nil {
		return heldObjects(ctx, v)
	}
	names := slices.Sorted(maps.Keys(c.changes.objects))
	return slices.Values(slices.DeleteFunc(names, func(name string) bool { return !v.Objects.IsHeld(name) }))
}

// shardsToCopy yields the shards whose checkpoints a pass must look at.
func (c *copier) shardsToCopy(v *state.View) iter.Seq[uint32] {
	shards := v.Meta().Cluster.Live().List()
	return slices.Values(slices.DeleteFunc(slices.Clone(shards), func(shard uint32) bool { return c.changes != nil && !c.changes.shards[shard] }))
}

// catalogToCopy returns the catalog's own newest checkpoint, if it has one. That only saves storing its files anew
// for the backup's, so a backup can do without it, and a follower does.
func (c *copier) catalogToCopy(v *state.View) []*wire.Checkpoint {
	if c.changes != nil {
		return nil
	}
	kept := v.Checkpoints.Of(nil)
	return kept[:min(1, len(kept))]
}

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
// A nil one stands for all of a state.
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
func (ch *changes) objectsToCopy(ctx context.Context, v *state.View) iter.Seq[string] {
	if ch == nil {
		return heldObjects(ctx, v)
	}
	names := slices.Sorted(maps.Keys(ch.objects))
	return slices.Values(slices.DeleteFunc(names, func(name string) bool { return !v.Objects.IsHeld(name) }))
}

// shardsToCopy yields the shards whose checkpoints a pass must look at.
func (ch *changes) shardsToCopy(v *state.View) iter.Seq[uint32] {
	shards := v.Meta().Cluster.Live().List()
	return slices.Values(slices.DeleteFunc(slices.Clone(shards), func(shard uint32) bool { return ch != nil && !ch.shards[shard] }))
}

// catalogToCopy returns the catalog's own newest checkpoint, if it has one. That only saves storing its files anew
// for the backup's, so a backup can do without it, and a follower does.
func (ch *changes) catalogToCopy(v *state.View) []*wire.Checkpoint {
	if ch != nil {
		return nil
	}
	kept := v.Checkpoints.Of(nil)
	return kept[:min(1, len(kept))]
}

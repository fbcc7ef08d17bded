package checkpoints

import (
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// CommitBeforeFormat4 is Commit for formats 1 to 3.
func (t *Txn) CommitBeforeFormat4(c *wire.CommitCheckpoint) *api.Error {
	kept, err := t.After(c)
	if err != nil {
		return err
	}
	if !t.meta.HasFormat(3) && !c.Mended && c.Checkpoint.Epoch < t.meta.GenerationStart {
		return fold.ErrStale("checkpoint")
	}
	dropped := t.Of(c.Shard)[len(kept.List)-1:]
	if err := t.Commit(c); err != nil || t.meta.HasFormat(2) {
		return err
	}
	// In format 1 a hold didn't pass from one checkpoint to the next.
	row := t.Row(c.Shard)
	parts := slices.Sorted(row.List[0].Parts())
	for _, old := range dropped {
		for part := range old.Parts() {
			if _, isShared := slices.BinarySearch(parts, part); isShared {
				t.objects.Hold(part, 0)
				t.objects.Release(part)
			}
		}
	}
	row.List[0].LastRepo = 0
	t.rows.Put(checkpointKey(c.Shard), row)
	return nil
}

// ReleaseBundlesAtFloor replaces the rows of settled pushes, which format 1 lacked, with chores.
func (t *Txn) ReleaseBundlesAtFloor() {
	for k, value := range t.rows.Written(rows.TableSettled) {
		push := &wire.Push{}
		t.rows.Decode(value, push)
		for _, bundle := range push.Bundles {
			t.objects.ReleaseAtFloor(bundle.Object)
		}
		t.rows.Delete(k)
	}
}

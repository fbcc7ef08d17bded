package checkpoints

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// Damage to a checkpoint or a bundle is repaired by taking new checkpoints, until no
// kept one has the bad file or needs the bundle. The wish for them is kept in the log,
// so it holds for whichever process uploads next.

func renewalKey(shard *uint32) rows.Key {
	return rows.In(rows.TableRenewal).Raw(checkpointKey(shard)[1:])
}

// Renewal returns why a shard, or with nil the catalog, needs a new checkpoint, or nil if it doesn't.
func (v *View) Renewal(shard *uint32) *wire.Renewal {
	if row := (&wire.Renewal{}); v.rows.Get(renewalKey(shard), row) {
		return row
	}
	return nil
}

// Renewing counts the shards, and the catalog, that need a new checkpoint.
func (v *View) Renewing() (count uint32) {
	for range v.rows.Under(rows.In(rows.TableRenewal)) {
		count++
	}
	return count
}

// ErrNotLost refuses a step of a salvage, for a shard that can still be restored.
func ErrNotLost(shard uint32) *api.Error {
	return api.Errorf(api.CodeBaseMismatch, "Restore from its newest checkpoint.", "shard %d isn't lost", shard)
}

// Renew asks some shards for new checkpoints. If the command names no shard, it asks the catalog.
func (t *Txn) Renew(c *wire.RenewCheckpoints) {
	ask := func(row *wire.Renewal) {
		row.BadFiles = slices.Compact(slices.Sorted(slices.Values(append(row.BadFiles, c.BadFiles...))))
		row.Through = max(row.Through, min(c.Through, t.meta.Epoch))
		row.ByAnyReplica = row.ByAnyReplica || c.ByAnyReplica
	}
	if len(c.Shards) == 0 {
		t.changeRenewal(nil, ask)
	}
	// A bundle's slices may be numbered for an ancestor, and a half is repaired by a new checkpoint of its parent too.
	for _, shard := range t.meta.Cluster.Live().Overlapping(roaring.BitmapOf(c.Shards...)).ToArray() {
		t.changeRenewal(&shard, ask)
	}
}

// LoseShards records the leader's finding that no copy of some shards is whole.
func (t *Txn) LoseShards() {
	for _, shard := range t.entry.Batch.LostShards {
		t.changeRenewal(&shard, func(row *wire.Renewal) { row.Lost = true })
	}
}

// RenewUnstored asks for checkpoints past this entry, of shards whose replicas may have content that the store can't give.
func (t *Txn) RenewUnstored(shards *roaring.Bitmap) {
	for _, shard := range t.meta.Cluster.Live().Overlapping(shards).ToArray() {
		t.changeRenewal(&shard, func(row *wire.Renewal) { row.Through, row.Unstored = t.meta.Epoch, t.meta.Epoch })
		t.entry.Update.Unstored = true
	}
}

// changeRenewal edits a row, and keeps only as much of it as still bears on the kept checkpoints.
func (t *Txn) changeRenewal(shard *uint32, change func(*wire.Renewal)) {
	row, kept := &wire.Renewal{}, t.Of(shard)
	existed := t.rows.Get(renewalKey(shard), row)
	change(row)
	row.BadFiles = slices.DeleteFunc(row.BadFiles, func(id string) bool { return !wire.ListsFile(kept, id) })
	if len(kept) > 0 && kept[len(kept)-1].Epoch > row.Through {
		row.Through, row.Unstored = 0, 0
	}
	if len(row.BadFiles) == 0 && row.Through == 0 && !row.Lost {
		if existed {
			t.rows.Delete(renewalKey(shard))
		}
		return
	}
	t.rows.Put(renewalKey(shard), row)
	if shard != nil {
		t.entry.Update.Renew = append(t.entry.Update.Renew, *shard)
	}
}

package state

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/wire"
)

// Damage to a checkpoint or a bundle is repaired by taking new checkpoints, until no
// kept one has the bad file or needs the bundle. The wish for them is kept in the log,
// so it holds for whichever process uploads next.

func renewalKey(shard *uint32) key { return in(tableRenewal).raw(checkpointKey(shard)[1:]) }

// Renewal returns why a shard, or with nil the catalog, needs a new checkpoint, or nil if it doesn't.
func (v *View) Renewal(shard *uint32) *wire.Renewal {
	if row := (&wire.Renewal{}); v.get(renewalKey(shard), row) {
		return row
	}
	return nil
}

// Renewing counts the shards, and the catalog, that need a new checkpoint.
func (v *View) Renewing() (count uint32) {
	for range v.under(in(tableRenewal)) {
		count++
	}
	return count
}

// maxHashesSent is 2 MiB, and reaches back 87 minutes at the log's fastest pace.
const maxHashesSent = 1 << 18

// GetCheckpoints tells a replica what it can restore from, and what it may go on without.
func (v *View) GetCheckpoints(req *wire.GetCheckpointsRequest) *wire.GetCheckpointsResponse {
	row := v.checkpointsRow(&req.Shard)
	resp := &wire.GetCheckpointsResponse{
		List: row.List, Renewal: v.Renewal(&req.Shard), LogFloor: v.floorOf(row), LastLoss: v.meta.LastLoss,
		Head: v.meta.Epoch, HeadHash: shortHash(v.meta), History: v.meta.Cluster.History(), StoreMarker: v.meta.StoreMarker, Format: v.meta.Format,
		AnyDamaged: !v.damage.current.IsEmpty(), Healing: v.isHealing(req.Shard), KeptFiles: row.KeptFiles, DamageIsOld: !v.hasRecentDamage(),
	}
	v.addSplit(req.Shard, resp)
	resp.HeadWriter = archive.WriterOf(v.meta.Leader)
	if req.Writer != 0 {
		resp.WriterEnd = v.writerEnd(req.Writer)
	}
	if req.WithHashes {
		resp.Hashes = v.table.Hashes(v.meta.Epoch, maxHashesSent)
	}
	if req.WithDamaged {
		resp.Damaged = wire.EncodeBitmap(v.damage.current.Clone()) // Encoding packs it, and readers share it.
	}
	for _, push := range req.Unreadable {
		if v.GivenUp(push) {
			resp.GivenUp = append(resp.GivenUp, push.Seq)
		}
	}
	return resp
}

func errNotLost(shard uint32) *api.Error {
	return api.Errorf(api.CodeBaseMismatch, "Restore from its newest checkpoint.", "shard %d isn't lost", shard)
}

func (t *txn) renewCheckpoints(c *wire.RenewCheckpoints) {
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

// loseShards records the leader's finding that no copy of some shards is whole.
func (t *txn) loseShards() {
	for _, shard := range t.batch.LostShards {
		t.changeRenewal(&shard, func(row *wire.Renewal) { row.Lost = true })
	}
}

// renewUnstored asks for checkpoints past this entry, of shards whose replicas may have content that the store can't give.
func (t *txn) renewUnstored(shards *roaring.Bitmap) {
	for _, shard := range t.meta.Cluster.Live().Overlapping(shards).ToArray() {
		t.changeRenewal(&shard, func(row *wire.Renewal) { row.Through, row.Unstored = t.meta.Epoch, t.meta.Epoch })
		t.update.Unstored = true
	}
}

// changeRenewal edits a row, and keeps only as much of it as still bears on the kept checkpoints.
func (t *txn) changeRenewal(shard *uint32, change func(*wire.Renewal)) {
	row, kept := &wire.Renewal{}, t.Checkpoints(shard)
	existed := t.get(renewalKey(shard), row)
	change(row)
	row.BadFiles = slices.DeleteFunc(row.BadFiles, func(id string) bool { return !wire.ListsFile(kept, id) })
	if len(kept) > 0 && kept[len(kept)-1].Epoch > row.Through {
		row.Through, row.Unstored = 0, 0
	}
	if len(row.BadFiles) == 0 && row.Through == 0 && !row.Lost {
		if existed {
			t.delete(renewalKey(shard))
		}
		return
	}
	t.put(renewalKey(shard), row)
	if shard != nil {
		t.update.Renew = append(t.update.Renew, *shard)
	}
}

package state

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/checkpoints"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/wire"
)

// maxHashesSent is 2 MiB, and reaches back 87 minutes at the log's fastest pace.
const maxHashesSent = 1 << 18

// GetCheckpoints tells a replica what it can restore from, and what it may go on without.
func (v *View) GetCheckpoints(req *wire.GetCheckpointsRequest) *wire.GetCheckpointsResponse {
	row := v.Checkpoints.Row(&req.Shard)
	resp := &wire.GetCheckpointsResponse{
		List: row.List, Renewal: v.Checkpoints.Renewal(&req.Shard), LogFloor: v.Checkpoints.FloorOf(row), LastLoss: v.meta.LastLoss,
		Head: v.meta.Epoch, HeadHash: fold.ShortHash(v.meta), History: v.meta.Cluster.History(), StoreMarker: v.meta.StoreMarker, Format: v.meta.Format,
		AnyDamaged: v.Damage.Any(), Healing: v.Damage.IsHealing(req.Shard), KeptFiles: row.KeptFiles, DamageIsOld: !v.Damage.HasRecentDamage(),
	}
	v.addSplit(req.Shard, resp)
	resp.HeadWriter = archive.WriterOf(v.meta.Leader)
	if req.Writer != 0 {
		resp.WriterEnd = v.Lineage.WriterEnd(req.Writer)
	}
	if req.WithHashes {
		resp.Hashes = v.table.Hashes(v.meta.Epoch, maxHashesSent)
	}
	if req.WithDamaged {
		resp.Damaged = v.Damage.Encode()
	}
	if req.WithHolders {
		resp.Holders = v.Placement.Map().UpWith(req.Shard)
	}
	for _, push := range req.Unreadable {
		if v.Damage.GivenUp(push) {
			resp.GivenUp = append(resp.GivenUp, push.Seq)
		}
	}
	return resp
}

// addSplit completes what a replica is told with what follows from splits.
func (v *View) addSplit(shard uint32, resp *wire.GetCheckpointsResponse) {
	cluster := v.meta.Cluster
	if parent, ok := cluster.LiveParent(shard); ok && cluster.Live().Has(shard) {
		resp.Seeds, resp.SeedsRenewal = v.Checkpoints.Of(&parent), v.Checkpoints.Renewal(&parent)
		// A replica that was cut from a seed starts there, and the log reaches back to that for the parent's sake.
		resp.LogFloor = min(resp.LogFloor, v.Checkpoints.FloorOf(v.Checkpoints.Row(&parent)))
		resp.SplitWaits = len(resp.List) < checkpoints.KeptCheckpoints
	}
	if cluster.Live().Has(shard) {
		return
	}
	// A process asks about a shard that is gone before it removes the shard's folder. The answer combines the worst
	// states of the shards that have its range now.
	resp.LogFloor = v.meta.Epoch
	for heir := range cluster.Heirs(shard) {
		resp.LogFloor = min(resp.LogFloor, v.Checkpoints.FloorOf(v.Checkpoints.Row(&heir)))
		resp.Healing = resp.Healing || v.Damage.IsHealing(heir)
		if renewal := v.Checkpoints.Renewal(&heir); renewal != nil {
			resp.Renewal = renewal
		}
	}
}

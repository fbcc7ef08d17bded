package catalog

import (
	"slices"

	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

// overlap is an entry that the leader is still applying while it appends the next.
//
// The next is then decided from a state that lacks it. That is as safe as one entry of twice the size, since decisions never
// see the commands of their own entry either. Two things differ. A decision of the first would be made again, so the
// only one that it may carry is which pushes to publish, and the next leaves those out. And the catalog's
// checkpoint must be judged exactly as the fold will judge it, for its anchor, so that command waits for an entry that overlaps none.
type overlap struct {
	log.Position
	published []uint64
	applied   chan struct{}
}

func mayOverlap(batch *wire.Batch) bool {
	decisions := len(batch.Nodes) + len(batch.Placements) + len(batch.ForgetNodes) + len(batch.LostPushes) + len(batch.LostShards)
	return decisions == 0 && batch.Splits == nil && batch.StoreMarker == nil && !batch.Closed && !raisesFormat(batch)
}

// unpublished returns those of some pushes that the entry doesn't publish.
func (o *overlap) unpublished(seqs []uint64) []uint64 {
	return slices.DeleteFunc(seqs, func(seq uint64) bool {
		_, found := slices.BinarySearch(o.published, seq)
		return found
	})
}

package ingest

import (
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

// These are about the bytes of a shard's rows, apart from the path.
const (
	addWeight, removeWeight = 256, 84
	// textPerWeight follows from a row of 8 bytes for each block, whose lines have 1 KB or more on average.
	textPerWeight = 128
)

// pushWeight measures the work of publishing a push, so that the leader can let heavy pushes through a few at a time.
// It depends on the push alone, and tells nothing of what others have stored.
type pushWeight struct {
	layout  sharding.Layout
	byShard map[uint32]uint64
	sums    wire.TableGrowth
}

func newPushWeight(layout sharding.Layout) *pushWeight {
	return &pushWeight{layout: layout, byShard: map[uint32]uint64{}}
}

func (w *pushWeight) add(f file) {
	w.count(f.Blob, addWeight+min(len(f.Path), limits.OrdinaryPathBytes)+len(f.content)/textPerWeight)
}

func (w *pushWeight) remove(old tree.Entry) {
	w.count(old.Blob, removeWeight+min(len(old.Path), limits.OrdinaryPathBytes))
}

func (w *pushWeight) count(id blob.ID, bytes int) {
	shard := w.layout.ShardOf(id)
	w.byShard[shard] += uint64(bytes)
	w.sums.Total += uint64(bytes)
	w.sums.PerShard = max(w.sums.PerShard, w.byShard[shard])
}

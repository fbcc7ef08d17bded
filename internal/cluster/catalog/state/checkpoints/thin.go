package checkpoints

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// A shard that takes no checkpoints holds the log floor back, since its acknowledged pushes exist only in the log. That
// shard doesn't need the pushes to other shards, so they leave the updates when their bundles are released.

// thinUpdates drops from the updates in (after, through] the pushes that no shard needs any longer.
func (t *Txn) thinUpdates(after, through uint64) {
	if after >= through {
		return
	}
	live, behind := t.meta.Cluster.Live(), roaring.New()
	for shard := range live.All() {
		if t.floors[shard] < through {
			behind.Add(shard)
		}
	}
	// With none behind, the log floor is about to drop these updates whole. With all behind, each push is needed.
	if behind.IsEmpty() || behind.GetCardinality() == uint64(live.Len()) {
		return
	}
	needless := func(push *wire.Push) bool {
		shards, err := push.ShardsIn(live)
		t.rows.Check(err)
		return !shards.Intersects(behind)
	}
	onlyFor := behind.ToArray()
	for k, value := range t.rows.Between(rows.In(rows.TableUpdate).Epoch(after+1), rows.In(rows.TableUpdate).Epoch(through+1)) {
		update := &wire.Update{}
		t.rows.Decode(value, update)
		update.Accepted = slices.DeleteFunc(update.Accepted, needless)
		update.Published = slices.DeleteFunc(update.Published, func(seq uint64) bool {
			push := &wire.Push{}
			return t.rows.Get(settledKey(update.Epoch, seq), push) && needless(push)
		})
		update.OnlyFor = onlyFor
		if update.SizeVT() < len(value) {
			t.rows.Put(k, update)
		}
	}
}

package state

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/wire"
)

// ShardsOf returns a superset of the shards that hold a repository's files.
func ShardsOf(repo *wire.Repo) sharding.Set { return repo.GetShards() }

// FewerShards encodes the shards of a layout that a repository occupies, if they are at most half of those that it is recorded on.
func FewerShards(repo *wire.Repo, layout sharding.Layout, occupied *roaring.Bitmap) []byte {
	if 2*occupied.GetCardinality() > ShardsOf(repo).In(layout.Span).GetCardinality() {
		return nil
	}
	return wire.EncodeBitmap(occupied)
}

// shardsToKeep returns which of a repository's shards stay in its set as it takes a push. The set must
// cover the indexed commit and every pending one, so it shrinks only if this push follows the indexed commit.
func (t *txn) shardsToKeep(repo *wire.Repo, c *wire.Accept) *roaring.Bitmap {
	layout := t.meta.Cluster.Slicing()
	kept := ShardsOf(repo).In(layout.Span)
	if len(c.Occupied) == 0 || c.Replaces || len(t.pushes.byRepo[repo.Id]) > 0 {
		return kept
	}
	if occupied, err := wire.DecodeBitmap(c.Occupied); err == nil {
		kept.And(layout.Overlapping(occupied))
		repo.ShardsShrunk = t.meta.Epoch
	}
	return kept
}

// mayHold reports whether a shard may have a repository's files, at any epoch that the log reaches back to.
func (t *txn) mayHold(shard uint32, repo *wire.Repo) bool {
	return ShardsOf(repo).In(t.meta.Cluster.Live()).Contains(shard) || repo.ShardsShrunk > t.meta.LogFloor
}

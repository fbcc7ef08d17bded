package repos

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/wire"
)

// ShardsOf returns a superset of the shards that hold a repository's files.
func ShardsOf(repo *wire.Repo) sharding.Set { return repo.GetShards() }

// FewerShards encodes the shards that a repository occupies, if they are at most half of the shards that its row lists.
// Otherwise it returns nil.
func FewerShards(repo *wire.Repo, layout sharding.Layout, occupied *roaring.Bitmap) []byte {
	if 2*occupied.GetCardinality() > ShardsOf(repo).In(layout.Span).GetCardinality() {
		return nil
	}
	return wire.EncodeBitmap(occupied)
}

// MayHold reports whether a shard may have a repository's files, at any epoch that the log reaches back to.
func (v *View) MayHold(shard uint32, repo *wire.Repo) bool {
	return ShardsOf(repo).In(v.meta.Cluster.Live()).Contains(shard) || repo.ShardsShrunk > v.meta.LogFloor
}

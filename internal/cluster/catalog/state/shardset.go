package state

import (
	"encoding/binary"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/wire"
)

// A repository's shards are its row's largest field, so they are stored in the
// shorter of two forms. Of 2,000 shards that is at most 251 bytes; Roaring takes up to 4,016.
const (
	asGaps = iota // a uvarint for each shard: its distance from the one before
	asBits        // a bit for each shard, lowest first
)

func encodeShards(shards *roaring.Bitmap) []byte {
	if shards.IsEmpty() {
		return nil
	}
	list := shards.ToArray()
	gaps, dense := make([]byte, 1, 1+2*len(list)), make([]byte, 2+shards.Maximum()/8)
	gaps[0], dense[0] = asGaps, asBits
	var last uint32
	for _, shard := range list {
		gaps, last = binary.AppendUvarint(gaps, uint64(shard-last)), shard
		dense[1+shard/8] |= 1 << (shard % 8)
	}
	if len(dense) < len(gaps) {
		return dense
	}
	return gaps
}

func decodeShards(raw []byte) *roaring.Bitmap {
	if len(raw) == 0 {
		return roaring.New()
	}
	if raw[0] == asBits {
		words := make([]uint64, (len(raw)+7)/8)
		for i, b := range raw[1:] {
			words[i/8] |= uint64(b) << (i % 8 * 8)
		}
		return roaring.FromDense(words, false)
	}
	shards := make([]uint32, 0, len(raw))
	var shard uint32
	for gap, n := binary.Uvarint(raw[1:]); n > 0; gap, n = binary.Uvarint(raw[1:]) {
		shard += uint32(gap)
		shards = append(shards, shard)
		raw = raw[n:]
	}
	return roaring.BitmapOf(shards...)
}

// FewerShards encodes the shards that a repository occupies, if they are at most half of those that it is recorded on.
func FewerShards(repo *wire.Repo, occupied *roaring.Bitmap) []byte {
	if 2*occupied.GetCardinality() > ShardsOf(repo).GetCardinality() {
		return nil
	}
	return wire.EncodeBitmap(occupied)
}

// shardsToKeep returns which of a repository's shards stay in its set as it takes a push. The set must
// cover the indexed commit and every pending one, so it shrinks only if this push follows the indexed commit.
func (t *txn) shardsToKeep(repo *wire.Repo, c *wire.Accept) *roaring.Bitmap {
	kept := decodeShards(repo.Shards)
	if len(c.Occupied) == 0 || c.Replaces || len(t.pushes.byRepo[repo.Id]) > 0 {
		return kept
	}
	if occupied, err := wire.DecodeBitmap(c.Occupied); err == nil {
		kept.And(occupied)
		repo.ShardsShrunk = t.meta.Epoch
	}
	return kept
}

// mayHold reports whether a shard may have a repository's files, at any epoch that the log reaches back to.
func (t *txn) mayHold(shard uint32, repo *wire.Repo) bool {
	return ShardsOf(repo).Contains(shard) || repo.ShardsShrunk > t.meta.LogFloor
}

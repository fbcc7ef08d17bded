package sharding

import (
	"encoding/binary"

	"github.com/RoaringBitmap/roaring/v2"
)

// Set is some shards as they are stored. It stands for their ranges of hashes, so it outlives the layout
// that it was made in. That is why it can't be asked whether it has a number, but only what it overlaps.
//
// It is the largest field of a repository's row, so it takes the shorter of two forms. Of 2,000
// shards that is at most 251 bytes, where Roaring takes up to 4,016. With no shard it is empty.
type Set []byte

// A Set begins with its form.
const (
	asGaps = iota // a uvarint for each shard: its distance from the one before
	asBits        // a bit for each shard, lowest first
)

// In returns those of a span's shards that overlap the set.
func (s Set) In(span Span) *roaring.Bitmap { return span.Overlapping(decode(s)) }

// NewSet returns the set of some shards.
func NewSet(shards *roaring.Bitmap) Set {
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

func decode(raw []byte) *roaring.Bitmap {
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

// Package sharding says which shard holds a blob, and how shards' ranges of hashes relate.
//
// A shard's number means one range of hashes for ever. A cluster begins with B equal shards, numbered
// from 0. The two halves of shard i are numbered B+2i and B+2i+1, so the numbers form B binary trees,
// counted level by level. With B = 2:
//
//	level 0   |       0       |       1       |
//	level 1   |   2   |   3   |   4   |   5   |
//	level 2   | 6 | 7 | 8 | 9 | 10| 11| 12| 13|
//
// If shards are halved in the order of their numbers, then after k halvings the shards k to B+2k−1
// cover every hash once. That is a Layout. So no code may assume that shards are numbered from 0, or
// that two different numbers share no blob: it keeps values by shard in a Table, and asks a stored Set
// which of today's shards it overlaps.
package sharding

import (
	"iter"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/blob"
)

// Span is some shards with consecutive numbers. It may have both a shard and its halves.
type Span struct {
	// roots is how many shards the cluster began with.
	roots uint32
	// The shards are those in [first, end).
	first, end uint32
}

// Len counts the shards.
func (s Span) Len() int { return int(s.end - s.first) }

// Has reports whether a shard is one of them.
func (s Span) Has(shard uint32) bool { return s.first <= shard && shard < s.end }

// HasAll reports whether each of some shards is one of them.
func (s Span) HasAll(shards *roaring.Bitmap) bool {
	return shards.IsEmpty() || s.Has(shards.Minimum()) && s.Has(shards.Maximum())
}

// Index returns how many of the shards come before one.
func (s Span) Index(shard uint32) int { return int(shard - s.first) }

// All yields the shards in order.
func (s Span) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for shard := s.first; shard < s.end; shard++ {
			if !yield(shard) {
				return
			}
		}
	}
}

// List returns the shards in order.
func (s Span) List() []uint32 {
	shards := make([]uint32, s.Len())
	for i := range shards {
		shards[i] = s.first + uint32(i)
	}
	return shards
}

// Overlapping returns those of the span's shards that share a hash with any of some others,
// which may be of any layout. The result may be the bitmap that it was given.
func (s Span) Overlapping(others *roaring.Bitmap) *roaring.Bitmap {
	isLayout := s.end == s.roots+2*s.first
	if isLayout && s.HasAll(others) {
		return others // No two of its shards overlap.
	}
	found := roaring.New()
	for shard := range roaring.Values(others) {
		for relative := range s.Relatives(shard) {
			found.Add(relative)
		}
	}
	return found
}

// Layout is a span that covers every hash once.
type Layout struct{ Span }

// Even returns the layout with which a cluster of so many shards begins.
func Even(shards uint32) Layout { return Layout{Span{roots: shards, end: shards}} }

// Halve returns the layout after so many more halvings, each of the lowest shard.
func (l Layout) Halve(times uint32) Layout {
	return Layout{Span{roots: l.roots, first: l.first + times, end: l.end + 2*times}}
}

// WithHalves returns the layout's shards, and the halves of so many of the lowest.
func (l Layout) WithHalves(shards uint32) Span {
	return Span{roots: l.roots, first: l.first, end: l.end + 2*shards}
}

// HasHadAll reports whether each of some shards is of this layout or of an earlier one.
func (l Layout) HasHadAll(shards *roaring.Bitmap) bool {
	return shards.IsEmpty() || shards.Maximum() < l.end
}

// Covering returns the layout's shard that is one of this or a later layout, or is its ancestor.
func (l Layout) Covering(shard uint32) uint32 {
	for shard >= l.end {
		shard, _ = l.Parent(shard)
	}
	return shard
}

// SmallestShare returns the part of all hashes that its last shard has. The others have that, or twice as much.
func (l Layout) SmallestShare() float64 { return l.RangeOf(max(1, l.end) - 1).Share() }

// ShardOf returns the shard that holds a blob.
func (l Layout) ShardOf(id blob.ID) uint32 {
	// The blob has a shard on each level. Those below the layout's first have been halved.
	for start, width := uint32(0), l.roots; ; start, width = start+width, 2*width {
		if shard := start + id.Shard(width); shard >= l.first {
			return shard
		}
	}
}

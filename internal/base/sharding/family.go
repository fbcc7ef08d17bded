package sharding

import (
	"iter"

	"github.com/spur-search/spur/internal/base/blob"
)

// These methods tell how any shards of a span's cluster are related, whether or not the span has them.

// Parent returns the shard of which one is a half. A root has none.
func (s Span) Parent(shard uint32) (parent uint32, ok bool) {
	if shard < s.roots || s.roots == 0 {
		return 0, false
	}
	return (shard - s.roots) / 2, true
}

// Halves returns the two shards that one splits into.
func (s Span) Halves(shard uint32) [2]uint32 {
	return [2]uint32{s.roots + 2*shard, s.roots + 2*shard + 1}
}

// Lineage returns a shard, its parent, and so on up to its root.
func (s Span) Lineage(shard uint32) (lineage []uint32) {
	for more := true; more; shard, more = s.Parent(shard) {
		lineage = append(lineage, shard)
	}
	return lineage
}

// Range is the hashes of one shard: one of so many equal parts of all.
type Range struct{ index, parts uint32 }

// RangeOf returns a shard's hashes.
func (s Span) RangeOf(shard uint32) Range {
	r := Range{index: shard, parts: max(1, s.roots)}
	for r.index >= r.parts {
		r = Range{index: r.index - r.parts, parts: 2 * r.parts}
	}
	return r
}

// Holds reports whether a blob's hash is in the range.
func (r Range) Holds(id blob.ID) bool { return id.Shard(r.parts) == r.index }

// Share returns which part of all hashes the range has.
func (r Range) Share() float64 { return 1 / float64(r.parts) }

// Relatives yields those of the span's shards that share a hash with one: its ancestors, itself and its descendants.
func (s Span) Relatives(shard uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if s.Len() == 0 {
			return
		}
		for ancestor, ok := s.Parent(shard); ok && ancestor >= s.first; ancestor, ok = s.Parent(ancestor) {
			if ancestor < s.end && !yield(ancestor) {
				return
			}
		}
		// On each level, a shard's descendants have consecutive numbers.
		roots, end := uint64(s.roots), uint64(s.end)
		for from, to := uint64(shard), uint64(shard)+1; from < end; from, to = roots+2*from, roots+2*to {
			for relative := max(from, uint64(s.first)); relative < min(to, end); relative++ {
				if !yield(uint32(relative)) {
					return
				}
			}
		}
	}
}

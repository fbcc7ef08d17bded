package postings

import (
	"math"
	"math/bits"
	"sort"
)

// Range is the values from First up to End. A list of them is in order, and none is empty.
type Range struct{ First, End uint32 }

// SkipRanges drops the ranges that lie before a value. It is quickest if they are few.
func SkipRanges(ranges []Range, value uint32) []Range {
	step := 1
	for step <= len(ranges) && ranges[step-1].End <= value {
		ranges = ranges[step:]
		step *= 2
	}
	return ranges[sort.Search(min(step-1, len(ranges)), func(i int) bool { return ranges[i].End > value }):]
}

// IntersectRanges clears the values of w that are in no range. It returns the ranges that a later window may need.
func (w *Window) IntersectRanges(ranges []Range) []Range {
	todo := w.live
	w.live = 0
	for ; todo != 0; todo &= todo - 1 {
		k := uint(bits.TrailingZeros64(todo)) & 63
		base := w.base + uint32(k)*64
		ranges = SkipRanges(ranges, base)
		var inside uint64
		for i := 0; i < len(ranges) && ranges[i].First < base+64; i++ {
			const all = uint64(math.MaxUint64)
			inside |= all << (max(ranges[i].First, base) - base) &^ (all << (ranges[i].End - base))
		}
		w.set(k, w.words[k]&inside)
	}
	return ranges
}

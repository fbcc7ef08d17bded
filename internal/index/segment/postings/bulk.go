package postings

import (
	"math"
	"math/bits"
	"slices"
)

// Dropped stands for the new number of a value that AppendRenumbered leaves out.
const Dropped = math.MaxUint32

// AppendRenumbered decodes a whole list, and appends the new number of each value. There is one for each of the universe.
// data must hold the list's Size and Slack. It reports false if it finds that those bytes are no such list.
func AppendRenumbered(dst []uint32, data []byte, count uint32, renumber []uint32) (_ []uint32, ok bool) {
	universe, kept := uint32(len(renumber)), 0
	if count >= leastForVectors {
		return appendRenumberedInSteps(dst, data, count, renumber)
	}
	dst = slices.Grow(dst, int(count))
	out := dst[len(dst):][:count]
	if Dense(count, universe) {
		kept, ok = renumberBitmap(out, data, renumber)
	} else {
		kept, ok = shapeOf(count, universe).renumber(out, data, renumber)
	}
	return dst[:len(dst)+kept], ok
}

// appendRenumberedInSteps decodes all values before it renumbers any, so that vectors can do the first.
func appendRenumberedInSteps(dst []uint32, data []byte, count uint32, renumber []uint32) (_ []uint32, ok bool) {
	start, universe := len(dst), uint32(len(renumber))
	if Dense(count, universe) {
		dst = appendOnes(dst, data, 0, uint(universe), 0)
	} else {
		s := shapeOf(count, universe)
		dst = appendOnes(dst, data, s.highs, s.end, 0)
		dst = dst[:start+addLows(dst[start:], data, s.lows, s.width, 0, universe)]
	}
	values, kept := dst[start:], 0
	for _, value := range values {
		number := renumber[value]
		values[kept] = number
		kept += isKept(number)
	}
	return dst[:start+kept], len(values) == int(count)
}

// isKept is 0 for Dropped, and otherwise 1. Which it is can't be predicted, so loops count instead of branching.
func isKept(number uint32) int { return int(1 - (uint64(number)+1)>>32) }

func renumberBitmap(out []uint32, data []byte, renumber []uint32) (kept int, ok bool) {
	for first := 0; first < len(renumber); first += 64 {
		numbers := renumber[first:min(first+64, len(renumber))]
		word := load(data, uint(first)) & (math.MaxUint64 >> ((64 - len(numbers)) & 63))
		if kept+bits.OnesCount64(word) > len(out) {
			return 0, false
		}
		for ; word != 0; word &= word - 1 {
			number := numbers[bits.TrailingZeros64(word)]
			out[kept] = number
			kept += isKept(number)
		}
	}
	return kept, true
}

func (s shape) renumber(out []uint32, data []byte, renumber []uint32) (kept int, ok bool) {
	width := s.width & 31
	mask, low := uint64(1)<<width-1, s.lows
	// A value's bucket is the position of its 1 among the highs, less the values before it. That is base plus its place in word.
	at, base := s.highs, uint(0)
	word := load(data, at) & spanMask
	for range out {
		for word == 0 {
			at, base = at+span, base+span
			if at >= s.end {
				return 0, false
			}
			word = load(data, at) & spanMask
		}
		value := uint64(base+uint(bits.TrailingZeros64(word)))<<width | load(data, low)&mask
		if value >= uint64(len(renumber)) {
			return 0, false
		}
		number := renumber[value]
		out[kept] = number
		kept += isKept(number)
		word, base, low = word&(word-1), base-1, low+width
	}
	return kept, true
}

// appendOnesPlain appends the positions of the 1 bits in [start, end). That of start is first.
func appendOnesPlain(dst []uint32, data []byte, start, end uint, first uint32) []uint32 {
	for at := start; at < end; at += span {
		word := load(data, at) & (1<<(min(end-at, span)&63) - 1)
		for base := first + uint32(at-start); word != 0; word &= word - 1 {
			dst = append(dst, base+uint32(bits.TrailingZeros64(word)))
		}
	}
	return dst
}

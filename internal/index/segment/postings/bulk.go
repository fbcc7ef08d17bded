package postings

import (
	"math/bits"
	"slices"
)

// AppendValues decodes a whole list. data must hold its Size and Slack.
func AppendValues(dst []uint32, data []byte, count, universe uint32) []uint32 {
	if Dense(count, universe) {
		return appendOnes(dst, data, 0, uint(universe), 0)
	}
	s, start := shapeOf(count, universe), len(dst)
	dst = appendOnes(dst, data, s.highs, s.end, 0)
	at, width := s.lows, s.width&31
	mask := uint32(1)<<width - 1
	values := dst[start:]
	for i, position := range values {
		values[i] = (position-uint32(i))<<width | uint32(load(data, at))&mask
		at += width
	}
	return dst
}

// appendOnes appends the positions of the 1 bits in [start, end). That of start is first.
func appendOnes(dst []uint32, data []byte, start, end uint, first uint32) []uint32 {
	for at := start; at < end; at += span {
		word := load(data, at) & (1<<(min(end-at, span)&63) - 1)
		for base := first + uint32(at-start); word != 0; word &= word - 1 {
			dst = append(dst, base+uint32(bits.TrailingZeros64(word)))
		}
	}
	return dst
}

// insertionLimit is the longest list that is quicker to sort by comparing.
const insertionLimit = 6

// Sorter encodes unordered lists in linear time, through a bitmap of the
// universe and a summary of which of its words are in use.
type Sorter struct {
	universe       uint32
	words, summary []uint64
}

// NewSorter returns a Sorter for values below universe.
func NewSorter(universe uint32) *Sorter {
	return &Sorter{universe, make([]uint64, universe/64+1), make([]uint64, universe/64/64+1)}
}

// Append is like the function Append for distinct values in any order. It overwrites them.
func (s *Sorter) Append(dst []byte, values []uint32) []byte {
	switch {
	case Dense(uint32(len(values)), s.universe): // A bitmap takes them in any order.
	case len(values) <= insertionLimit:
		slices.Sort(values)
	default:
		values = slices.Grow(values, 2)
		s.mark(values)
		s.collect(values[:len(values)+2])
	}
	return Append(dst, values, s.universe)
}

func (s *Sorter) mark(values []uint32) {
	words, summary := s.words, s.summary
	for _, v := range values {
		words[v>>6] |= 1 << (v & 63)
		summary[v>>12] |= 1 << (v >> 6 & 63)
	}
}

// collect moves the marked values to out, which has two places to spare. Most words
// have one or two, so it writes two without asking, which saves a mispredicted branch.
func (s *Sorter) collect(out []uint32) {
	words, n := s.words, 0
	for i, used := range s.summary {
		for ; used != 0; used &= used - 1 {
			k := i*64 + bits.TrailingZeros64(used)
			word, base := words[k], uint32(k*64)
			words[k] = 0
			end := n + bits.OnesCount64(word)
			for ; n < end; n += 2 {
				out[n] = base + uint32(bits.TrailingZeros64(word))
				word &= word - 1
				out[n+1] = base + uint32(bits.TrailingZeros64(word))
				word &= word - 1
			}
			n = end
		}
	}
	clear(s.summary)
}

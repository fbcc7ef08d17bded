package postings

import "math/bits"

// Sorter sorts lists of distinct values in linear time, through a bitmap of the
// universe and a summary of which of its words are in use.
type Sorter struct{ words, summary []uint64 }

// NewSorter returns a Sorter for values below universe.
func NewSorter(universe uint32) *Sorter {
	return &Sorter{words: make([]uint64, universe/64+1), summary: make([]uint64, universe/64/64+1)}
}

// Sort sorts values in place, without repeats, and returns them.
func (s *Sorter) Sort(values []uint32) []uint32 {
	words, summary := s.words, s.summary
	for _, v := range values {
		words[v>>6] |= 1 << (v & 63)
		summary[v>>12] |= 1 << (v >> 6 & 63)
	}
	values = values[:0]
	for i, used := range summary {
		for ; used != 0; used &= used - 1 {
			k := i*64 + bits.TrailingZeros64(used)
			values = appendBits(values, words[k], uint32(k*64))
			words[k] = 0
		}
		summary[i] = 0
	}
	return values
}

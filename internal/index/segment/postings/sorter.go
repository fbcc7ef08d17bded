package postings

import (
	"math"
	"math/bits"
	"slices"
)

// Sorter puts a list's values in order, in linear time and with few branches. A merge spends a third of its time here.
//
// It marks the values in a bitmap of the universe. A value's place is then the number of marks before it,
// which is a count kept for its word, plus those within the word. For a sparse list, a summary tells which words are in use.
type Sorter struct {
	words, summary []uint64
	// before has the marks that precede each word in use.
	before []uint32
	sorted []uint32
}

// NewSorter returns a Sorter for values below universe.
func NewSorter(universe uint32) *Sorter {
	words := universe/64 + 1
	return &Sorter{words: make([]uint64, words), summary: make([]uint64, words/64+1), before: make([]uint32, words)}
}

// Sort returns some values in increasing order, until its next call. They should be distinct, and it may overwrite them.
func (s *Sorter) Sort(values []uint32) []uint32 {
	// Counting so many words takes as long as summarizing one value.
	const wordsPerValue = 3
	switch {
	case len(values) <= fewValues:
		sortFew(values)
		return values
	case len(values)*wordsPerValue >= len(s.words):
		sorted := s.place(values, s.markAndCountAll(values))
		clear(s.words)
		return sorted
	}
	sorted := s.place(values, s.markAndCountUsed(values))
	words := s.words
	for _, v := range sorted {
		words[v>>6] = 0
	}
	return sorted
}

const fewValues = 4

// sortFew is a sorting network.
func sortFew(values []uint32) {
	if len(values) < 2 {
		return
	}
	last := len(values) - 1
	a, b, c, d := values[0], values[1], values[min(2, last)], values[last]
	if last < 2 {
		c = math.MaxUint32
	}
	if last < 3 {
		d = math.MaxUint32
	}
	a, b, c, d = min(a, b), max(a, b), min(c, d), max(c, d)
	a, b, c, d = min(a, c), min(b, d), max(a, c), max(b, d)
	values[last], values[min(2, last)] = d, max(b, c)
	values[0], values[1] = a, min(b, c)
}

func (s *Sorter) markAndCountAll(values []uint32) (marks uint32) {
	words, before := s.words, s.before[:len(s.words)]
	for _, v := range values {
		words[v>>6] |= 1 << (v & 63)
	}
	for i, word := range words {
		before[i] = marks
		marks += uint32(bits.OnesCount64(word))
	}
	return marks
}

func (s *Sorter) markAndCountUsed(values []uint32) (marks uint32) {
	words, summary, before := s.words, s.summary, s.before[:len(s.words)]
	for _, v := range values {
		words[v>>6] |= 1 << (v & 63)
		summary[v>>12] |= 1 << (v >> 6 & 63)
	}
	for i, used := range summary {
		for ; used != 0; used &= used - 1 {
			k := i*64 + bits.TrailingZeros64(used)
			before[k] = marks
			marks += uint32(bits.OnesCount64(words[k]))
		}
		summary[i] = 0
	}
	return marks
}

func (s *Sorter) place(values []uint32, marks uint32) []uint32 {
	s.sorted = slices.Grow(s.sorted[:0], int(marks))
	sorted, words, before := s.sorted[:marks], s.words, s.before[:len(s.words)]
	for _, v := range values {
		k := v >> 6
		sorted[before[k]+uint32(bits.OnesCount64(words[k]<<(^v&63)))-1] = v
	}
	return sorted
}

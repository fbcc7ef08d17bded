package postings

import (
	"math"
	"math/bits"
	"slices"
)

// Bitmap is a set of nearby values, in which dense lists are intersected a word at a time.
type Bitmap struct {
	first uint32 // a multiple of 64
	words []uint64
	// union is the OR of the words.
	union uint64
}

// Fill makes m the values in [from, to), which must not be empty.
func (m *Bitmap) Fill(from, to uint32) {
	m.first, m.union = from&^63, 1
	size := int(to-m.first+63) / 64
	m.words = slices.Grow(m.words[:0], size)[:size]
	for i := range m.words {
		m.words[i] = math.MaxUint64
	}
	m.words[0] <<= from & 63
	m.words[size-1] &= math.MaxUint64 >> (-to & 63)
}

// Empty says whether m has no value.
func (m *Bitmap) Empty() bool { return m.union == 0 }

// IntersectBytes clears the values whose bits are clear in a stored bitmap, which Slack must follow.
func (m *Bitmap) IntersectBytes(bitmap []byte) { m.intersect(bitmap[m.first/8:]) }

// IntersectWords is IntersectBytes for a bitmap of which a function returns one word or more, from an index on.
func (m *Bitmap) IntersectWords(wordsFrom func(index uint32) []uint64) {
	var union uint64
	for done := 0; done < len(m.words); {
		others := wordsFrom(m.first/64 + uint32(done))
		own := m.words[done:min(done+len(others), len(m.words))]
		for i := range own {
			own[i] &= others[i]
			union |= own[i]
		}
		done += len(own)
	}
	m.union = union
}

// intersect takes a stored bitmap from m's first value on.
func (m *Bitmap) intersect(bitmap []byte) {
	var union uint64
	for i := range m.words {
		m.words[i] &= load(bitmap, uint(i)*64)
		union |= m.words[i]
	}
	m.union = union
}

// AppendTo appends the values in order.
func (m *Bitmap) AppendTo(dst []uint32) []uint32 {
	if m.Empty() {
		return dst
	}
	for i, word := range m.words {
		for base := m.first + uint32(i)*64; word != 0; word &= word - 1 {
			dst = append(dst, base+uint32(bits.TrailingZeros64(word)))
		}
	}
	return dst
}

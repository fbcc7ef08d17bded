package grams

import "slices"

// Filter is a Bloom filter of one block's 5-grams, with one hash and 2 bits for
// each byte of text. It serves where postings are of no use: on a very long line,
// which has nearly every slot.
type Filter []byte

// FilterSize returns the bytes in the filter of a text.
func FilterSize(textSize int) int { return textSize/4 + 1 }

func fivegram(history uint64) uint32 { return uint32(hashLast(history, 5) >> 32) }

func (f Filter) bit(hash uint32) uint64 { return uint64(hash) * uint64(len(f)) >> 29 }

// AppendFilter appends the filter of text.
func AppendFilter(dst, text []byte) []byte {
	size := FilterSize(len(text))
	dst = slices.Grow(dst, size)
	f := Filter(dst[len(dst) : len(dst)+size])
	clear(f)
	var history uint64
	for _, b := range text {
		history = history<<6 | uint64(codes[b])
		bit := f.bit(fivegram(history))
		f[bit>>3] |= 1 << (bit & 7)
	}
	return dst[:len(dst)+size]
}

// Admits says whether the filter's text may contain lit. The filter must not be empty.
func (f Filter) Admits(lit *Literal) bool {
	for _, hash := range lit.fivegrams {
		if bit := f.bit(hash); f[bit>>3]>>(bit&7)&1 == 0 {
			return false
		}
	}
	return true
}

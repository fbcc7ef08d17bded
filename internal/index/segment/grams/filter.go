package grams

import (
	"bytes"
	"slices"
)

// A filter is a Bloom filter of one block's 5-grams, with one hash and 2 bits for
// each byte of text. It serves where postings are of no use: on a very long line,
// which has nearly every slot.

// FilterSize returns the bytes in the filter of a text.
func FilterSize(textSize int) int { return textSize/4 + 1 }

func fivegram(history uint64) uint32 { return uint32(hashLast(history, 5) >> 32) }

func filterBit(hash uint32, size uint64) uint64 { return uint64(hash) * size >> 29 }

// AppendFilter appends the filter of text. It also admits the text with a space for each carriage return and form feed.
func AppendFilter(dst, text []byte) []byte {
	size := FilterSize(len(text))
	dst = slices.Grow(dst, size)
	f := dst[len(dst) : len(dst)+size]
	clear(f)
	AddToFilter(f, text)
	return dst[:len(dst)+size]
}

// AddToFilter makes a filter, of any size, admit a text too.
func AddToFilter(f, text []byte) {
	addToFilter(f, text, &codes)
	if bytes.IndexByte(text, '\r') >= 0 || bytes.IndexByte(text, '\f') >= 0 {
		spaced := codes
		spaced['\r'], spaced['\f'] = codes[' '], codes[' ']
		addToFilter(f, text, &spaced)
	}
}

func addToFilter(filter, text []byte, codes *[256]uint8) {
	var history uint64
	for _, b := range text {
		history = history<<6 | uint64(codes[b])
		bit := filterBit(fivegram(history), uint64(len(filter)))
		filter[bit>>3] |= 1 << (bit & 7)
	}
}

// InFilter says whether a filter's text may contain lit. The filter must not be empty. It may
// be large and on disk, so it is given as its size and a way to read one byte.
func (lit *Literal) InFilter(size uint64, byteAt func(uint64) byte) bool {
	var history uint64
	for i := range len(lit.text) {
		history = history<<6 | uint64(codes[lit.text[i]])
		if bit := filterBit(fivegram(history), size); i >= 4 && byteAt(bit>>3)>>(bit&7)&1 == 0 {
			return false
		}
	}
	return true
}

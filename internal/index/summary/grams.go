package summary

import (
	"encoding/binary"
	"math/bits"
)

// filter is a blocked Bloom filter of the plain grams of one length. All families of a gram share a cache line.
type filter struct {
	length, hashes int
	words          []uint64
}

const blockWords = 8

func newFilter(length, bitsPerKey, keys int) filter {
	blocks := keys*bitsPerKey/(64*blockWords) + 1
	return filter{length: length, hashes: max(1, (bitsPerKey*69+50)/100), words: make([]uint64, blocks*blockWords)}
}

func (f *filter) blockOf(gram uint64) *[blockWords]uint64 {
	block, _ := bits.Mul64(gram, uint64(len(f.words)/blockWords))
	return (*[blockWords]uint64)(f.words[block*blockWords:])
}

func (f *filter) add(gram uint64, family int) {
	block, picks := f.blockOf(gram), mix(gram, uint64(family))
	for range f.hashes {
		block[picks>>6&7] |= 1 << (picks & 63)
		picks >>= 9
	}
}

// holders returns those of some families that may have a gram.
func (f *filter) holders(gram uint64, among familySet) familySet {
	block := f.blockOf(gram)
	for left := among; left != 0; left &= left - 1 {
		family := bits.TrailingZeros16(uint16(left))
		picks := mix(gram, uint64(family))
		for range f.hashes {
			if block[picks>>6&7]>>(picks&63)&1 == 0 {
				among &^= 1 << family
				break
			}
			picks >>= 9
		}
	}
	return among
}

func mix(a, b uint64) uint64 {
	high, low := bits.Mul64(a^0x9e3779b97f4a7c15, b^0xd6e8feb86659fd93)
	return high ^ low
}

// eachPlainRun passes on the stretches of folded text that have only letters, underscores and lone spaces.
func eachPlainRun(folded []byte, each func(run []byte)) {
	const shortestGram = 6
	start := 0
	for i, c := range folded {
		isSecondSpace := c == ' ' && i > 0 && folded[i-1] == ' '
		if (c-'a' < 26 || c == '_' || c == ' ') && !isSecondSpace {
			continue
		}
		if i-start >= shortestGram {
			each(folded[start:i])
		}
		start = i + 1
		if isSecondSpace {
			start = i
		}
	}
	each(folded[start:])
}

// hashGram takes 6 to 16 bytes.
func hashGram(gram []byte) uint64 {
	if len(gram) < 8 {
		return mix(uint64(binary.LittleEndian.Uint32(gram)), uint64(binary.LittleEndian.Uint32(gram[len(gram)-4:])))
	}
	return mix(binary.LittleEndian.Uint64(gram), binary.LittleEndian.Uint64(gram[len(gram)-8:]))
}

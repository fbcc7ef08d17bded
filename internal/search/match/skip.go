package match

import (
	"encoding/binary"
	"math/bits"
)

// A DFA's fast loop waits for each entry of its table before it can ask for the next, so it leaves the processor mostly idle.
// On a long text it therefore runs four lanes at once, which overlap by a few bytes. The first lane begins in the true state, and
// the others guess the same one. Most DFAs soon forget where they began. So by the end of its overlap a lane is
// usually in the state in which the lane before it ended, and then all of its work holds. Any other lane is thrown away.
//
// Lanes follow only transitions that are known, so they change neither what a search finds nor the steps that it counts.
const (
	laneStride, laneOverlap = 56, 8
	laneBytes               = laneStride + laneOverlap
	roundBytes              = 4*laneStride + laneOverlap
	// singleBytes are read without lanes first, since most lines are short.
	singleBytes = 32
)

// skip follows known transitions without flags, and counts the bytes read.
func (d *dfa) skip(row uint32, text []byte) (_ uint32, read int) {
	for alone := singleBytes; len(text)-read >= alone+roundBytes; {
		var own int
		row, own = d.skipSingly(row, text[read:read+alone])
		read += own
		if own < alone {
			return row, read
		}
		row, own = d.skipInLanes(row, (*[roundBytes]byte)(text[read:]))
		read += own
		alone = 0
		if own <= laneBytes { // Some lane met a flag, or this DFA has a long memory.
			alone = 2 * roundBytes
		}
	}
	row, own := d.skipSingly(row, text[read:])
	return row, read + own
}

func (d *dfa) skipSingly(row uint32, text []byte) (uint32, int) {
	table, columns := d.table, &d.alphabet.byByte
	for i, c := range text {
		entry := table[row+uint32(columns[c])]
		if int32(entry) <= 0 {
			return row, i
		}
		row = entry
	}
	return row, len(text)
}

// skipInLanes is skip that may stop early.
func (d *dfa) skipInLanes(row uint32, text *[roundBytes]byte) (uint32, int) {
	table, columns := d.table, &d.alphabet.byByte
	first, second, third, fourth := row, row, row, row
	var afterOverlap [3]uint32
	for i := range laneBytes {
		if i == laneOverlap {
			afterOverlap = [3]uint32{second, third, fourth}
		}
		next := table[first+uint32(columns[text[i]])]
		second = table[second+uint32(columns[text[i+laneStride]])]
		third = table[third+uint32(columns[text[i+2*laneStride]])]
		fourth = table[fourth+uint32(columns[text[i+3*laneStride]])]
		// An entry with entrySpecial has other bits too, so this finds those and the unknown ones.
		if int32((next-1)|(second-1)|(third-1)|(fourth-1)) < 0 {
			return first, i
		}
		first = next
	}
	switch {
	case first != afterOverlap[0]:
		return first, laneBytes
	case second != afterOverlap[1]:
		return second, laneBytes + laneStride
	case third != afterOverlap[2]:
		return third, laneBytes + 2*laneStride
	}
	return fourth, roundBytes
}

// skipBack is skip, from the text's end. Past its first bytes, it turns the text round a piece at a time.
func (d *dfa) skipBack(row uint32, text []byte) (_ uint32, read int) {
	table, columns := d.table, &d.alphabet.byByte
	for ; read < min(len(text), roundBytes); read++ {
		entry := table[row+uint32(columns[text[len(text)-1-read]])]
		if int32(entry) <= 0 {
			return row, read
		}
		row = entry
	}
	for read < len(text) {
		var space [singleBytes + 4*roundBytes]byte
		piece := space[:min(len(space), len(text)-read)]
		copyLastReversed(piece, text[:len(text)-read])
		var own int
		row, own = d.skip(row, piece)
		read += own
		if own < len(piece) {
			break
		}
	}
	return row, read
}

// copyLastReversed fills dst with the last bytes of src, the very last first.
func copyLastReversed(dst, src []byte) {
	for len(dst) >= 8 {
		binary.LittleEndian.PutUint64(dst, bits.ReverseBytes64(binary.LittleEndian.Uint64(src[len(src)-8:])))
		dst, src = dst[8:], src[:len(src)-8]
	}
	for i := range dst {
		dst[i] = src[len(src)-1-i]
	}
}

package postings

import (
	"encoding/binary"
	"math"
	"math/bits"
)

const (
	// none is the cursor's value after the last one.
	none = math.MaxUint
	// span is how many bits one unaligned load is sure to give.
	span     = 56
	spanMask = 1<<span - 1
)

// List reads an encoded list, forwards only.
type List struct {
	data   []byte
	count  uint
	bitmap bool
	shape

	// The cursor of an Elias-Fano list.
	value uint // the last value read
	index uint // how many values have been read
	at    uint // the first unread bit, counted from highs
}

// Open starts reading the list at the start of data, which must hold its Size and Slack.
func Open(data []byte, count, universe uint32) List {
	l := List{data: data, count: uint(count), bitmap: dense(count, universe)}
	if !l.bitmap {
		l.shape = shapeOf(count, universe)
		l.advance(0)
	}
	return l
}

// load returns at least span bits from bit position at. Past the end they are
// all ones, which exhausts a damaged list.
func load(data []byte, at uint) uint64 {
	i := at >> 3
	if i+8 > uint(len(data)) {
		return math.MaxUint64
	}
	return binary.LittleEndian.Uint64(data[i:i+8]) >> (at & 7)
}

// Intersect clears the bits of w that are not in the list. Each call's window
// must lie after the last one's.
func (l *List) Intersect(w *Window) {
	if l.bitmap {
		w.IntersectBitmap(l.data)
		return
	}
	todo := w.live
	w.live = 0
	for todo != 0 {
		k := uint(bits.TrailingZeros64(todo)) & 63
		word, base := w.words[k], uint(w.base)+k*64
		if first := base + uint(bits.TrailingZeros64(word)); l.value < first {
			l.seek(first)
		}
		var found uint64
		for end := base + uint(bits.Len64(word)); l.value < end; l.advance(l.value + 1) {
			found |= 1 << (l.value & 63)
		}
		w.set(k, word&found)
		// The words before the cursor's can have no value of this list.
		todo &= todo - 1
		todo &= math.MaxUint64 << ((l.value - uint(w.base)) / 64)
	}
}

// seek moves to the first value at or above target, passing whole buckets unread.
func (l *List) seek(target uint) {
	bucket := target >> (l.width & 63)
	at, passed := l.at, l.at-l.index // each 0 bit ends a bucket
	if j := bucket / skipBuckets; j*skipBuckets > passed {
		passed = j * skipBuckets
		at = passed + uint(uint32(load(l.data, (j-1)*32)))
	}
	for passed < bucket && l.highs+at < l.end {
		zeros := ^load(l.data, l.highs+at) & spanMask
		if n := uint(bits.OnesCount64(zeros)); passed+n < bucket {
			at, passed = at+span, passed+n
		} else {
			at, passed = at+selectBit(zeros, bucket-passed-1)+1, bucket
		}
	}
	l.at, l.index = at, at-passed
	l.advance(target)
}

// advance reads values until one is at or above target.
func (l *List) advance(target uint) {
	data, at, index, width := l.data, l.at, l.index, l.width&63
	for index < l.count {
		ones := load(data, l.highs+at) & spanMask
		if ones == 0 {
			at += span
			continue
		}
		at += uint(bits.TrailingZeros64(ones))
		value := (at-index)<<width | uint(load(data, l.lows+index*width))&(1<<width-1)
		at, index = at+1, index+1
		if value >= target {
			l.value, l.at, l.index = value, at, index
			return
		}
	}
	l.value = none
}

// selectBit returns the position of word's 1 bit that has rank others below it.
// It finds the byte from running counts, all eight at once (Vigna's broadword select).
func selectBit(word uint64, rank uint) uint {
	const ones, tops = 0x0101010101010101, 0x8080808080808080
	sums := word - word>>1&0x5555555555555555
	sums = sums&0x3333333333333333 + sums>>2&0x3333333333333333
	sums = (sums + sums>>4) & 0x0f0f0f0f0f0f0f0f * ones
	shift := uint(bits.TrailingZeros64(^((uint64(rank)*ones|tops)-sums)&tops)) & 56
	rank -= uint(sums << 8 >> shift & 0xff)
	return shift + uint(selectInByte[uint8(word>>shift)][rank&7])
}

var selectInByte = func() (table [256][8]uint8) {
	for b := range table {
		for rank, rest := 0, uint8(b); rest != 0; rank, rest = rank+1, rest&(rest-1) {
			table[b][rank] = uint8(bits.TrailingZeros8(rest))
		}
	}
	return table
}()

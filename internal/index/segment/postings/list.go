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

// List reads an encoded list, forwards only. It must not be copied once it is open.
type List struct {
	source Source
	start  uint64 // in the source
	size   uint
	count  uint
	bitmap bool
	shape

	// The cursor of an Elias-Fano list.
	value uint // the last value read
	index uint // how many values have been read
	at    uint // the first unread bit, counted from highs

	skipBits, highBits, lowBits piece
	buffer                      [bufferSize]byte
}

// Open starts reading the list at an offset of source. l may have been used before.
func (l *List) Open(source Source, start uint64, count, universe uint32) {
	l.source, l.start, l.size = source, start, uint(Size(count, universe))
	l.count, l.bitmap = uint(count), dense(count, universe)
	if l.bitmap {
		return
	}
	l.shape, l.index, l.at = shapeOf(count, universe), 0, 0
	if l.size+Slack <= bufferSize { // One read serves all three parts.
		whole := piece{data: l.buffer[:]}
		l.fill(&whole, 0)
		l.skipBits, l.highBits, l.lowBits = whole, whole, whole
	} else {
		l.skipBits = piece{data: l.buffer[:skipsBuffer]}
		l.highBits = piece{data: l.buffer[skipsBuffer:][:highsBuffer]}
		l.lowBits = piece{data: l.buffer[skipsBuffer+highsBuffer:][:lowsBuffer]}
	}
	l.advance(0)
}

// Close lets go of the source, so that a spare List keeps nothing in memory.
func (l *List) Close() { l.source = nil }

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
		l.intersectBitmap(w)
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

// Skip returns a value from from on, before which the list has none. From must lie after the last window.
func (l *List) Skip(from uint32) uint32 {
	if l.bitmap {
		return from
	}
	if l.value < uint(from) {
		l.seek(uint(from))
	}
	return uint32(min(l.value, math.MaxUint32))
}

// intersectBitmap reads the part of the bitmap that lies under w's values.
func (l *List) intersectBitmap(w *Window) {
	if w.Empty() {
		return
	}
	first, end := uint(bits.TrailingZeros64(w.live)), uint(bits.Len64(w.live))
	l.fill(&piece{data: l.buffer[first*8 : end*8]}, uint(w.base)+first*64)
	w.intersectWords(l.buffer[:], 0)
}

// seek moves to the first value at or above target, passing whole buckets unread.
func (l *List) seek(target uint) {
	bucket := target >> (l.width & 63)
	at, passed := l.at, l.at-l.index // each 0 bit ends a bucket
	if j := bucket / skipBuckets; j*skipBuckets > passed {
		passed = j * skipBuckets
		skip := (j - 1) * 32
		if !l.skipBits.has(skip) {
			l.fill(&l.skipBits, skip)
		}
		at = passed + uint(uint32(l.skipBits.load(skip)))
	}
	for passed < bucket && l.highs+at < l.end {
		if !l.highBits.has(l.highs + at) {
			l.fill(&l.highBits, l.highs+at)
		}
		zeros := ^l.highBits.load(l.highs+at) & spanMask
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
	at, index, width := l.at, l.index, l.width&63
	for index < l.count {
		if !l.highBits.has(l.highs + at) {
			l.fill(&l.highBits, l.highs+at)
		}
		ones := l.highBits.load(l.highs+at) & spanMask
		if ones == 0 {
			at += span
			continue
		}
		at += uint(bits.TrailingZeros64(ones))
		low := l.lows + index*width
		if !l.lowBits.has(low) {
			l.fill(&l.lowBits, low)
		}
		value := (at-index)<<width | uint(l.lowBits.load(low))&(1<<width-1)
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

// Package postings encodes sorted sets of block numbers and intersects them.
//
// A list has no header. Its form and its size follow from two numbers that the
// caller stores: how many values it has, and the universe that they are below.
// A dense list is a bitmap. Any other is in Elias-Fano form:
//
//	skips  uint32 each: for j = 1, 2, ..., how many values are in buckets below 256 j
//	lows   the low L bits of each value, where L = floor(log2(universe / count))
//	highs  for each bucket (value >> L), a 1 for each of its values and then a 0
//
// Bits count from the low end of each byte. Reading garbage gives garbage values,
// but it always ends and never panics.
package postings

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// Slack is how many readable bytes must follow a list, so that it can be read by words.
	Slack = 8
	// A list with at least one value in every denseGap is stored as a bitmap. The two forms are the
	// same size at a gap of 4. Up to 8, the bitmap's speed is worth its extra bytes.
	denseGap = 8
	// skipBuckets bounds a seek's scan to one cache line, for under 0.25 bits a value.
	skipBuckets = 256
)

// shape locates the parts of an Elias-Fano list, in bits from its start.
type shape struct {
	width            uint // of a value's low part
	lows, highs, end uint
}

// Dense reports whether a list of count values is a bitmap.
func Dense(count, universe uint32) bool { return uint64(count)*denseGap >= uint64(universe) }

// LongestSparse returns the most values that a list can have without being Dense.
func LongestSparse(universe uint32) int { return (int(universe) - 1) / denseGap }

func shapeOf(count, universe uint32) shape {
	width := uint(bits.Len32(universe) - bits.Len32(count))
	width -= uint((uint64(universe) - uint64(count)<<(width&63)) >> 63) // If that is too wide, which can't be predicted.
	lastBucket := uint(universe-1) >> (width & 63)
	lows := lastBucket / skipBuckets * 32
	highs := lows + uint(count)*width
	return shape{width: width, lows: lows, highs: highs, end: highs + uint(count) + lastBucket + 1}
}

// Size returns the bytes that a list of count values takes. Count must not be zero.
func Size(count, universe uint32) int {
	if Dense(count, universe) {
		return (int(universe) + 7) / 8
	}
	return int(shapeOf(count, universe).end+7) / 8
}

// Append encodes values, which must be below universe and not empty. They must be increasing, unless they are Dense.
func Append(dst []byte, values []uint32, universe uint32) []byte {
	count := uint32(len(values))
	if Dense(count, universe) {
		dst, out := extend(dst, Size(count, universe))
		for _, v := range values {
			out[v>>3] |= 1 << (v & 7)
		}
		return dst
	}
	s := shapeOf(count, universe)
	size := int(s.end+7) / 8
	if s.end <= 64 {
		return binary.LittleEndian.AppendUint64(dst, s.inOneWord(values))[:len(dst)+size]
	}
	dst, out := extend(dst, size)
	s.putSkips(out, values)
	s.putLows(out, values)
	s.putHighs(out, values)
	return dst
}

// extend appends so many zeros, and returns them with Slack more.
func extend(dst []byte, size int) (longer, added []byte) {
	dst = slices.Grow(dst, size+Slack)
	added = dst[len(dst) : len(dst)+size+Slack]
	clear(added)
	return dst[:len(dst)+size], added
}

// inOneWord encodes a list of up to 64 bits. Most lists of a small segment are so short.
func (s shape) inOneWord(values []uint32) (word uint64) {
	width := s.width & 31
	mask := uint32(1)<<width - 1
	low, high := uint(0), s.highs
	for _, v := range values {
		word |= uint64(v&mask)<<(low&63) | 1<<((high+uint(v>>width))&63)
		low, high = low+width, high+1
	}
	return word
}

func (s shape) putSkips(out []byte, values []uint32) {
	below := 0
	for j := range s.lows / 32 {
		n, _ := slices.BinarySearch(values[below:], uint32((j+1)*skipBuckets<<s.width))
		below += n
		binary.LittleEndian.PutUint32(out[j*4:], uint32(below))
	}
}

func (s shape) putLows(out []byte, values []uint32) {
	width := s.width & 31
	mask, w := uint32(1)<<width-1, bitWriter{at: s.lows / 8}
	// Each store waits for the one before, so it takes four values where they fit.
	for ; 4*width <= span && len(values) >= 4; values = values[4:] {
		first := values[0]&mask | values[1]&mask<<width
		second := values[2]&mask | values[3]&mask<<width
		w = w.put(out, uint64(first)|uint64(second)<<(2*width), 4*width)
	}
	for _, v := range values {
		w = w.put(out, uint64(v&mask), width)
	}
}

// bitWriter is a place in a list that is being written. The byte at it has so many bits filled, which are pending.
type bitWriter struct {
	at, filled uint
	pending    uint64
}

// put writes up to span bits, and returns the place after them.
func (w bitWriter) put(out []byte, value uint64, width uint) bitWriter {
	pending, filled := w.pending|value<<(w.filled&7), w.filled+width
	binary.LittleEndian.PutUint64(out[w.at:w.at+8:w.at+8], pending)
	return bitWriter{w.at + filled/8, filled & 7, pending >> (filled & 56)}
}

func (s shape) putHighs(out []byte, values []uint32) {
	// Building each word in a register avoids waiting on the last store.
	start, width := s.highs&^7, s.width&31
	next, index, word := s.highs&7, uint(0), uint64(out[start/8])
	out = out[start/8:]
	for _, v := range values {
		at := next + uint(v>>width)
		if at/64 != index {
			word = 0
		}
		next, index, word = next+1, at/64, word|1<<(at&63)
		binary.LittleEndian.PutUint64(out[index*8:index*8+8:index*8+8], word)
	}
}

package postings

import (
	"math"
	"math/bits"
)

// WindowSize is the most values that a Window covers.
const WindowSize = 64 * 64

// Window is a set of nearby values: the unit in which a query is evaluated.
// Its operations visit only the words that are not empty, so one form suits
// both dense and sparse sets. The zero Window is empty.
type Window struct {
	base  uint32 // a multiple of 64
	live  uint64 // bit k says that words[k] is not empty; other words hold garbage
	words [64]uint64
}

// Fill makes w the values from first up to end, or as many as fit, and returns
// where it stopped. First must be below end.
func (w *Window) Fill(first, end uint32) uint32 {
	w.base = first &^ 63
	size := min(end-w.base, WindowSize)
	words := w.words[:(size+63)/64]
	for k := range words {
		words[k] = math.MaxUint64
	}
	words[0] <<= first & 63
	words[len(words)-1] &= math.MaxUint64 >> (-size & 63)
	w.live = math.MaxUint64 >> (64 - len(words))
	return w.base + size
}

// set stores a word whose bit in live is clear.
func (w *Window) set(k uint, word uint64) {
	w.words[k&63] = word
	w.live |= (word | -word) >> 63 << (k & 63)
}

// Empty says whether w has no value.
func (w *Window) Empty() bool { return w.live == 0 }

// Clear empties w.
func (w *Window) Clear() { w.live = 0 }

// Len counts the values.
func (w *Window) Len() (n int) {
	for todo := w.live; todo != 0; todo &= todo - 1 {
		n += bits.OnesCount64(w.words[bits.TrailingZeros64(todo)&63])
	}
	return n
}

// Next returns the first value at or after from.
func (w *Window) Next(from uint32) (uint32, bool) {
	offset := max(from, w.base) - w.base
	for todo := w.live & (math.MaxUint64 << (offset / 64)); todo != 0; todo &= todo - 1 {
		k := uint32(bits.TrailingZeros64(todo)) & 63
		word := w.words[k]
		if k == offset/64 {
			word &= math.MaxUint64 << (offset & 63)
		}
		if word != 0 {
			return w.base + k*64 + uint32(bits.TrailingZeros64(word)), true
		}
	}
	return 0, false
}

// Copy makes w equal to other.
func (w *Window) Copy(other *Window) {
	w.base, w.live = other.base, other.live
	n := bits.Len64(other.live)
	copy(w.words[:n], other.words[:n])
}

// IntersectBitmap clears the values of w whose bits are clear in a bitmap, which Slack must follow.
func (w *Window) IntersectBitmap(bitmap []byte) { w.intersectWords(bitmap, uint(w.base)) }

// intersectWords is IntersectBitmap for a bitmap whose bit at first stands for w's base.
func (w *Window) intersectWords(bitmap []byte, first uint) {
	todo := w.live
	w.live = 0
	for ; todo != 0; todo &= todo - 1 {
		k := uint(bits.TrailingZeros64(todo)) & 63
		w.set(k, w.words[k]&load(bitmap, first+k*64))
	}
}

// Subtract removes the values of subset, which must be a subset of w.
func (w *Window) Subtract(subset *Window) {
	w.live &^= subset.live
	for todo := subset.live; todo != 0; todo &= todo - 1 {
		k := uint(bits.TrailingZeros64(todo)) & 63
		w.set(k, w.words[k]&^subset.words[k])
	}
}

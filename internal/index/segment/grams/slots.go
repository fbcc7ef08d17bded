package grams

import (
	"slices"
	"sync"
)

// AppendTextSlots appends the slots that Extractor.Slots finds in a folded text, with repeats. It is slower, but needs no large table.
func AppendTextSlots(dst []uint32, text []byte) []uint32 {
	var history uint64
	run := 0 // of frequent trigrams
	for _, b := range text {
		history = history<<6 | uint64(codes[b])
		trigram := uint32(history % Trigrams)
		if spansLines(trigram) {
			run = 0
			continue
		}
		dst = appendSlot(dst, trigram)
		run++
		if !frequent(trigram) {
			run = 0
		}
		if hash := sixgram(history); run >= 4 && hash < sixgrams {
			dst = appendSlot(dst, Trigrams+hash)
		}
	}
	return dst
}

// appendSlot drops the repeats from a list that has grown long, since a line of 100 MB has up to 200 million.
func appendSlot(dst []uint32, slot uint32) []uint32 {
	if len(dst) >= 2*Slots {
		dst = Distinct(dst)
	}
	return append(dst, slot)
}

// slotBits has a bit for each slot. It is all zeros while it is in the pool.
type slotBits [Slots/64 + 1]uint64

var spareBits = sync.Pool{New: func() any { return new(slotBits) }}

// Distinct drops the repeats from some slots, in place.
func Distinct(slots []uint32) []uint32 {
	seen := spareBits.Get().(*slotBits)
	defer spareBits.Put(seen)
	kept := 0
	for _, slot := range slots {
		slots[kept] = slot
		kept += int(^seen[slot/64] >> (slot % 64) & 1)
		seen[slot/64] |= 1 << (slot % 64)
	}
	for _, slot := range slots[:kept] {
		seen[slot/64] = 0
	}
	return slots[:kept]
}

// Set holds the slots of one block. It is a hash table with linear probing, of slots plus one.
type Set []uint32

// NewSet returns the set of some slots, which it overwrites.
func NewSet(slots []uint32) Set {
	slots = Distinct(slots)
	set := make(Set, len(slots)+len(slots)/3+1)
	for _, slot := range slots {
		set[set.place(slot)] = slot + 1
	}
	return set
}

// AppendTo appends the set's slots, in no order.
func (set Set) AppendTo(dst []uint32) []uint32 {
	n := len(dst)
	dst = slices.Grow(dst, len(set))[:n+len(set)]
	for _, entry := range set { // Which places are empty can't be predicted, so it counts instead of branching.
		dst[n] = entry - 1
		n += int(-entry >> 31)
	}
	return dst[:n]
}

// Has reports whether a slot is in the set.
func (set Set) Has(slot uint32) bool { return set[set.place(slot)] != 0 }

// place returns where a slot is, or would go.
func (set Set) place(slot uint32) uint32 {
	at := spread(uint64(slot), uint32(len(set)))
	for set[at] != 0 && set[at] != slot+1 {
		at++
		if at == uint32(len(set)) {
			at = 0
		}
	}
	return at
}

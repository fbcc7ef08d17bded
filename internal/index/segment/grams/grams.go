// Package grams turns text into the keys that a segment indexes it under.
//
// It guarantees one thing: if a line of a block contains a literal, then the block
// has every slot of the literal, and every row, and its Filter admits the literal.
// Callers fold the case of both first, with planner.Fold.
//
// A slot is a trigram, or the hash of a 6-gram, a whole word or a definition's name, or else serves
// a refinement of a plan. A 6-gram is indexed only where
// trigrams say little, which is when all four of its own are frequent. Paths have only half of those.
//
// Everything here, frequent.bin included, is part of the segment format.
package grams

import _ "embed" // for frequent.bin

const (
	// Trigrams is the number of trigram slots, which come first.
	Trigrams = 1 << 18
	// TextSlots counts those and the slots of 6-grams. Version 1 of the format had no others.
	TextSlots = Trigrams + sixgrams
	// Slots is the number of all slots.
	Slots = TextSlots + wordSlots + definitionSlots + refinementSlots

	sixgrams = 1 << 18
	newline  = 0
	golden   = 0x9e3779b97f4a7c15
)

// frequentBits has a bit for each trigram slot. The train command writes it.
//
//go:embed frequent.bin
var frequentBits string

func frequent(trigram uint32) bool { return frequentBits[trigram>>3]>>(trigram&7)&1 != 0 }

// codes maps bytes to 6 bits, so that a trigram is its own slot and the tables
// that slots index stay in the processor's cache.
var codes = func() (table [256]uint8) {
	const (
		alone = "\nabcdefghijklmnopqrstuvwxyz0123456789_.,;:()[]{}<>=-+*/\"'&"
		// Bytes that start UTF-8 sequences share the last codes, those of scarce
		// punctuation, so other scripts seldom collide with code.
		scarce = 5
	)
	for b := range table {
		table[b] = uint8(1 + b%63)
		if b >= 0xc0 {
			table[b] = uint8(64 - scarce + b%scarce)
		}
	}
	for code, b := range []byte(alone) {
		table[b] = uint8(code)
	}
	for i, group := range [1 + scarce]string{" \t", "#`", "\\~", "%^", "!@|", "$?"} {
		for _, b := range []byte(group) {
			table[b] = uint8(len(alone) + i)
		}
	}
	return table
}()

// hashLast hashes the last n codes of a history. The high bits are the good ones.
func hashLast(history uint64, n uint) uint64 {
	x := history & (1<<(6*n) - 1)
	return x * golden
}

// Sample says which of the 6-grams of frequent trigrams are indexed. It is the bits of a hash that must be clear.
type Sample uint32

// The samples.
const (
	// OfText is all of them. With fewer, some name of two common words has none where they meet, and every block with both is a candidate.
	OfText Sample = 0
	// OfPaths is half. A path is short, and a false candidate costs little.
	OfPaths Sample = sixgrams
)

// sixgram hashes a history to a number whose low bits give its slot.
func sixgram(history uint64) uint32 { return uint32(hashLast(history, 6) >> (64 - 19)) }

func sixgramSlot(hash uint32) uint32 { return Trigrams + hash%sixgrams }

func spansLines(trigram uint32) bool {
	return trigram&63 == newline || trigram>>6&63 == newline || trigram>>12 == newline
}

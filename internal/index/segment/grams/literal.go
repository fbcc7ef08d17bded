package grams

import "slices"

const (
	// maxLiteral is how much of a literal is used. More would only cost time.
	maxLiteral = 128
	// A literal has between minSlots and maxSlots slots, if its text has that many. Probing
	// a list costs a fiftieth of reading a block, so it pays to use several.
	minSlots, maxSlots = 6, 10
)

// Literal is what any block that contains some string must have.
type Literal struct {
	// Slots are distinct, and those likely to say most come first: rare trigrams,
	// 6-grams, frequent trigrams outside of those, and then the rest.
	Slots []uint32
	// Rows are the bits of a signature that those slots set. Those of 6-grams say most, and come first.
	Rows []uint32
	// SpareTrigrams are some that Slots leaves out. They serve a sieve, which has no rows for 6-grams.
	SpareTrigrams []uint32

	fivegrams []uint32
}

// ForLiteral returns the grams of s.
func ForLiteral(s string) Literal {
	text := []byte(s[:min(len(s), maxLiteral)])
	const rare, six, outside, inside = 0, 1, 2, 3
	type gram struct{ slot, class uint32 }
	var trigramSpace, sixSpace [maxLiteral]gram
	trigrams, sixes := trigramSpace[:0], sixSpace[:0]
	space := make([]uint32, minSlots+maxSlots+len(text))
	spare, space := space[:0:minSlots], space[minSlots:]
	slots, fivegrams := space[:0:maxSlots], space[maxSlots:maxSlots]

	var history uint64
	run := 0
	for i, b := range text {
		history = history<<6 | uint64(codes[b])
		if i >= 4 {
			fivegrams = append(fivegrams, fivegram(history))
		}
		trigram := uint32(history % Trigrams)
		switch {
		case spansLines(trigram): // The first two do, as history starts with newlines.
			run = 0
		case frequent(trigram):
			trigrams = append(trigrams, gram{trigram, outside})
			run++
		default:
			trigrams = append(trigrams, gram{trigram, rare})
			run = 0
		}
		if hash := sixgram(history); run >= 4 && hash < sixgrams {
			sixes = append(sixes, gram{Trigrams + hash, six})
			for j := len(trigrams) - 4; j < len(trigrams); j++ {
				trigrams[j].class = inside
			}
		}
	}
	for class, from := range [...][]gram{rare: trigrams, six: sixes, outside: trigrams, inside: trigrams} {
		most := maxSlots
		if class == inside {
			most = minSlots
		}
		for _, g := range from {
			if len(slots) < most && g.class == uint32(class) && !slices.Contains(slots, g.slot) {
				slots = append(slots, g.slot)
			}
		}
	}
	for _, g := range trigrams {
		if len(spare) < minSlots && !slices.Contains(slots, g.slot) {
			spare = append(spare, g.slot)
		}
	}
	lit := newLiteral(slots...)
	lit.fivegrams, lit.SpareTrigrams = fivegrams, spare
	return lit
}

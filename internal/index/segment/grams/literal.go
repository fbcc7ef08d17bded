package grams

import "slices"

// maxLiteral is how much of a literal is used. More would only cost time.
const maxLiteral = 128

// Literal is what any block that contains some string must have.
type Literal struct {
	// Slots are distinct, and those likely to say most come first: rare trigrams,
	// 6-grams, frequent trigrams outside of those, and then the rest.
	Slots []uint32
	// Telling is how many of the slots come before "the rest".
	Telling int

	// Rows are bits of a signature. Those of 5-grams come first.
	Rows []uint32

	fivegrams []uint32
}

// ForLiteral returns the grams of s.
func ForLiteral(s string) Literal {
	text := []byte(s[:min(len(s), maxLiteral)])
	const rare, six, outside, inside = 0, 1, 2, 3
	type gram struct{ slot, class uint32 }
	var trigramSpace, sixSpace [maxLiteral]gram
	trigrams, sixes := trigramSpace[:0], sixSpace[:0]
	space := make([]uint32, 3*len(text))
	lit := Literal{fivegrams: space[:0:len(text)], Slots: space[len(text):len(text)]}

	lit.Rows = rowsOf(text)

	var history uint64
	run := 0
	for i, b := range text {
		history = history<<6 | uint64(codes[b])
		if i >= 4 {
			lit.fivegrams = append(lit.fivegrams, fivegram(history))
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
		lit.Telling = len(lit.Slots)
		for _, g := range from {
			if g.class == uint32(class) && !slices.Contains(lit.Slots, g.slot) {
				lit.Slots = append(lit.Slots, g.slot)
			}
		}
	}
	return lit
}

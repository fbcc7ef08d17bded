package grams

const (
	// maxLiteral is how much of a literal is used. More would only cost time.
	maxLiteral = 128
	// A literal has a slot for each bytesPerSlot, between minSlots and maxSlots, if its text has that many.
	// Further lists would take more reads from disk than the text that they rule out.
	minSlots, maxSlots, bytesPerSlot = 8, 12, 3
	// A sieve is given sieveTrigrams of a literal, since its rows are crowded.
	sieveTrigrams = 10
)

// Literal is what any block that contains some string must have.
type Literal struct {
	// Slots are distinct, and those likely to say most come first.
	Slots []uint32
	// Rows are the bits of a signature that those slots set. Those of 6-grams say most, and come first.
	Rows []uint32
	// SpareTrigrams are some that Slots leaves out. They serve a sieve, which has no rows for 6-grams.
	SpareTrigrams []uint32

	fivegrams []uint32
}

// ForLiteral returns the grams of s. shares has a byte for each slot, which grows with the logarithm of how common that is.
func ForLiteral(s, shares string, sample Sample) Literal {
	text := s[:min(len(s), maxLiteral)]
	space := make([]uint32, sieveTrigrams+maxSlots+len(text))
	spare, space := space[:0:sieveTrigrams], space[sieveTrigrams:]
	slots, fivegrams := space[:0:maxSlots], space[maxSlots:maxSlots]

	var gramSpace [2 * maxLiteral]gram
	all := gramSpace[:0]
	var history uint64
	run := 0
	for i, b := range []byte(text) {
		history = history<<6 | uint64(codes[b])
		if i >= 4 {
			fivegrams = append(fivegrams, fivegram(history))
		}
		trigram := uint32(history % Trigrams)
		run++
		if spansLines(trigram) || !frequent(trigram) {
			run = 0
		}
		if !spansLines(trigram) { // The first two do, as history starts with newlines.
			all = append(all, newGram(trigram, i, 3, shares))
		}
		if hash := sixgram(history); run >= 4 && hash&uint32(sample) == 0 {
			all = append(all, newGram(sixgramSlot(hash), i, 6, shares))
		}
	}
	slots, rest := choose(slots, all, min(max(minSlots, len(text)/bytesPerSlot), maxSlots))
	lit := newLiteral(slots...)
	lit.fivegrams, lit.SpareTrigrams = fivegrams, appendSpare(spare, slots, rest)
	return lit
}

// gram is one of a literal's. Joint i lies between the literal's bytes i-1 and i, and the gram spans those in [first, end).
type gram struct {
	slot       uint32
	first, end uint8
	// worth is what it tells for each of those.
	worth uint16
}

// newGram takes the index of the gram's last byte, and its length.
func newGram(slot uint32, last, length int, shares string) gram {
	const commonest, scale = 256, 10
	joints := length - 1
	return gram{slot, uint8(last + 1 - joints), uint8(last + 1), uint16((commonest - int(shares[slot])) * scale / joints)}
}

// choose appends the slots of up to so many grams, and returns the grams that have other slots.
//
// A false candidate has the literal's parts, but apart. Boilerplate may have all of its first words, in a million
// blocks. So the best grams are the rare ones, which usually lie where two words meet, and they should be spread over
// the whole literal, since grams that overlap are found in much the same blocks. Each choice is the rarest that
// is left, with a joint counting for a quarter as much each time that it has been spanned.
func choose(slots []uint32, from []gram, count int) (_ []uint32, rest []gram) {
	const unspanned = 1 << 10
	var spanned [maxLiteral]uint8
	// before[i] sums the weights of the joints before i.
	var before [maxLiteral + 1]int32
	joints := 0
	if len(from) > 0 {
		joints = int(from[len(from)-1].end)
	}
	for len(slots) < count && len(from) > 0 {
		var sum int32
		for joint, times := range spanned[:joints] {
			sum += unspanned >> (2 * times)
			before[joint+1] = sum
		}
		// The low bits prefer the first of equals, and spare a branch that can't be predicted.
		var highest int64
		for i, g := range from {
			highest = max(highest, int64(before[g.end]-before[g.first])*int64(g.worth)<<16|int64(^uint16(i)))
		}
		best := from[^uint16(highest)]
		for joint := best.first; joint < best.end; joint++ {
			spanned[joint]++
		}
		slots = append(slots, best.slot)
		kept := 0
		for _, g := range from {
			from[kept] = g
			if g.slot != best.slot {
				kept++
			}
		}
		from = from[:kept]
	}
	return slots, from
}

// appendSpare appends as many trigrams of the rest as the chosen slots lack.
func appendSpare(spare, chosen []uint32, rest []gram) []uint32 {
	lacking := sieveTrigrams
	for _, slot := range chosen {
		if slot < Trigrams {
			lacking--
		}
	}
	for _, g := range rest {
		if g.slot < Trigrams && len(spare) < lacking {
			spare = append(spare, g.slot)
		}
	}
	return spare
}

package grams

import "slices"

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
	// text is the string, if ForLiteral chose the slots. onlyInText has a bit for each of those that paths aren't indexed under.
	text       string
	onlyInText uint16
	// isAnyCaseWord means that the one slot stands for its whole family in a signature.
	isAnyCaseWord bool
}

// ForLiteral returns the grams of s. shares has a byte for each slot, which grows with the logarithm of how common that is.
func ForLiteral(s, shares string) Literal {
	lit := Literal{text: s[:min(len(s), maxLiteral)]}
	var gramSpace [2 * maxLiteral]gram
	all := gramSpace[:0]
	var history uint64
	run := 0
	for i := range len(lit.text) {
		history = history<<6 | uint64(codes[lit.text[i]])
		trigram := uint32(history % Trigrams)
		run++
		if spansLines(trigram) || !frequent(trigram) {
			run = 0
		}
		if !spansLines(trigram) { // The first two do, as history starts with newlines.
			all = append(all, newGram(trigram, i, 3, shares))
		}
		if run >= 4 {
			hash := sixgram(history)
			six := newGram(sixgramSlot(hash), i, 6, shares)
			six.isOnlyInText = hash&uint32(OfPaths) != 0
			all = append(all, six)
		}
	}
	lit.choose(all, min(max(minSlots, len(lit.text)/bytesPerSlot), maxSlots))
	return lit
}

// ForPaths returns the literal for an index of paths, which lacks half of the 6-grams. Trigrams take their places.
func (lit *Literal) ForPaths() Literal {
	if lit.onlyInText == 0 {
		return *lit
	}
	slots := make([]uint32, 0, len(lit.Slots))
	for i, slot := range lit.Slots {
		if lit.onlyInText>>i&1 == 0 {
			slots = append(slots, slot)
		}
	}
	return Literal{Slots: lit.appendTrigrams(slots, len(lit.Slots)-len(slots)), text: lit.text}
}

// appendTrigrams appends up to so many of the text's that slots lacks. It takes every third first, so that they span the most of it.
func (lit *Literal) appendTrigrams(slots []uint32, count int) []uint32 {
	for first := range 3 {
		for at := first; at+3 <= len(lit.text) && count > 0; at += 3 {
			trigram := uint32(codes[lit.text[at]])<<12 | uint32(codes[lit.text[at+1]])<<6 | uint32(codes[lit.text[at+2]])
			if !spansLines(trigram) && !slices.Contains(slots, trigram) {
				slots = append(slots, trigram)
				count--
			}
		}
	}
	return slots
}

// gram is one of a literal's. Joint i lies between the literal's bytes i-1 and i, and the gram spans those in [first, end).
type gram struct {
	slot       uint32
	first, end uint8
	// worth is what it tells for each of those.
	worth        uint16
	isOnlyInText bool
}

// newGram takes the index of the gram's last byte, and its length.
func newGram(slot uint32, last, length int, shares string) gram {
	const commonest, scale = 256, 10
	joints := length - 1
	return gram{slot: slot, first: uint8(last + 1 - joints), end: uint8(last + 1), worth: uint16((commonest - int(shares[slot])) * scale / joints)}
}

// choose gives the literal the slots of up to so many grams. It overwrites those.
//
// A false candidate has the literal's parts, but apart. Boilerplate may have all of its first words, in a million
// blocks. So the best grams are the rare ones, which usually lie where two words meet, and they should be spread over
// the whole literal, since grams that overlap are found in much the same blocks. Each choice is the rarest that
// is left, with a joint counting for a quarter as much each time that it has been spanned.
func (lit *Literal) choose(from []gram, count int) {
	const unspanned, noSlot = 1 << 10, Slots
	var spanned [maxLiteral]uint8
	// before[i] sums the weights of the joints before i. Those from changed on have to be summed again.
	var before [maxLiteral + 1]int32
	changed, chosen := 0, uint32(noSlot)
	lit.Slots = make([]uint32, 0, min(count, len(from)))
	for len(lit.Slots) < count {
		for joint := changed; joint < len(lit.text); joint++ {
			before[joint+1] = before[joint] + unspanned>>(2*spanned[joint])
		}
		// The low bits prefer the first of equals, and spare a branch that can't be predicted.
		var highest int64
		for i := range from {
			g := &from[i]
			if g.slot == chosen {
				g.slot = noSlot
			}
			score := int64(before[g.end]-before[g.first])*int64(g.worth)<<16 | int64(^uint16(i))
			if g.slot == noSlot {
				score = 0
			}
			highest = max(highest, score)
		}
		if highest == 0 {
			return
		}
		best := &from[^uint16(highest)]
		for joint := best.first; joint < best.end; joint++ {
			spanned[joint]++
		}
		if best.isOnlyInText {
			lit.onlyInText |= 1 << len(lit.Slots)
		}
		changed, chosen = int(best.first), best.slot
		lit.Slots = append(lit.Slots, chosen)
	}
}

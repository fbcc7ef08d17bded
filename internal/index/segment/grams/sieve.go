package grams

// SieveRows is the size of a line's signature in a segment.Sieve. A path of 60 bytes sets about a third of it.
const SieveRows = 384

// AppendTrigrams appends those of a folded text, which may repeat. A few short lines aren't worth
// an Extractor, whose tables would have to come from memory.
func AppendTrigrams(dst []uint32, text []byte) []uint32 {
	var trigram uint32
	for _, b := range text {
		trigram = (trigram<<6 | uint32(codes[b])) % Trigrams
		if !spansLines(trigram) {
			dst = appendSlot(dst, trigram)
		}
	}
	return dst
}

// AppendSieveRows appends the rows that the literal sets in a sieve. That has none for 6-grams, so more trigrams take their places.
func (lit *Literal) AppendSieveRows(dst []uint16) []uint16 {
	var space [maxSlots + sieveTrigrams]uint32
	lacking := sieveTrigrams
	for _, slot := range lit.Slots {
		if slot < Trigrams {
			lacking--
		}
	}
	return AppendSieveRows(dst, lit.appendTrigrams(append(space[:0], lit.Slots...), lacking))
}

// AppendSieveRows appends the rows that some slots set. Only trigrams and the names of definitions set any.
// A name is a query's only slot, so it sets more.
func AppendSieveRows(dst []uint16, slots []uint32) []uint16 {
	const perTrigram, perName = 2, 6
	for _, slot := range slots {
		rows := 0
		switch {
		case slot < Trigrams:
			rows = perTrigram
		case slot > anyDefinition && slot < firstMark:
			rows = perName
		}
		hash := uint64(slot + 1)
		for range rows {
			hash *= golden
			hash ^= hash >> 29
			dst = append(dst, uint16(hash>>32*SieveRows>>32))
		}
	}
	return dst
}

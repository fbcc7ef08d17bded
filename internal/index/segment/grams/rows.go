package grams

// Rows is the size of a block's signature: a Bloom filter of its slots, with one hash.
// A 2 KB block sets about a seventh of it. The slots of refinements set no row.
const Rows = 1 << 13

// Signatures holds the signatures of eight blocks, one in each bit of its bytes.
type Signatures [Rows]byte

// Add records slots of block i, from 0 to 7, in the first so many rows. Those are a power of two.
func (s *Signatures) Add(i uint32, slots []uint32, rows int) {
	bit, last := byte(1)<<(i&7), uint32(rows-1)%Rows
	for _, slot := range slots {
		if slot < firstMark {
			s[slotRow(slot)&last] |= bit
		}
		if isWord(slot) {
			s[familyRow(slot)&last] |= bit
		}
	}
}

func isWord(slot uint32) bool { return slot-firstWord < wordSlots }

func slotRow(slot uint32) uint32 { return uint32(uint64(slot) * golden >> (64 - 13)) }

// familyRow stands for a word in any case.
func familyRow(slot uint32) uint32 { return slotRow(slot / Spellings) }

// AppendRows appends the rows that the literal's slots set in a signature. Those of 6-grams say most, and come first.
func (lit *Literal) AppendRows(dst []uint16) []uint16 {
	for _, slot := range lit.Slots {
		if slot >= Trigrams && slot < TextSlots {
			dst = append(dst, uint16(slotRow(slot)))
		}
	}
	for _, slot := range lit.Slots {
		if isWord(slot) {
			dst = append(dst, uint16(familyRow(slot)))
		}
		if slot < Trigrams || slot >= TextSlots && slot < firstMark && !lit.isAnyCaseWord {
			dst = append(dst, uint16(slotRow(slot)))
		}
	}
	return dst
}

package grams

// Rows is the size of a block's signature: a Bloom filter of its trigrams, 5-grams, words and
// definitions, with one hash. A 2 KB block sets about a fifth of it.
const Rows = 1 << 13

func row(history uint64, n uint) uint32 { return uint32(hashLast(history, n) >> (64 - 13)) }

// Signatures holds the signatures of eight blocks, one in each bit of its bytes.
type Signatures [Rows]byte

// Add records text as block i, from 0 to 7.
func (s *Signatures) Add(i uint32, text []byte) {
	var history uint64
	bit := byte(1) << (i & 7)
	for _, b := range text {
		history = history<<6 | uint64(codes[b])
		s[row(history, 3)] |= bit
		s[row(history, 5)] |= bit
	}
}

// AddSlots records the slots of block i's words and definitions.
func (s *Signatures) AddSlots(i uint32, slots []uint32) {
	bit := byte(1) << (i & 7)
	for _, slot := range slots {
		s[slotRow(slot)] |= bit
		if slot < anyDefinition {
			s[familyRow(slot)] |= bit
		}
	}
}

func slotRow(slot uint32) uint32 { return row(uint64(slot), 5) }

// familyRow stands for a word in any case.
func familyRow(slot uint32) uint32 { return slotRow(slot / Spellings) }

// rowsOf returns the rows of text's 5-grams, and then of its trigrams.
func rowsOf(text []byte) []uint32 {
	rows := make([]uint32, 0, 2*len(text))
	for _, n := range [...]uint{5, 3} {
		var history uint64
		for i, b := range text {
			history = history<<6 | uint64(codes[b])
			if uint(i)+1 >= n {
				rows = append(rows, row(history, n))
			}
		}
	}
	return rows
}

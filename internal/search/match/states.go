package match

import (
	"math/rand/v2"
	"slices"
)

// stateSet numbers a DFA's states from 1, in the order in which they were added. A state is some words, and never none.
//
// A regex with endless states adds one for nearly each byte of text. So they lie end to end, and their table has no pointers.
type stateSet struct {
	words []uint32
	// State n is words[ends[n-1]:ends[n]].
	ends []uint32
	// slots is a hash table of the states, and at most half full.
	slots []stateSlot
}

// stateSlot is empty if its number is 0.
type stateSlot struct{ hash, number uint32 }

func newStateSet(likely int) stateSet {
	const likelyWords = 4
	return stateSet{words: make([]uint32, 0, likelyWords*likely), ends: make([]uint32, 1, likely), slots: make([]stateSlot, firstSlots)}
}

// firstSlots is a power of two.
const firstSlots = 32

func (s *stateSet) count() int { return len(s.ends) - 1 }

// at returns a state, which lasts until reset.
func (s *stateSet) at(number uint32) []uint32 { return s.words[s.ends[number-1]:s.ends[number]] }

func (s *stateSet) reset() {
	s.words, s.ends = s.words[:0], s.ends[:1]
	clear(s.slots)
}

// add returns a state's number, and whether it is new.
func (s *stateSet) add(state []uint32) (number uint32, isNew bool) {
	const golden = 0x9e3779b97f4a7c15
	sum := hashSeed
	for _, word := range state {
		sum = (sum ^ uint64(word)) * golden
		sum ^= sum >> 32
	}
	hash, last := uint32(sum), uint32(len(s.slots)-1)
	place := hash & last
	for ; s.slots[place].number != 0; place = (place + 1) & last {
		if slot := s.slots[place]; slot.hash == hash && slices.Equal(s.at(slot.number), state) {
			return slot.number, false
		}
	}
	number = uint32(len(s.ends))
	s.words = append(s.words, state...)
	s.ends, s.slots[place] = append(s.ends, uint32(len(s.words))), stateSlot{hash, number}
	if 2*s.count() > len(s.slots) {
		s.grow()
	}
	return number, true
}

func (s *stateSet) grow() {
	old := s.slots
	s.slots = make([]stateSlot, 2*len(old))
	last := uint32(len(s.slots) - 1)
	for _, slot := range old {
		if slot.number == 0 {
			continue
		}
		place := slot.hash & last
		for s.slots[place].number != 0 {
			place = (place + 1) & last
		}
		s.slots[place] = slot
	}
}

// hashSeed keeps a caller from choosing states that collide.
var hashSeed = rand.Uint64()

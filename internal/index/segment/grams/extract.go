package grams

import (
	"slices"
	"sync"
)

// The bits of a trigram's state.
const (
	seen       = 1
	isFrequent = 2
)

// stride is how many bytes are read between checks for room.
const stride = 1024

// Extractor finds the slots of blocks. It belongs to one goroutine until it is released.
//
// Whether a slot is new can't be predicted, so its loops count instead of branching.
type Extractor struct {
	// Sample is OfText at first.
	Sample Sample
	// Between calls, only the trigrams that span lines are seen, so that they are never reported.
	trigrams [Trigrams]uint8
	// others has a bit for each slot that is seen and isn't a trigram. A byte for each would crowd the processor's cache.
	others [Slots/64 + 1]uint64
	// These are for one stride.
	newTrigrams, sixes [stride]uint32

	foundTrigrams, found []uint32
}

var blankTrigrams = sync.OnceValue(func() *[Trigrams]uint8 {
	state := new([Trigrams]uint8)
	for t := range uint32(Trigrams) {
		if spansLines(t) {
			state[t] = seen
		} else if frequent(t) {
			state[t] = isFrequent
		}
	}
	return state
})

var extractors = sync.Pool{New: func() any { return &Extractor{trigrams: *blankTrigrams()} }}

// NewExtractor returns an Extractor, which should be released, since it takes 400 KB.
func NewExtractor() *Extractor { return extractors.Get().(*Extractor) }

// Release lets another user have the Extractor.
func (e *Extractor) Release() {
	e.Sample = OfText
	extractors.Put(e)
}

// Slots returns the grams of a folded text and some more slots, each once and in no order. They are valid until the next call.
// None of more may be a trigram.
func (e *Extractor) Slots(text []byte, more []uint32) []uint32 {
	trigrams, found := e.foundTrigrams[:0], e.appendUnseen(e.found[:0], more)
	var at position
	for part := range slices.Chunk(text, stride) {
		var newTrigrams, sixes uint32
		at, newTrigrams, sixes = e.scan(part, at)
		trigrams = append(trigrams, e.newTrigrams[:newTrigrams]...)
		found = e.appendUnseen(found, e.sixes[:sixes])
	}
	for _, slot := range trigrams {
		e.trigrams[slot%Trigrams] &^= seen
	}
	e.forget(found)
	found = append(found, trigrams...)
	e.foundTrigrams, e.found = trigrams, found
	return found
}

func (e *Extractor) appendUnseen(dst, slots []uint32) []uint32 {
	n := len(dst)
	dst = slices.Grow(dst, len(slots))[:n+len(slots)]
	for _, slot := range slots {
		word := &e.others[slot/64]
		dst[n] = slot
		n += int(^*word >> (slot % 64) & 1)
		*word |= 1 << (slot % 64)
	}
	return dst[:n]
}

// forget takes all that appendUnseen has given.
func (e *Extractor) forget(slots []uint32) {
	for _, slot := range slots {
		e.others[slot/64] = 0
	}
}

// position is what a scan remembers of the bytes behind it.
type position struct {
	history  uint64 // their codes
	frequent uint32 // whether the trigram that ends at each is frequent
}

// scan fills newTrigrams, and puts the slots of sampled 6-grams in sixes.
func (e *Extractor) scan(text []byte, at position) (_ position, newTrigrams, sixes uint32) {
	const four = isFrequent * 0b1111
	history, run, sample := at.history, at.frequent, uint32(e.Sample)
	for _, b := range text {
		history = history<<6 | uint64(codes[b])
		trigram := uint32(history % Trigrams)
		state := uint32(e.trigrams[trigram])
		e.trigrams[trigram] = uint8(state | seen)
		e.newTrigrams[newTrigrams%stride] = trigram
		newTrigrams += ^state & seen

		run = run*2 + state&isFrequent
		hash := sixgram(history)
		e.sixes[sixes%stride] = sixgramSlot(hash)
		sixes += ((^run&four | hash&sample) - 1) >> 31
	}
	return position{history, run}, newTrigrams, sixes
}

// AppendTextSlots appends the grams of a folded text.
func (e *Extractor) AppendTextSlots(dst []uint32, text []byte) []uint32 {
	return append(withoutRepeatsIfLong(dst), e.Slots(text, nil)...)
}

// appendSlot keeps a list of slots from growing without bound, since a line of 100 MB has up to 200 million.
func appendSlot(dst []uint32, slot uint32) []uint32 { return append(withoutRepeatsIfLong(dst), slot) }

func withoutRepeatsIfLong(slots []uint32) []uint32 {
	if len(slots) < 2*Slots {
		return slots
	}
	return Distinct(slots)
}

// Distinct drops the repeats from some slots, in place.
func Distinct(slots []uint32) []uint32 {
	e := NewExtractor()
	defer e.Release()
	slots = e.appendUnseen(slots[:0], slots)
	e.forget(slots)
	return slots
}

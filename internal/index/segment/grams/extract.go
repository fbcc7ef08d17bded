package grams

import "sync"

// The bits of a slot's state.
const (
	seen       = 1
	isFrequent = 2
)

// stride is how many bytes are read between checks for room.
const stride = 1024

// Extractor finds the slots of blocks. It takes 3 MB, so reuse it.
type Extractor struct {
	state [Slots]uint8
	found [TextSlots]uint32 // trigrams that span lines are never found, which leaves a spare place
	sixes [stride]uint32
}

// blankState marks trigrams that span lines as seen, so that they are never reported.
var blankState = sync.OnceValue(func() []uint8 {
	state := make([]uint8, Trigrams)
	for t := range uint32(Trigrams) {
		if spansLines(t) {
			state[t] = seen
		} else if frequent(t) {
			state[t] = isFrequent
		}
	}
	return state
})

// NewExtractor returns an Extractor, for use by one goroutine at a time.
func NewExtractor() *Extractor {
	e := new(Extractor)
	copy(e.state[:], blankState())
	return e
}

// Slots returns the distinct grams of text, unordered. They are valid until the next call.
// Whether a gram is new can't be predicted, so the loops count instead of branching.
func (e *Extractor) Slots(text []byte) []uint32 {
	var at position
	var n uint32
	for ; len(text) > 0; text = text[min(stride, len(text)):] {
		var sixes uint32
		at, n, sixes = e.scan(text[:min(stride, len(text))], at, n)
		for _, hash := range e.sixes[:sixes] {
			slot := Trigrams + hash%sixgrams
			e.found[n%TextSlots] = slot
			n += uint32(e.state[slot] ^ seen)
			e.state[slot] = seen
		}
	}
	for _, slot := range e.found[:n] {
		e.state[slot] &^= seen
	}
	return e.found[:n]
}

// Distinct drops the repeats from some slots that aren't from Slots, in place.
func (e *Extractor) Distinct(slots []uint32) []uint32 {
	n := 0
	for _, slot := range slots {
		slots[n] = slot
		n += int(e.state[slot] ^ seen)
		e.state[slot] = seen
	}
	for _, slot := range slots[:n] {
		e.state[slot] = 0
	}
	return slots[:n]
}

// position is what a scan remembers of the bytes behind it.
type position struct {
	history  uint64 // their codes
	frequent uint32 // whether the trigram that ends at each is frequent
}

// scan adds new trigrams to found[n:], and puts sampled 6-grams in sixes.
func (e *Extractor) scan(text []byte, at position, n uint32) (_ position, found, sixes uint32) {
	const four = isFrequent * 0b1111
	history, run := at.history, at.frequent
	for _, b := range text {
		history = history<<6 | uint64(codes[b])
		trigram := uint32(history % Trigrams)
		state := uint32(e.state[trigram])
		e.state[trigram] = uint8(state | seen)
		e.found[n%TextSlots] = trigram
		n += ^state & seen

		run = run*2 + state&isFrequent
		hash := sixgram(history)
		e.sixes[sixes%stride] = hash
		sixes += ((^run&four | hash/sixgrams) - 1) >> 31
	}
	return position{history, run}, n, sixes
}

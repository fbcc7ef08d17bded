package grams

import (
	"bytes"
	"slices"

	"github.com/spur-search/spur/internal/search/planner"
)

// Block tells from a block's text whether a slot's list has that block. For a few slots, that is far quicker than to find them all.
// It keeps its memory from one text to the next.
type Block struct {
	text, codes []byte
	// These are found when they are first asked about.
	words, refinements       []uint32
	hasWords, hasRefinements bool
}

// InText reports whether a Block can tell about a slot. Those of definitions don't follow from the text alone.
func InText(slot uint32) bool { return slot < anyDefinition || slot >= firstMark }

// Reset turns to a text, which must not change while it is asked about.
func (b *Block) Reset(text []byte) {
	b.text, b.hasWords, b.hasRefinements = text, false, false
	coded := planner.Fold(b.codes[:0], text)
	for i, folded := range coded {
		coded[i] = codes[folded]
	}
	b.codes = coded
}

// Has takes a slot that is InText.
func (b *Block) Has(slot uint32) bool {
	switch {
	case slot < Trigrams:
		return !spansLines(slot) && bytes.Contains(b.codes, []byte{byte(slot >> 12), byte(slot >> 6 & 63), byte(slot & 63)})
	case slot < firstWord:
		return b.hasSixgram(slot)
	case slot < anyDefinition:
		if !b.hasWords {
			b.words, b.hasWords = AppendWordSlots(b.words[:0], b.text), true
		}
		return slices.Contains(b.words, slot)
	}
	if !b.hasRefinements {
		b.refinements, b.hasRefinements = AppendRefiningSlots(b.refinements[:0], b.text), true
	}
	return slices.Contains(b.refinements, slot)
}

func (b *Block) hasSixgram(slot uint32) bool {
	var history uint64
	for _, code := range b.codes {
		history = history<<6 | uint64(code)
		if sixgramSlot(sixgram(history)) == slot && isIndexedSixgram(history) {
			return true
		}
	}
	return false
}

// isIndexedSixgram reports whether all four trigrams of a history's last six codes are frequent.
func isIndexedSixgram(history uint64) bool {
	for range 4 {
		if trigram := uint32(history % Trigrams); spansLines(trigram) || !frequent(trigram) {
			return false
		}
		history >>= 6
	}
	return true
}

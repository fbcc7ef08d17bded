package grams

import (
	"bytes"
	"slices"
	"unicode"
	"unicode/utf8"

	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/query"
)

// A word is a longest run of ASCII letters, digits and underscores, as for \b in a regex. Its
// spellings share a family of neighbouring slots, and its capitals choose one of them. So each
// word is posted once, and can still be looked up both in exact case and in any.
// A word with other letters is posted whole as well as by its ASCII runs.
const (
	familyBits = 15
	// Spellings is the number of slots in a family.
	Spellings = 8
	wordSlots = Spellings << familyBits
	firstWord = TextSlots

	// The upper half of a word's case count counts small letters, and the lower half capitals.
	capital, smallLetter = 1, 1 << 16
)

// wordBytes holds a word character's lower case in bits 0-7, and above that what it adds to a case count.
var wordBytes = func() (table [256]uint32) {
	for _, b := range []byte("0123456789_") {
		table[b] = uint32(b)
	}
	for b := uint32('a'); b <= 'z'; b++ {
		table[b] = smallLetter<<8 | b
		table[b-'a'+'A'] = capital<<8 | b
	}
	return table
}()

// AppendWordSlots appends the slot of each word of a text that is not folded. Slots may repeat.
func AppendWordSlots(dst []uint32, text []byte) []uint32 {
	return appendWideWordSlots(appendASCIIWordSlots(dst, text), text)
}

func appendASCIIWordSlots(dst []uint32, text []byte) []uint32 {
	// Where words end can't be predicted, so the loop counts instead of branching.
	var ended [stride]uint64
	var hash, cases, inWord uint32
	for part := range slices.Chunk(text, stride) {
		var n uint32
		for _, b := range part {
			value := wordBytes[b]
			mask := uint32(-int32(value) >> 31)
			ended[n%stride] = uint64(hash)<<32 | uint64(cases)
			n += inWord &^ mask
			hash = (hash*131 + value&0xff) & mask
			cases = (cases + value>>8) & mask
			inWord = mask & 1
		}
		for _, word := range ended[:n] {
			dst = appendSlot(dst, wordSlot(uint32(word>>32), uint32(word)))
		}
	}
	if inWord != 0 {
		dst = append(dst, wordSlot(hash, cases))
	}
	return dst
}

// appendWideWordSlots appends those of the words that have a character beyond ASCII.
func appendWideWordSlots(dst []uint32, text []byte) []uint32 {
	for at := 0; at < len(text); at++ {
		if text[at] < utf8.RuneSelf {
			continue
		}
		end := len(text) - len(bytes.TrimLeftFunc(text[at:], query.InWord))
		if end > at {
			start := len(bytes.TrimRightFunc(text[:at], query.InWord))
			dst = append(dst, slotOfWord(text[start:end]))
			at = end - 1
		}
	}
	return dst
}

// slotOfWord gives an ASCII word the slot that appendASCIIWordSlots does.
func slotOfWord(word []byte) uint32 {
	var hash, cases uint32
	for _, letter := range string(word) {
		// All cases of a letter have the same least one.
		least := letter
		for other := unicode.SimpleFold(letter); other != letter; other = unicode.SimpleFold(other) {
			least = min(least, other)
		}
		hash = hash*131 + uint32(unicode.ToLower(least))
		switch {
		case unicode.IsUpper(letter):
			cases += capital
		case unicode.IsLower(letter):
			cases += smallLetter
		}
	}
	return wordSlot(hash, cases)
}

func wordSlot(hash, cases uint32) uint32 {
	capitals := cases % smallLetter
	spelling := 2 + capitals%(Spellings-2)
	if cases < smallLetter {
		spelling = 1
	}
	if capitals == 0 {
		spelling = 0
	}
	// Most words are in lower case. Rotating each family spreads those over all slots.
	mixed := uint32(uint64(hash) * golden >> (64 - familyBits - 3))
	return firstWord + mixed&^(Spellings-1) + (mixed+spelling)%Spellings
}

// ForWord returns what a block must have to hold a word in exact case.
func ForWord(word string) Literal {
	return Literal{Slots: []uint32{slotOfWord([]byte(word))}}
}

// ForSpellings returns literals of which a block must have one to hold a word in any case.
func ForSpellings(word string) (all [Spellings]Literal) {
	first := slotOfWord([]byte(word)) &^ (Spellings - 1)
	slots := make([]uint32, Spellings)
	for i := range all {
		slots[i] = first + uint32(i)
		all[i] = Literal{Slots: slots[i : i+1], isAnyCaseWord: true}
	}
	return all
}

// A definition is posted under three hashes: two of its folded name, and one of the name as
// written. Each of those slots is shared with other names, but two names almost never share two
// slots.
const (
	definitionSlots = 1 << 18
	// anyDefinition lists each block that has one. wideDefinition lists those with a name that isn't
	// ASCII even when folded, since the hashes don't ignore the case of other letters.
	anyDefinition   = firstWord + wordSlots
	wideDefinition  = anyDefinition + 1
	firstDefinition = anyDefinition + 2
)

func nameSlot(seed uint64, name []byte) uint32 {
	hash := seed
	for _, b := range name {
		hash = (hash + uint64(b)) * golden
		hash ^= hash >> 29
	}
	return firstDefinition + uint32(hash*golden>>32)%(definitionSlots-2)
}

// appendAnyCase appends the slots that a name shares with all its spellings.
func appendAnyCase(dst []uint32, name []byte) []uint32 {
	var space [64]byte
	folded := planner.Fold(space[:0], name)
	if slices.ContainsFunc(folded, func(b byte) bool { return b >= utf8.RuneSelf }) {
		return append(dst, wideDefinition)
	}
	return append(dst, nameSlot(1<<8, folded), nameSlot(2<<8, folded))
}

// majorSlot is shared by a name's spellings too.
func majorSlot(name []byte) uint32 {
	var space [64]byte
	return nameSlot(4<<8, planner.Fold(space[:0], name))
}

// AppendDefinitionSlots appends the slots of a definition.
func AppendDefinitionSlots(dst []uint32, name []byte, major bool) []uint32 {
	dst = append(appendAnyCase(dst, name), nameSlot(3<<8, name))
	if major {
		dst = append(dst, majorSlot(name))
	}
	return appendSlot(dst, anyDefinition)
}

// ForDefinition returns what a block must have to define a name, in exact case or in any.
func ForDefinition(name string, exactCase bool) Literal {
	return Literal{Slots: slotsToDefine(name, exactCase)}
}

// ForMajorDefinition is ForDefinition for the major kinds. Beyond ASCII, spellings have no hash in common, so it is no narrower.
func ForMajorDefinition(name string, exactCase bool) Literal {
	slots := slotsToDefine(name, exactCase)
	if slots[0] != wideDefinition {
		slots = append(slots, majorSlot([]byte(name)))
	}
	return Literal{Slots: slots}
}

func slotsToDefine(name string, exactCase bool) []uint32 {
	const mostSlots = 4
	slots := appendAnyCase(make([]uint32, 0, mostSlots), []byte(name))
	if exactCase {
		slots = append(slots, nameSlot(3<<8, []byte(name)))
	}
	return slots
}

// ForAnyDefinition returns what a block must have to define anything.
func ForAnyDefinition() Literal { return Literal{Slots: []uint32{anyDefinition}} }

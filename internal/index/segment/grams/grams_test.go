package grams

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/planner"
)

func randomText(r *rand.Rand) (text []byte) {
	words := strings.SplitAfter("return err != nil {\n the string of value context\n日本語 привет ", " ")
	for range r.IntN(1500) {
		if r.IntN(5) == 0 {
			text = append(text, byte(r.Uint32()))
		} else {
			text = append(text, words[r.IntN(len(words))]...)
		}
	}
	return text
}

// naiveSlots is the definition that the Extractor's loops must equal.
func naiveSlots(text []byte, sample Sample) []uint32 {
	pack := func(gram []byte) (packed uint64) {
		for _, b := range gram {
			packed = packed<<6 | uint64(codes[b])
		}
		return packed
	}
	slots := map[uint32]bool{}
	for line := range bytes.SplitSeq(text, []byte("\n")) {
		for i := 0; i+3 <= len(line); i++ {
			slots[uint32(pack(line[i:i+3]))] = true
			all := i+6 <= len(line)
			for j := i; all && j < i+4; j++ {
				all = frequent(uint32(pack(line[j : j+3])))
			}
			if all && (sample == OfText || sixgram(pack(line[i:i+6])) < sixgrams) {
				slots[Trigrams+sixgram(pack(line[i:i+6]))%sixgrams] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(slots))
}

func TestABlockHasTheGramsOfItsSubstrings(t *testing.T) {
	e := NewExtractor()
	for seed := range uint64(400) {
		r := rand.New(rand.NewPCG(seed, 0))
		text := randomText(r)
		e.Sample = []Sample{OfPaths, OfText}[seed/200]
		require.Equal(t, naiveSlots(text, e.Sample), slices.Sorted(slices.Values(e.Slots(text, nil))), "seed %d", seed)
		trigrams := slices.DeleteFunc(naiveSlots(text, e.Sample), func(slot uint32) bool { return slot >= Trigrams })
		require.Equal(t, trigrams, slices.Sorted(slices.Values(Distinct(AppendTrigrams(nil, text)))), "seed %d", seed)
		filter := AppendFilter([]byte("x"), text)[1:]
		var signatures Signatures
		slots := e.AppendTextSlots(nil, text)
		signatures.Add(5, slots, Rows)
		set := NewSet(slots)
		require.Equal(t, naiveSlots(text, e.Sample), slices.Sorted(slices.Values(set.AppendTo(nil))), "seed %d", seed)
		for range 20 {
			piece := text[r.IntN(len(text)+1):]
			piece, _, _ = bytes.Cut(piece[:min(len(piece), r.IntN(2*maxLiteral))], []byte("\n"))
			lit := ForLiteral(string(piece), evenShares)
			if e.Sample == OfPaths {
				lit = lit.ForPaths()
			}
			require.False(t, slices.ContainsFunc(lit.AppendRows(nil), func(row uint16) bool { return signatures[row] != 1<<5 }), "seed %d", seed)
			require.True(t, lit.InFilter(uint64(len(filter)), func(i uint64) byte { return filter[i] }), "seed %d", seed)
			own := naiveSlots(piece[:min(len(piece), maxLiteral)], e.Sample)
			require.Subset(t, own, lit.Slots, "seed %d", seed)
			require.GreaterOrEqual(t, len(lit.Slots), min(len(own), minSlots), "seed %d", seed)
			require.False(t, slices.ContainsFunc(own, func(slot uint32) bool { return !set.Has(slot) }), "seed %d", seed)
		}
	}
}

// evenShares make all trigrams common, and all other slots less so.
var evenShares = strings.Repeat("\xe0", Trigrams) + strings.Repeat("\xa0", Slots-Trigrams)

// Boilerplate may have all of a phrase but its end, or its start.
func TestALongLiteralHasSlotsAllAlongIt(t *testing.T) {
	const phrase = "currently supported within the execution context of the application"
	slots := ForLiteral(phrase, evenShares).Slots
	for _, part := range []string{phrase[:len(phrase)-10], phrase[10:], phrase[:28] + "\n" + phrase[38:]} {
		require.NotSubset(t, naiveSlots([]byte(part), OfText), slots, part)
	}
}

func TestALiteralHasItsRarestGramWhereverThatIs(t *testing.T) {
	const name = "default implementation for insert"
	for _, slot := range naiveSlots([]byte(name), OfText) {
		shares := evenShares[:slot] + "\x40" + evenShares[slot+1:]
		require.Equal(t, slot, ForLiteral(name, shares).Slots[0])
	}
}

func TestASetHasItsSlotsAndNoOthers(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for _, size := range []int{0, 1, 40, 1000, 200_000} {
		in := map[uint32]bool{}
		for len(in) < size {
			in[Slots-1-r.Uint32N(Slots)] = true
		}
		slots := slices.Sorted(maps.Keys(in))
		set := NewSet(slots)
		require.Equal(t, slots, slices.Sorted(slices.Values(set.AppendTo([]uint32{7})[1:])))
		for slot := range uint32(Slots) {
			if set.Has(slot) != in[slot] {
				t.Fatalf("slot %d of a set of %d", slot, size)
			}
		}
	}
}

func TestTextWithEveryTrigramFits(t *testing.T) {
	text := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(text)
	trigrams := slices.DeleteFunc(NewExtractor().Slots(text, nil), func(slot uint32) bool { return slot >= Trigrams })
	require.Greater(t, len(trigrams), 63*63*63*99/100)
	require.LessOrEqual(t, len(trigrams), 63*63*63)
}

func TestOnlyNewlineHasItsCode(t *testing.T) {
	for b, code := range codes {
		require.Equal(t, b == '\n', code == newline)
		require.Less(t, code, uint8(64))
	}
}

func TestABlockHasTheSlotsThatItIsListedUnder(t *testing.T) {
	e := NewExtractor()
	defer e.Release()
	var block Block
	var previous []uint32
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 0))
		text := append(randomText(r), "ReadString HTTP \u212Aelvin 10.0.255.1"[r.IntN(20):]...)
		listed := slices.Clone(e.Slots(planner.Fold(nil, text), AppendRefiningSlots(AppendWordSlots(nil, text), text)))
		asked, set := slices.Concat(listed, previous), NewSet(listed)
		// These take in the 6-grams that aren't indexed, and the grams that span lines.
		var history uint64
		for _, b := range planner.Fold(nil, text) {
			history = history<<6 | uint64(codes[b])
			asked = append(asked, uint32(history%Trigrams), sixgramSlot(sixgram(history)))
		}
		block.Reset(text)
		for _, slot := range Distinct(asked) {
			if !InText(slot) || block.Has(slot) != set.Has(slot) {
				t.Fatalf("slot %d of seed %d", slot, seed)
			}
		}
		previous = listed
	}
	require.False(t, slices.ContainsFunc(AppendDefinitionSlots(nil, []byte("name"), true), InText))
}

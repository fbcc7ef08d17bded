package match

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/searchtest"
)

func TestASieveKeepsEveryLineThatEnoughPatternsMatch(t *testing.T) {
	var sieve Sieve
	literals := compile(t, "a ab Key ask é 12 世 abcabcabcabcabcabcabcabcabcabcabcabcabcabcabcabcabcabcabcabcabcabcz")
	kept := 0
	for seed := range uint64(2000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var matchers []*Matcher
		for _, i := range rng.Perm(len(literals))[:1+rng.IntN(4)] {
			matchers = append(matchers, literals[i])
		}
		if pattern := searchtest.RandomCase(t, rng).Pattern; !pattern.Multiline {
			matchers = append(matchers, Compile(pattern))
		}
		text, need := searchtest.RandomText(rng, 1+rng.IntN(300)), 1+rng.IntN(len(matchers))
		sifted := sieve.AppendLines(nil, text, matchers, need)
		var at Line
		for line := range bytes.Lines(text) {
			at.End = at.Start + len(bytes.TrimSuffix(line, newline))
			matching := 0
			for _, m := range matchers {
				if m.Match(line) {
					matching++
				}
			}
			if matching >= need {
				require.Contains(t, sifted, at, "seed %d", seed)
				kept++
			}
			at = Line{Index: at.Index + 1, Start: at.Start + len(line)}
		}
	}
	require.Greater(t, kept, 2000)
}

func TestASieveDropsLinesWithTooFewWords(t *testing.T) {
	text := []byte("one one one\ntwo\n\nTWO, one\nsix\nsix and two")
	sifted := new(Sieve).AppendLines(nil, text, compile(t, "one two six"), 2)
	require.Equal(t, []Line{{Index: 3, Start: 17, End: 25}, {Index: 5, Start: 30, End: 41}}, sifted)
}

func TestMarksAreTheSameWithoutVectors(t *testing.T) {
	text := randomLetters(1, "abkey\n", 10*wordBits)
	probe := compile(t, "key")[0].needles.probe
	got, want := make([]uint64, 9), make([]uint64, 9)
	probe.mark(text, got)
	probe.markPortable(text, want)
	require.Equal(t, want, got)
	require.NotEqual(t, make([]uint64, 9), got)
}

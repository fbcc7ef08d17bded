package match

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLanesStopWhereASingleOneDoes(t *testing.T) {
	// These forget their state at once, soon, and never.
	sources := []string{`/ab.*fed/`, `/\b[a-d]{6}e\b/`, `/a[a-e ]{9}f{3}/`, `/^([^a]*a[^a]*a)*fffe/`}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		text := make([]byte, random.IntN(20*roundBytes))
		for i := range text {
			text[i] = "abcdef "[random.IntN(7)]
			if random.IntN(1000) == 0 {
				text[i] = "\n\xc3"[random.IntN(2)]
			}
		}
		d := compile(t, sources[seed%uint64(len(sources))])[0].takeForward()
		for from := range min(len(text), random.IntN(200)) { // It learns some of the transitions, or all.
			d.matchEnd(text, from*len(text)/200, false, new(meter))
		}
		for range 50 {
			rest, row := text[random.IntN(len(text)+1):], d.start(columnEnd)
			wantRow, wantRead := d.skipSingly(row, rest)
			gotRow, gotRead := d.skip(row, rest)
			require.Equal(t, []int{int(wantRow), wantRead}, []int{int(gotRow), gotRead}, "seed %d", seed)
			turned := slices.Clone(rest)
			slices.Reverse(turned)
			gotRow, gotRead = d.skipBack(row, turned)
			require.Equal(t, []int{int(wantRow), wantRead}, []int{int(gotRow), gotRead}, "seed %d, backwards", seed)
		}
	}
}

package match

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/searchtest"
)

func TestLiteralMatchesEveryUnicodeForm(t *testing.T) {
	for seed := range uint64(2000) {
		c, text := searchtest.RandomLiteral(t, rand.New(rand.NewPCG(seed, 0)))
		m := Compile(c.Pattern)
		for line := range bytes.Lines(text) {
			require.Equal(t, c.Regexp.Match(line), m.Match(line), "seed %d: %+q in %+q", seed, c.Query, line)
		}
	}
}

func TestGlobMatchesEveryChoice(t *testing.T) {
	for seed := range uint64(4000) {
		pattern, path := searchtest.RandomGlob(t, rand.New(rand.NewPCG(seed, 0)))
		require.True(t, Compile(pattern).MatchPath([]byte(path)), "seed %d: %s and %q", seed, pattern, path)
	}
}

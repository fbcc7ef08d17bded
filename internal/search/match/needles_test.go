package match

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/searchtest"
)

func TestNeedlesThatTheProbeCannotTellApartCostNoMoreThanTheDFA(t *testing.T) {
	const digits = "0123456789abcdef"
	text := randomLetters(0, strings.Repeat(digits, 4)+"\n", 1<<20)
	steps := func(count int) (total int) {
		ids := make([]string, count)
		for i := range ids {
			ids[i] = string(randomLetters(uint64(i+1), digits, 8))
		}
		m := Compile(searchtest.NewCase(t, strings.Join(ids, "|"), false).Pattern)
		require.True(t, m.Match(append(slices.Clone(text), ids[count-1]...)))
		matched, rest, _ := m.MatchYield(text, func() error { total += StepsPerYield; return nil })
		require.False(t, matched)
		return total + rest
	}
	require.Less(t, steps(maxNeedles), steps(maxNeedles+1)*11/10)
}

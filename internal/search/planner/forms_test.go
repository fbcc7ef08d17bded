package planner

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/searchtest"
)

func TestNoUnicodeFormIsExcluded(t *testing.T) {
	for seed := range uint64(2000) {
		c, text := searchtest.RandomLiteral(t, rand.New(rand.NewPCG(seed, 0)))
		plan := For(c.Pattern)
		requireWellFormed(t, plan)
		matches := c.Matches(text)
		require.NotEmpty(t, matches)
		for _, m := range matches {
			match := Fold(nil, text[m[0]:m[1]])
			require.True(t, holds(plan, match), "seed %d: %+q matches %+q, but its plan is %s", seed, c.Query, match, plan)
		}
	}
}

func TestNoChoiceOfAGlobIsExcluded(t *testing.T) {
	for seed := range uint64(4000) {
		pattern, path := searchtest.RandomGlob(t, rand.New(rand.NewPCG(seed, 0)))
		plan := For(pattern)
		requireWellFormed(t, plan)
		require.True(t, holds(plan, Fold(nil, []byte(path))), "seed %d: %s matches %q, but its plan is %s", seed, pattern, path, plan)
	}
}

func TestUnicodeFormsStillNarrowTheSearch(t *testing.T) {
	for _, word := range []string{"Prüfung", "été", "한국어", "がぎぐげご", `"tiếng Việt"`} {
		plan := planOf(t, word)
		require.NotEqual(t, All, plan.Op, word)
		require.LessOrEqual(t, countUpTo(plan, 1<<30), 2*narrowSet, word)
	}
}

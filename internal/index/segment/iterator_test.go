package segment

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// strictSet is an Iterator that holds its caller to the rule that arguments never decrease.
type strictSet struct {
	t    *testing.T
	has  []bool
	last uint32
}

func (s *strictSet) Estimate() int { return len(s.has) }

func (s *strictSet) Seek(doc uint32) uint32 {
	require.GreaterOrEqual(s.t, doc, s.last)
	s.last = doc
	return firstTrue(s.has, doc)
}

func firstTrue(has []bool, from uint32) uint32 {
	if i := slices.Index(has[min(int(from), len(has)):], true); i >= 0 {
		return from + uint32(i)
	}
	return End
}

func randomIterator(t *testing.T, r *rand.Rand, size, depth int) (Iterator, []bool) {
	has := make([]bool, size)
	if depth == 0 {
		density := r.Float64()
		for i := range has {
			has[i] = r.Float64() < density
		}
		return &strictSet{t: t, has: has}, has
	}
	isAnd := r.IntN(2) == 0
	kids := make([]Iterator, 1+r.IntN(3))
	for k := range kids {
		var kidHas []bool
		kids[k], kidHas = randomIterator(t, r, size, r.IntN(depth))
		for i := range has {
			if k == 0 || kidHas[i] != isAnd {
				has[i] = kidHas[i]
			}
		}
	}
	if isAnd {
		return And(kids...), has
	}
	return Or(kids...), has
}

func TestAndOrAgreeWithSets(t *testing.T) {
	seeded(t, 4, func(t *testing.T, r *rand.Rand) {
		for range 300 {
			it, members := randomIterator(t, r, r.IntN(100), 4)
			for doc := uint32(0); int(doc) < len(members)+3; doc += r.Uint32N(4) {
				want := firstTrue(members, doc)
				if r.IntN(2) == 0 {
					require.Equal(t, want == doc, Has(it, doc))
				} else {
					require.Equal(t, want, it.Seek(doc))
				}
			}
		}
	})
}

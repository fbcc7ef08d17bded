package segment

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCandidatesKeepToSetsOfDocs(t *testing.T) {
	seeded(t, 6, func(t *testing.T, r *rand.Rand) {
		var texts [][]byte
		for range []int{300, 40_000}[r.IntN(2)] {
			texts = append(texts, slices.Repeat([]byte("needle\n"), []int{0, 1, 1, 1, 1, 1, 1, 700}[r.IntN(8)]))
		}
		s := write(t, docsOf(texts))
		// Each set is made in two steps, which may take it from either form to the other.
		sets, members := make([]DocSet, 3), make([][]bool, 3)
		for i := range sets {
			var steps [2][]uint32
			var lost []uint32
			lostOneIn := 1 << r.IntN(12)
			members[i] = make([]bool, len(texts))
			for doc, oneIn := uint32(0), 1<<r.IntN(10); doc < s.Len(); doc++ {
				step := r.IntN(2)
				if r.IntN(oneIn) == 0 {
					steps[step], members[i][doc] = append(steps[step], doc), true
				} else if r.IntN(lostOneIn) == 0 {
					steps[0], lost = append(steps[0], doc), append(lost, doc)
				}
			}
			sets[i] = s.Changed(s.SetOf(steps[0]), steps[1], lost)
			require.Equal(t, s.SetOf(slices.DeleteFunc(slices.Concat(steps[:]...), func(doc uint32) bool { return !members[i][doc] })).blocks, sets[i].blocks)
		}
		c := s.Using(new(Scratch)).CandidatesWithin(Compile(literal("needle"), r.IntN(2) == 0), Within{sets[:1], sets[1:]})
		for doc := range s.Len() {
			hasText := len(texts[doc]) > 0
			require.Equal(t, members[0][doc] || !hasText, s.Holds(sets[0], doc))
			require.Equal(t, hasText && members[0][doc] && (members[1][doc] || members[2][doc]), c.Seek(doc) == doc, doc)
		}
	})
}

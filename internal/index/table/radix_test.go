package table

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/sched"
)

func TestPairsSortAsNumbers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, count := range []int{0, 100, 10_000} {
		for _, idBits := range []uint32{0, 0xff, 0xff00ff00, 0xffffff, 0xffffffff} {
			pairs := make([]uint64, count)
			for i := range pairs {
				pairs[i] = uint64(random.Uint32()&idBits)<<32 | uint64(i)
			}
			want := slices.Sorted(slices.Values(pairs))
			require.True(t, slices.Equal(want, sortPairs(pairs, make([]uint64, 0, count), sched.NewPacer(t.Context()))), "%d of %x", count, idBits)
		}
	}
}

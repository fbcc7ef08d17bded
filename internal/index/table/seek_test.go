package table

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInterpolateAgreesWithABinarySearch(t *testing.T) {
	const limit = 1 << 20
	random := rand.New(rand.NewPCG(1, 1))
	for _, crowdedBelow := range []uint32{limit, 1000, 1} {
		rows := make([]uint32, 5000)
		for i := range rows {
			rows[i] = random.Uint32N([]uint32{limit, crowdedBelow, crowdedBelow}[i%3])
		}
		slices.Sort(rows)
		table := Of(rows)
		for range 5000 {
			first := random.IntN(len(rows))
			end := first + random.IntN(len(rows)-first+1)
			v := []uint32{random.Uint32N(limit + 1), rows[random.IntN(len(rows))]}[random.IntN(2)]
			want, _ := slices.BinarySearch(rows[first:end], v)
			require.EqualValues(t, first+want, Interpolate(&table, uint32(first), uint32(end), v, limit))
		}
	}
}

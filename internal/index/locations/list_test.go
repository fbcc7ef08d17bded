package locations

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCompareFindsWhatOnlyOneListHas(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		var own, other, onlyOwn, onlyOther List
		oneIn := 2 << random.IntN(9)
		for n := range random.Uint32N(600) {
			switch random.IntN(oneIn) {
			case 0:
				own, onlyOwn = append(own, n), append(onlyOwn, n)
			case 1:
				other, onlyOther = append(other, n), append(onlyOther, n)
			default:
				own, other = append(own, n), append(other, n)
			}
		}
		gotOwn, gotOther, ok := own.Compare(other, len(onlyOwn))
		require.True(t, ok)
		require.Equal(t, []List{onlyOwn, onlyOther}, []List{gotOwn, gotOther})
		_, _, ok = own.Compare(other, len(onlyOwn)-1)
		require.False(t, ok)
	}
}

package arena

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValuesAreZeroedAndApart(t *testing.T) {
	var a Arena[int]
	for range 3 {
		first, second := a.Make(2), a.Clone([]int{7, 8})
		require.Equal(t, []int{0, 0}, first)
		first[1] = 1
		first = append(first, 2)
		require.Equal(t, []int{0, 1, 2}, first)
		require.Equal(t, []int{7, 8}, second)
		a.Reset()
	}
}

func TestTheNextRequestAllocatesNothing(t *testing.T) {
	var a Arena[[64]byte]
	require.Zero(t, testing.AllocsPerRun(10, func() {
		for range 100 {
			a.New()[0] = 1
		}
		a.Reset()
	}))
}

func TestALargeRequestLeavesLittleBehind(t *testing.T) {
	var a Arena[byte]
	require.Len(t, a.Make(100*maxBytes), 100*maxBytes)
	a.Reset()
	require.Equal(t, maxBytes, cap(a.given))
}

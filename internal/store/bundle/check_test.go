package bundle_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/frame"
)

func TestCheckFindsAnyFlipOrCut(t *testing.T) {
	whole, err := os.ReadFile("testdata/v1.bundle")
	require.NoError(t, err)
	_, err = bundle.Check(whole)
	require.NoError(t, err)
	for i := range whole {
		_, err := bundle.Check(whole[:i])
		require.ErrorIs(t, err, frame.ErrDamaged, "cut at %d", i)
		flipped := slices.Clone(whole)
		flipped[i] ^= 1
		bad, err := bundle.Check(flipped)
		require.ErrorIs(t, err, frame.ErrDamaged, "flipped at %d", i)
		if i == len(whole)-1 {
			require.Equal(t, []uint32{3}, bad)
		}
	}
}

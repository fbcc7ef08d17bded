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
	_, err = bundle.Check(whole, 0)
	require.NoError(t, err)
	for i := range whole {
		_, err := bundle.Check(whole[:i], 0)
		require.ErrorIs(t, err, frame.ErrDamaged, "cut at %d", i)
		flipped := slices.Clone(whole)
		flipped[i] ^= 1
		bad, err := bundle.Check(flipped, 0)
		require.ErrorIs(t, err, frame.ErrDamaged, "flipped at %d", i)
		if i == len(whole)-1 {
			require.Equal(t, []uint32{3}, bad)
		}
	}
}

func TestAnotherBundleInABundlesPlaceIsDamage(t *testing.T) {
	data, ref := sample().Encode()
	_, err := bundle.Check(data, frame.Salt(ref.Salt))
	require.NoError(t, err)
	other, _ := sample().Encode()
	_, err = bundle.Check(other, frame.Salt(ref.Salt))
	require.ErrorIs(t, err, frame.ErrDamaged)
	_, err = describe(&object{data: slices.Concat(data[:ref.HeaderLength], other[ref.HeaderLength:])}, ref)
	require.ErrorIs(t, err, frame.ErrDamaged)
}

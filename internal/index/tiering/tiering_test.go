package tiering

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/locations"
)

func TestAPartitionBoundsEveryLocationOfItsBlobs(t *testing.T) {
	var content Content
	for a := range locations.Tiers {
		for b := range locations.Tiers {
			partition := PartitionFor(1<<a | 1<<b)
			for _, tier := range []uint8{a, b} {
				require.LessOrEqual(t, content.Bound(partition, true), tier, "tiers %d and %d", a, b)
				require.LessOrEqual(t, content.Bound(partition, locations.Private.Has(tier)), tier, "tiers %d and %d", a, b)
			}
		}
	}
}

func TestABlobThatNoDefaultBranchHasGetsNoBound(t *testing.T) {
	require.Equal(t, RefPartition, PartitionFor(0))
	require.Equal(t, locations.Tiers, new(Content).Bound(RefPartition, true))
}

func TestJoiningPromotionsChangesNeither(t *testing.T) {
	old, gained := Promotions{1: {2, 5}}, Promotions{1: {3, 5}, 4: {7}}
	require.Equal(t, Promotions{1: {2, 3, 5}, 4: {7}}, old.With(gained))
	require.Equal(t, Promotions{1: {2, 5}}, old)
	require.Equal(t, Promotions{1: {3, 5}, 4: {7}}, gained)
}

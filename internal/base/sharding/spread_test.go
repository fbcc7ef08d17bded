package sharding

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
)

func blobOf(n int) blob.ID {
	id, _ := blob.Hash(fmt.Append(nil, n))
	return id
}

func TestASpreadKnowsItsBlobsByEveryAliasAndNoOthers(t *testing.T) {
	spread := OnlyEmpty
	for n := range MostSpread + 10 {
		spread = spread.With(blobOf(n)).With(Alias(blobOf(n), 1))
	}
	require.Equal(t, MostSpread, spread.Len())
	require.Equal(t, 1, OnlyEmpty.Len())
	for n := range MostSpread + 10 {
		alias := Alias(blobOf(n), uint8(n))
		id, isSpread := spread.Find(alias)
		require.Equal(t, n < MostSpread-1, isSpread)
		require.Equal(t, isSpread || alias == blobOf(n), id == blobOf(n))
		alias[len(alias)-1]++
		require.Equal(t, alias, spread.Blob(alias))
	}
	require.True(t, IsEmptyFile(Alias(blob.Empty, 200)))
}

func TestASearchAsksEveryAliasThatAnyEarlierPushChose(t *testing.T) {
	for _, roots := range []uint32{1, 3, 7, 100, 2000} {
		chosen := map[blob.ID]bool{}
		for halved := uint32(0); halved < 400; halved += 1 + halved/8 {
			layout := Even(roots).Halve(halved)
			for choice := range 256 {
				chosen[layout.ChooseAlias(blob.Empty, uint8(choice))] = true
			}
			require.Len(t, layout.Aliases(blob.Empty), len(chosen))
			require.LessOrEqual(t, len(chosen), layout.Len())
			for _, alias := range layout.Aliases(blob.Empty) {
				require.True(t, chosen[alias])
			}
		}
	}
}

func TestSixtyMillionEmptyFilesLeaveNoShardFarOverTheMedian(t *testing.T) {
	const files, empty = 12_000_000_000, 60_000_000
	layout := Even(2000)
	held := slices.Repeat([]int{(files - empty) / layout.Len()}, layout.Len())
	for choice := range 256 {
		held[layout.ShardOf(layout.ChooseAlias(blob.Empty, uint8(choice)))] += empty / 256
	}
	slices.Sort(held)
	require.InDelta(t, 1.04, float64(held[len(held)-1])/float64(held[len(held)/2]), 0.005)
}

package searcher

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestBoundsHold99TimesIn100(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const trials = 4000
	for _, files := range []int64{0, 1, 7, 300, 5000} {
		for _, rate := range []float64{0.0005, 0.01, 0.3, 0.95} {
			wrong := 0
			for range trials {
				var hits uint64
				for range files {
					if random.Float64() < rate {
						hits++
					}
				}
				got := tally(hits, rate)
				require.LessOrEqual(t, *got.Low, got.Files)
				require.LessOrEqual(t, got.Files, *got.High)
				if files < *got.Low || files > *got.High {
					wrong++
				}
			}
			require.LessOrEqual(t, wrong, trials*15/1000, "%d files at a rate of %v", files, rate)
		}
	}
}

func TestBoundsNarrowAsHitsGrow(t *testing.T) {
	got := tally(sampleHits, 0.001)
	require.EqualValues(t, 1_000_000, got.Files)
	require.InEpsilon(t, 920_000, *got.Low, 0.01)
	require.InEpsilon(t, 1_085_000, *got.High, 0.01)
	require.Nil(t, tally(12, 1).Low)
}

func TestTiedOwnersGoByTheirFirstMatchingRepositoryAndNotByTheirIds(t *testing.T) {
	for _, owners := range [][2]uint32{{1, 2}, {2, 1}} {
		groups := sumGroups([]*wire.ShardCount{
			{Groups: []*wire.Group{{Id: owners[0], Repo: 30, Files: 1}, {Id: owners[1], Repo: 20, Files: 2}}},
			{Groups: []*wire.Group{{Id: owners[0], Repo: 10, Files: 1}}},
		})
		require.Equal(t, owners, [2]uint32{groups[0].Id, groups[1].Id})
	}
}

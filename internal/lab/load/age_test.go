package load

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/corpus/corpustest"
)

func TestAgingKillsItsShareAndLeavesWhatTheCorpusExpects(t *testing.T) {
	c := corpustest.New(t, corpus.Spec{Seed: 1, Repos: 2000, MeanFiles: 120})
	killed, aged := 0, map[int]bool{}
	for index := range 2 {
		for a := range (&Host{Corpus: c}).agings(Part{index, 1}, 3) {
			require.False(t, aged[a.repo.Index], "two parts push to one repository")
			aged[a.repo.Index] = true
			for _, file := range a.files {
				expected, exists := a.repo.Find(file.Path, a.revision)
				require.Equal(t, !file.Deleted, exists)
				if exists {
					require.Equal(t, expected, file)
				}
				if _, existed := a.repo.Find(file.Path, 0); existed {
					killed++
				}
			}
		}
	}
	require.InEpsilon(t, 0.03*float64(c.Measure().Files), killed, 0.1)
}

func TestAShardOfAPartGetsWhatItWouldInTheWhole(t *testing.T) {
	share := Share{Shards: 32, Of: 2000}
	require.InDelta(t, 500.0/2000, 500*share.ofWrites()/32, 1e-9)
	require.InDelta(t, 1.0/2000, share.ofSearches(1)/32, 1e-9, "a repository of one file is on one shard")
	require.InDelta(t, 0.139, share.ofSearches(300), 0.001, "300 files reach 279 of 2,000 shards, and all of 32")
	require.InDelta(t, 1, share.ofSearches(1e6), 1e-9)
	require.Equal(t, []float64{1, 1}, []float64{Share{}.ofWrites(), Share{Shards: 32}.ofSearches(1)})
}

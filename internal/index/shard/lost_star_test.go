package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func TestALostStarAddsLittleWorkToACommonWord(t *testing.T) {
	w := newWorld(t, 1)
	w.setWord(1, access.Public(1, 10))
	w.push(1, numbered(20_000, "errors"))
	work := func() uint64 {
		w.settle(w.shards[0])
		return w.search(&wire.SearchRequest{View: w.now("errors"), Limit: 50}, member()).Work.IndexNs
	}
	before := work()
	w.setWord(1, access.Public(1, 9))
	require.Less(t, work(), 10*before)
}

func TestRandomHistoriesWithDemotionsAgreeWithTheModel(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	demoted := 0
	for seed := range uint64(tier.Size(8, 3)) {
		h := newHistory(t, seed)
		for range 60 {
			h.act()
			if h.IntN(4) == 0 {
				demoted += demoteHoweverFew(h.world)
			}
			h.ask()
		}
	}
	require.Positive(t, demoted)
}

func demoteHoweverFew(w *world) (docs int) {
	for _, s := range w.shards {
		snap, err := s.state.snapshot()
		require.NoError(w.t, err)
		for i, c := range snap.contents {
			found, err := findDemotions(w.t.Context(), snap, snap.searchable[i])
			require.NoError(w.t, err)
			s.merger.keepDemotions(snap, c, found)
			docs += found.ByTier.Count()
		}
		snap.Release()
	}
	return docs
}

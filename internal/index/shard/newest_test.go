package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func datedWorld(t *testing.T, files int) *world {
	w, next := newWorld(t, 1), date.Date(0)
	w.date = func() date.Date {
		next++
		return next * 7919 % 100_003
	}
	w.push(1, numbered(files, "alpha"))
	return w
}

func TestASearchByDateReadsOnlyItsPageAndKnowsEarlyWhatGatheringTakes(t *testing.T) {
	t.Parallel()
	const files = 4000
	w := datedWorld(t, files)
	req := &wire.SearchRequest{View: w.now("content:alpha sort:updated"), Limit: 10}
	whole := w.search(req, admin)
	require.Len(t, whole.Hits, 10)
	require.EqualValues(t, files+10, whole.Work.Candidates)
	require.Less(t, whole.Work.VerifiedBytes, uint64(10*100))

	gathering := (files * cost.Candidate).Microseconds()
	req.BudgetUs = uint64(gathering / 4)
	stopped := w.search(req, admin)
	require.True(t, stopped.OutOfBudget)
	require.Empty(t, stopped.Hits)
	require.InEpsilon(t, gathering, stopped.Work.RemainingUs, 0.1)
	require.Zero(t, stopped.Work.DoubtfulUs)
}

func TestASearchByDateGoesOnPastWhatOneRequestKeeps(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	w := datedWorld(t, 40_000)
	req := all(w.now(`content:/alpha \d*77\b/ sort:updated`))
	req.Limit = 1000
	first := w.search(req, admin)
	require.True(t, first.OutOfBudget)
	require.NotEmpty(t, first.Hits)
	w.check(req, admin)
}

package searcher

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

// gatheringWorld is a world whose shards find nothing in a round that has less budget than gathering takes them together.
type gatheringWorld struct {
	*world
	gathering time.Duration
	rounds    int
}

func (w *gatheringWorld) Begin(ctx context.Context, req *wire.BeginRequest) (*wire.BeginResponse, error) {
	begun, err := w.world.Begin(ctx, req)
	begun.Format, begun.View.Format = release.Format, release.Format
	return begun, err
}

func (w *gatheringWorld) Search(ctx context.Context, req *wire.SearchRequest, patience fanout.Patience) (*fanout.Found, fanout.Verdict) {
	w.rounds++
	budget := microseconds(max(req.BudgetUs, req.FurtherUs*uint64(len(req.Shards))))
	work := &wire.Work{Candidates: uint64(min(budget, w.gathering) / cost.Candidate)}
	if budget > w.gathering {
		found, verdict := w.world.Search(ctx, req, patience)
		found.Work = work
		return found, verdict
	}
	work.RemainingUs = uint64(w.gathering.Microseconds())
	stopped := &wire.SearchResponse{Answered: req.Shards, OutOfBudget: true, Covered: []byte{0}, Work: work}
	return &fanout.Found{Answered: req.Shards, Scans: []*wire.SearchResponse{stopped}, Work: work}, fanout.Verdict{}
}

func TestASearchByDateIsAnsweredInTwoRoundsOrRefusedInOne(t *testing.T) {
	const shards = 4
	for _, share := range []float64{0.1, 0.5, 0.9, 1.1, 100} {
		synctest.Test(t, func(t *testing.T) {
			queue := admit.New()
			limit := cost.Limit(queue.Cores(), shards, time.Second)
			w := &gatheringWorld{world: newWorld(shards, 100), gathering: time.Duration(share * float64(limit))}
			var out blobList
			request := &api.SearchRequest{Query: "needle sort:updated", Limit: 10, TimeoutMS: 1000}
			resp, err := New(Config{Catalog: w, Shards: w, Queue: queue}).Search(t.Context(), nil, request, &out)
			if share > 1 {
				require.True(t, api.HasCode(err, api.CodeTooBroad), err)
				require.Equal(t, 1, w.rounds)
				return
			}
			require.NoError(t, err)
			require.Equal(t, []string{api.ReasonLimit}, resp.PartialReasons)
			require.Equal(t, 2, w.rounds)
		})
	}
}

package searcher

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
)

func TestAnAbsentLiteralWithManyFalseCandidatesIsCutShortAndNotRefused(t *testing.T) {
	for _, shards := range []uint32{4, 2000} {
		for _, source := range []string{"additionalId", `"must be string" case:yes`, "builder reflection lang:Java", "qz"} {
			synctest.Test(t, func(t *testing.T) {
				world, queue := newFruitless(shards, time.Minute), admit.New()
				queue.Report(admit.Load{Cores: 2 * float64(shards)})
				request := &api.SearchRequest{Query: source, Limit: 50, TimeoutMS: 1000}
				resp, err := New(Config{Catalog: world, Shards: world, Queue: queue}).Search(t.Context(), nil, request, new(blobList))
				require.NoError(t, err, "%s on %d shards", source, shards)
				require.Equal(t, []string{api.ReasonBudget}, resp.PartialReasons, "%s on %d shards", source, shards)
				require.Contains(t, resp.Hint, "stopped before it had read every candidate")
			})
		}
	}
}

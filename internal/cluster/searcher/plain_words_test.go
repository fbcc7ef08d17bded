package searcher

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/test/knownbug"
)

func TestAPlainNameWithManyFalseCandidatesGetsAWholeAnswer(t *testing.T) {
	knownbug.Expect(t, "a rare or absent name of common words is refused as too broad, or cut short", "the index rules out too few files")
	synctest.Test(t, func(t *testing.T) {
		shards, queue := haystack{newWorld(2000, 0)}, admit.New()
		queue.Report(admit.Load{Cores: 4000})
		request := &api.SearchRequest{Query: "additionalId", Limit: 50, TimeoutMS: 1000}
		resp, err := New(Config{Catalog: shards, Shards: shards, Queue: queue}).Search(t.Context(), nil, request, new(blobList))
		require.NoError(t, err)
		require.False(t, resp.Partial)
	})
}

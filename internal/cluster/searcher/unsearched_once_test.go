package searcher

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

// countingBegins is a world of no matches, whose catalog begins at most ten searches.
type countingBegins struct {
	*world
	begun int
}

func (c *countingBegins) Begin(ctx context.Context, req *wire.BeginRequest) (*wire.BeginResponse, error) {
	c.begun++
	if c.begun > 10 {
		return nil, errors.New("too many searches")
	}
	return c.world.Begin(ctx, req)
}

func TestTheSearchesForAHintGetNoHintsOfTheirOwn(t *testing.T) {
	w := &countingBegins{world: newWorld(4, 0)}
	request := &api.SearchRequest{Query: "needle path:src/", Limit: 50, TimeoutMS: 10_000}
	_, err := New(Config{Catalog: w, Shards: w, Queue: admit.New()}).Search(t.Context(), nil, request, new(blobList))
	require.NoError(t, err)
	require.Equal(t, 3, w.begun)
}

// distantWorld is a world of no matches, in which each round takes a second. It keeps the queries of those on few shards.
type distantWorld struct {
	*world
	mu      sync.Mutex
	sampled []string
}

func (w *distantWorld) Search(ctx context.Context, req *wire.SearchRequest, patience fanout.Patience) (*fanout.Found, fanout.Verdict) {
	time.Sleep(time.Second)
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(req.Shards) < int(w.shards) {
		w.sampled = append(w.sampled, req.View.Query)
	}
	return w.world.Search(ctx, req, patience)
}

// rounds counts those of a search that come one after another. It needs a virtual clock.
func (w *distantWorld) rounds(t *testing.T, query string) int {
	began := time.Now()
	request := &api.SearchRequest{Query: query, Limit: 50, TimeoutMS: 10_000}
	_, err := New(Config{Catalog: w, Shards: w, Queue: admit.New()}).Search(t.Context(), nil, request, new(blobList))
	require.NoError(t, err)
	return int(time.Since(began) / time.Second)
}

// With a round or two for each cause in turn, such searches were a quarter of the slowest 1%.
func TestTheCausesOfAnEmptyPathAreTriedInOneRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, query := range []string{"needle org:o path:src/", "needle repo:o/a path:src/ case:yes", "needle org:o path:src/*.go case:yes"} {
			require.Equal(t, 2, (&distantWorld{world: newWorld(48, 0)}).rounds(t, query), query)
			require.Equal(t, 3, (&distantWorld{world: newWorld(400, 0)}).rounds(t, query), "one more, to see whether the path is common: %s", query)
		}
		require.Equal(t, 4, (&distantWorld{world: newWorld(400, 0)}).rounds(t, "needle path:src/ case:yes"), "a whole cluster is asked for signs only if it has no files there")
	})
}

// A path that is common only in another case is the likeliest cause of all.
func TestAPathIsCommonOnlyInTheCaseThatTheQueryAsksFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &distantWorld{world: newWorld(400, 0)}
		w.rounds(t, "needle org:o path:src/ case:yes")
		require.Equal(t, []string{`org:o path:"src/" case:yes`}, w.sampled)
	})
}

package searcher

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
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

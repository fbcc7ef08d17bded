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
	// Both look for submodules and links. A hidden folder also takes a search for the path itself, and one for a plain folder.
	for path, want := range map[string]int{"src/": 2, ".hidden/": 4} {
		w := &countingBegins{world: newWorld(4, 0)}
		request := &api.SearchRequest{Query: "needle path:" + path, Limit: 50, TimeoutMS: 10_000}
		_, err := New(Config{Catalog: w, Shards: w, Queue: admit.New()}).Search(t.Context(), nil, request, new(blobList))
		require.NoError(t, err)
		require.Equal(t, want, w.begun, path)
	}
}

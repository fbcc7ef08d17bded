package searcher

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

// needleless is a world in which only a search for nothing but a path can find files.
type needleless struct {
	*world
	hasPath    bool
	query      string
	wideRounds int
}

func (n *needleless) Begin(ctx context.Context, req *wire.BeginRequest) (*wire.BeginResponse, error) {
	n.query = strings.TrimSpace(req.Query)
	return n.world.Begin(ctx, req)
}

func (n *needleless) Search(ctx context.Context, req *wire.SearchRequest, patience fanout.Patience) (*fanout.Found, fanout.Verdict) {
	if len(req.Shards) > fewShards {
		n.wideRounds++
	}
	if n.hasPath && strings.HasPrefix(n.query, "path:") {
		return n.world.Search(ctx, req, patience)
	}
	return &fanout.Found{Answered: req.Shards, Scans: []*wire.SearchResponse{{Answered: req.Shards}}, Work: &wire.Work{}}, fanout.Verdict{}
}

func TestAnEmptyAnswerTakesMoreWideRoundsOnlyIfItsPathIsRare(t *testing.T) {
	// A rare path takes searches for the path alone, for submodules and links, and for the path in another case.
	for hasPath, want := range map[bool]int{true: 1, false: 4} {
		synctest.Test(t, func(t *testing.T) {
			w := &needleless{world: newWorld(200, 2000), hasPath: hasPath}
			request := &api.SearchRequest{Query: "needle case:yes path:src/", Limit: 50, TimeoutMS: 1000}
			resp, err := New(Config{Catalog: w, Shards: w, Queue: admit.New()}).Search(t.Context(), nil, request, new(blobList))
			require.NoError(t, err)
			require.Empty(t, resp.Hint)
			require.Equal(t, want, w.wideRounds)
		})
	}
}

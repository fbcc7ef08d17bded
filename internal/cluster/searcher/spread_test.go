package searcher

import (
	"bytes"
	"context"
	"encoding/hex"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

// spreadWorld is a world all of whose blobs are spread. One process has every shard, and each round takes it a millisecond.
type spreadWorld struct {
	*world
	spread sharding.Spread
	rounds int
	// mostHits, if set, is the most that a scan finds, whatever its limit.
	mostHits int
}

func newSpreadWorld(blobs int) *spreadWorld {
	w := &spreadWorld{world: newWorld(256, blobs)}
	var aliases [][]byte
	for _, key := range w.keys {
		id := blob.ID(key[2:])
		w.spread = w.spread.With(id)
		for i, alias := range w.cluster().Serving().Aliases(id) {
			aliases = append(aliases, append([]byte{0, byte(i % 6)}, alias[:]...))
		}
	}
	slices.SortFunc(aliases, bytes.Compare)
	w.keys = aliases
	return w
}

func (w *spreadWorld) Begin(ctx context.Context, req *wire.BeginRequest) (*wire.BeginResponse, error) {
	begin, err := w.world.Begin(ctx, req)
	begin.Spread = w.spread
	return begin, err
}

func (w *spreadWorld) Search(_ context.Context, req *wire.SearchRequest, _ fanout.Patience) (*fanout.Found, fanout.Verdict) {
	w.rounds++
	time.Sleep(time.Millisecond)
	scan := &wire.SearchResponse{Answered: req.Shards}
	for _, key := range w.keys {
		if bytes.Compare(key, req.After) > 0 && (req.Until == nil || bytes.Compare(key, req.Until) <= 0) {
			scan.Hits = append(scan.Hits, &wire.Hit{Key: key})
			if len(scan.Hits) == int(req.Limit) || len(scan.Hits) == w.mostHits {
				scan.Covered = key
				break
			}
		}
	}
	return &fanout.Found{Answered: req.Shards, Scans: []*wire.SearchResponse{scan}}, fanout.Verdict{}
}

func (w *spreadWorld) page(t *testing.T, limit int, cursor string) *api.SearchResponse {
	var out blobList
	req := &api.SearchRequest{Query: w.query, Limit: limit, MaxLocations: 1, TimeoutMS: 1000, Cursor: cursor}
	resp, err := New(Config{Catalog: w, Shards: w, Queue: admit.New()}).Search(t.Context(), nil, req, &out)
	require.NoError(t, err)
	resp.Results = out.results
	return resp
}

func TestAPageOfSpreadBlobsTakesFewRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newSpreadWorld(20)
		var shown sharding.Spread
		for pages, cursor := 0, ""; pages == 0 || cursor != ""; pages++ {
			w.rounds = 0
			page := w.page(t, 10, cursor)
			require.NotContains(t, page.PartialReasons, api.ReasonBudget)
			require.Len(t, page.Results, 10)
			require.LessOrEqual(t, w.rounds, 6)
			for _, result := range page.Results {
				id, err := hex.DecodeString(result.Blob)
				require.NoError(t, err)
				shown = shown.With(blob.ID(id))
			}
			cursor = page.Cursor
		}
		require.Equal(t, w.spread, shown)
	})
}

func TestCheapRoundsEndAtTheDeadlineToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newSpreadWorld(20)
		w.mostHits = 1
		page := w.page(t, 20, "")
		require.Contains(t, page.PartialReasons, api.ReasonBudget)
		require.LessOrEqual(t, w.rounds, 1000)
	})
}

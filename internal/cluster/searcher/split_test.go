package searcher

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

func TestAGapStaysInACursorWhenItsShardSplits(t *testing.T) {
	w := newWorld(4, 200)
	w.down[0] = true
	first, _ := w.page(t, 50, "")
	require.Equal(t, api.Shards{Total: 4, Missing: 1}, first.Shards)

	w.splits = &wire.Splits{Begun: 2, Switched: 2, Retired: 2}
	later, _ := w.page(t, 50, first.Cursor)
	require.Equal(t, api.Shards{Total: 6, Missing: 2}, later.Shards)
}

// uneven is a world in which each round takes a second. It gets to a key that names the lowest shard asked, and records where each began.
type uneven struct {
	*world
	mu             sync.Mutex
	began, reached map[uint32]string
}

func (u *uneven) Search(_ context.Context, req *wire.SearchRequest, _ fanout.Patience) (*fanout.Found, fanout.Verdict) {
	time.Sleep(time.Second)
	covered := append(slices.Clone(req.After), byte(1+req.Shards[0]))
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, shard := range req.Shards {
		if _, asked := u.began[shard]; !asked {
			u.began[shard] = string(req.After)
		}
		u.reached[shard] = string(covered)
	}
	scan := &wire.SearchResponse{Answered: req.Shards, Covered: covered}
	return &fanout.Found{Answered: req.Shards, Scans: []*wire.SearchResponse{scan}, Work: &wire.Work{}}, fanout.Verdict{}
}

func TestHalvesGoOnWithAnExportWhereTheirParentStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &uneven{world: newWorld(3, 0), began: map[uint32]string{}, reached: map[uint32]string{}}
		gateway := New(Config{Catalog: w, Shards: w, Queue: admit.New()})
		export := func(cursor string) string {
			clear(w.began)
			done, err := gateway.Export(t.Context(), nil, &api.ExportRequest{Query: w.query, Cursor: cursor, TimeoutMS: 3000}, unusedOutput{})
			require.NoError(t, err)
			return done.Cursor
		}
		w.splits = &wire.Splits{Begun: 1, Switched: 1, Retired: 1}
		cursor := export(export(""))
		stopped, before := maps.Clone(w.reached), w.cluster().Serving()

		w.splits = &wire.Splits{Begun: 6, Switched: 6, Retired: 6}
		export(cursor)
		require.Len(t, w.began, 9)
		for shard, after := range w.began {
			require.NotEmpty(t, after)
			require.Equal(t, stopped[before.Covering(shard)], after, "shard %d", shard)
		}
	})
}

// asked is a world that records which shards a lookup wants.
type asked struct {
	*world
	wanted []uint32
}

func (a *asked) Lookup(_ context.Context, req *wire.LookupRequest, _ fanout.Patience) (*wire.LookupResponse, fanout.Verdict) {
	a.wanted = wire.ShardsOf(req.Wants)
	return &wire.LookupResponse{}, fanout.Verdict{}
}

func TestLostContentIsLookedForInAParentAndItsHalf(t *testing.T) {
	w := &asked{world: newWorld(2, 0)}
	for switched := range uint32(2) {
		w.splits = &wire.Splits{Begun: 1, Switched: switched}
		New(Config{Catalog: w, Shards: w}).FindAnywhere(t.Context(), wire.Point{Cluster: w.cluster()}, []blob.ID{{}})
		require.ElementsMatch(t, []uint32{0, 2}, w.wanted)
	}
}

package searcher

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

// slowReader is a PageOutput that blocks once, at its twentieth result, while the page is still under a piece.
type slowReader struct {
	heavyList
	block func()
}

func (r *slowReader) AddLocation(at *api.Location) {
	if len(r.results) == 20 {
		r.block()
	}
	r.heavyList.AddLocation(at)
}

func readSlowly(t *testing.T, s *Searcher, block func()) (*api.SearchResponse, *slowReader) {
	out := &slowReader{heavyList{each: largePage / 20}, block}
	page, err := s.Search(t.Context(), nil, &api.SearchRequest{Query: "needle", Limit: 400, Context: 100, TimeoutMS: 1000}, out)
	require.NoError(t, err)
	return page, out
}

func TestAPagesTimeoutLeavesOutTheTimeThatItsReaderTakes(t *testing.T) {
	onProcesses(t, []process{{}}, func(t *testing.T, s *Searcher, _ *world) {
		page, out := readSlowly(t, s, func() { time.Sleep(10 * time.Second) })
		require.Equal(t, []string{api.ReasonLimit}, page.PartialReasons)
		require.Len(t, out.results, 400)
	})
}

func (w *world) pinned() (snapshots []uint64) {
	synctest.Wait()
	for pin := range w.pins.Range {
		snapshots = append(snapshots, pin.(*wire.PinRequest).Snapshot)
	}
	return snapshots
}

func TestAPageKeepsItsSnapshotWhileItIsReadSlowly(t *testing.T) {
	onProcesses(t, []process{{}}, func(t *testing.T, s *Searcher, w *world) {
		readSlowly(t, s, func() {
			require.Empty(t, w.pinned(), "a quick page is spared the call")
			time.Sleep(10 * time.Second)
			require.Equal(t, []uint64{1}, w.pinned())
		})
		require.Empty(t, w.pinned())
	})
}

// twoLines is a world whose every text comes in two pieces.
type twoLines struct{ *world }

func (twoLines) Lookup(_ context.Context, req *wire.LookupRequest, _ fanout.Patience) (*wire.LookupResponse, fanout.Verdict) {
	want := req.Wants[0]
	return &wire.LookupResponse{Answered: []uint32{want.Shard}, Found: []*wire.Found{{Text: []byte("line\n"), More: want.AfterLine == 0}}}, fanout.Verdict{}
}

func TestAFileKeepsItsSnapshotWhileItIsReadSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := twoLines{newWorld(1, 0)}
		s := New(Config{Catalog: w, Shards: w, Queue: admit.New()})
		text := Text{Point: wire.Point{Cluster: &wire.Cluster{Shards: 1}, Epoch: 7}}
		var pinned []uint64
		require.NoError(t, s.ReadText(t.Context(), nil, text, func(*wire.Found) error {
			time.Sleep(10 * time.Second)
			pinned = append(pinned, w.pinned()...)
			return nil
		}))
		require.Equal(t, []uint64{7, 7}, pinned)
		require.Empty(t, w.pinned())
	})
}

// expiring is a world whose snapshot expires once a request has begun. Shards then answer as if they were down.
type expiring struct{ *world }

func (w expiring) Begin(ctx context.Context, req *wire.BeginRequest) (*wire.BeginResponse, error) {
	if w.down[0] {
		return nil, api.Errorf(api.CodeSnapshotExpired, "Search again.", "that snapshot is no longer kept")
	}
	w.down[0] = true
	return w.world.Begin(ctx, req)
}

func (expiring) Count(context.Context, *wire.CountRequest, fanout.Patience) (*wire.CountResponse, fanout.Verdict) {
	return &wire.CountResponse{}, fanout.Verdict{}
}

func TestShardsAreNotCalledMissingForASnapshotThatHasJustExpired(t *testing.T) {
	begun, err := newWorld(1, 0).Begin(t.Context(), &wire.BeginRequest{})
	require.NoError(t, err)
	snapshot := FormatSnapshot(begun.Snapshot())
	searcher := func() *Searcher {
		w := expiring{newWorld(1, 10)}
		return New(Config{Catalog: w, Shards: w, Queue: admit.New()})
	}
	synctest.Test(t, func(t *testing.T) {
		_, err := searcher().Search(t.Context(), nil, &api.SearchRequest{Query: "needle", Snapshot: snapshot, Limit: 5, TimeoutMS: 1000}, &blobList{})
		require.True(t, api.HasCode(err, api.CodeSnapshotExpired), "a search: %v", err)
		_, err = searcher().Count(t.Context(), nil, &api.CountRequest{Query: "needle", Snapshot: snapshot, TimeoutMS: 1000})
		require.True(t, api.HasCode(err, api.CodeSnapshotExpired), "a count: %v", err)
		_, err = searcher().Export(t.Context(), nil, &api.ExportRequest{Query: "needle", Snapshot: snapshot}, unusedOutput{})
		require.True(t, api.HasCode(err, api.CodeSnapshotExpired), "an export: %v", err)
	})
}

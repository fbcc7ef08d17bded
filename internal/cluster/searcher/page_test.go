package searcher

import (
	"bytes"
	"context"
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

// world is a catalog and shards with one repository, all of whose files match.
type world struct {
	Catalog
	fanout.Shards
	shards uint32
	splits *wire.Splits
	query  string
	// keys is in order.
	keys        [][]byte
	down        map[uint32]bool
	beforeFetch func()
	// pins holds the pins that have yet to end, as keys.
	pins sync.Map
}

func newWorld(shards uint32, files int) *world {
	w := &world{shards: shards, query: "needle", down: map[uint32]bool{}, beforeFetch: func() {}}
	for i := range files {
		id := blob.ID(sha1.Sum(fmt.Append(nil, i)))
		w.keys = append(w.keys, append([]byte{0, byte(i % 3)}, id[:]...))
	}
	slices.SortFunc(w.keys, bytes.Compare)
	return w
}

func (w *world) cluster() *wire.Cluster {
	return &wire.Cluster{Id: "world", Shards: w.shards, Splits: w.splits}
}

func (w *world) shardOf(key []byte) uint32 { return w.cluster().Serving().ShardOf(blob.ID(key[2:])) }

func (w *world) HoldPin(ctx context.Context, pin *wire.PinRequest) error {
	w.pins.Store(pin, nil)
	context.AfterFunc(ctx, func() { w.pins.Delete(pin) })
	return nil
}

func (w *world) Begin(_ context.Context, req *wire.BeginRequest) (*wire.BeginResponse, error) {
	return &wire.BeginResponse{Cluster: w.cluster(), View: &wire.View{Query: req.Query, Format: release.Format, ContentEpoch: 1, AccessEpoch: 1}}, nil
}

func (w *world) Describe(context.Context, *wire.BeginResponse, []uint32) ([]*wire.RepoName, error) {
	return []*wire.RepoName{{Id: 1, Name: "o/a", Commit: "1"}}, nil
}

// Search scans runs of four shards, as processes that hold them would.
func (w *world) Search(_ context.Context, whole *wire.SearchRequest, _ fanout.Patience) (*fanout.Found, fanout.Verdict) {
	found := &fanout.Found{}
	for shards := range slices.Chunk(whole.Shards, 4) {
		req := fanout.Narrow(whole, shards)
		scan := &wire.SearchResponse{Answered: slices.DeleteFunc(slices.Clone(shards), func(shard uint32) bool { return w.down[shard] })}
		for _, key := range w.keys {
			shard := w.shardOf(key)
			if !slices.Contains(scan.Answered, shard) {
				continue
			}
			after, resumed := req.Resume[shard]
			if !resumed {
				after = req.After
			}
			if bytes.Compare(key, after) > 0 && (req.Until == nil || bytes.Compare(key, req.Until) <= 0) {
				scan.Hits = append(scan.Hits, &wire.Hit{Key: key})
			}
			if len(scan.Hits) == int(req.Limit) {
				scan.Covered = key
				break
			}
		}
		found.Answered, found.Scans = append(found.Answered, scan.Answered...), append(found.Scans, scan)
	}
	return found, fanout.Verdict{}
}

func (w *world) Fetch(_ context.Context, req *wire.FetchRequest, _ fanout.Patience) (*wire.FetchResponse, fanout.Verdict) {
	w.beforeFetch()
	resp := &wire.FetchResponse{}
	for _, want := range req.Wants {
		if !w.down[want.Shard] {
			resp.Answered = append(resp.Answered, want.Shard)
			resp.Files = append(resp.Files, &wire.File{Blob: want.Blob, Locations: []*wire.Location{{Repo: 1, Path: []byte("f")}}})
		}
	}
	return resp, fanout.Verdict{}
}

func (w *world) page(t *testing.T, limit int, cursor string) (resp *api.SearchResponse, blobs []string) {
	var out blobList
	resp, err := New(Config{Catalog: w, Shards: w, Queue: admit.New()}).Search(t.Context(), nil, &api.SearchRequest{Query: w.query, Limit: limit, TimeoutMS: 1000, Cursor: cursor}, &out)
	require.NoError(t, err)
	resp.Results = out.results
	for _, result := range resp.Results {
		blobs = append(blobs, result.Blob)
	}
	return resp, blobs
}

// blobList is a PageOutput that keeps results without their lists.
type blobList struct{ results []api.Result }

func (*blobList) Capacity() int                       { return api.MaxPageBytes }
func (*blobList) ResultCapacity() int                 { return api.MaxPageBytes }
func (*blobList) BeginResult(*api.Result)             {}
func (*blobList) AddLocation(*api.Location)           {}
func (*blobList) AddLine(*api.Line)                   {}
func (*blobList) CheckEachPiece(func() error, func()) {}

func (*blobList) Flush() error              { return nil }
func (b *blobList) EndResult(r *api.Result) { b.results = append(b.results, *r) }
func (b *blobList) Size() int               { return len(b.results) }

// reachable lists the blobs of the shards that are up, in order.
func (w *world) reachable() (blobs []string) {
	for _, key := range w.keys {
		if !w.down[w.shardOf(key)] {
			blobs = append(blobs, hex.EncodeToString(key[2:]))
		}
	}
	return blobs
}

func TestPagesHaveNoRepeatAndNoGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for i, shards := range []uint32{1, fewShards, fewShards + 1, 500, fewShards + 1, 500} {
			w := newWorld(shards, 600)
			if i >= 4 {
				w.query = "/need+le/" // It begins on a sample.
			}
			resp, got := w.page(t, 50, "")
			for resp.Cursor != "" {
				require.Equal(t, []any{50, []string{api.ReasonLimit}}, []any{len(resp.Results), resp.PartialReasons})
				var more []string
				resp, more = w.page(t, 50, resp.Cursor)
				got = append(got, more...)
			}
			require.False(t, resp.Partial)
			require.Equal(t, w.reachable(), got, "%d shards", shards)
		}
	})
}

func TestShardThatDiesBeforeTheFetchOfLinesIsCountedMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(4, 40)
		w.beforeFetch = func() { w.down[w.shardOf(w.keys[0])] = true }
		first, blobs := w.page(t, 10, "")
		require.Equal(t, w.reachable()[:10], blobs, "the page is filled again from the other shards")
		require.Equal(t, []any{1, []string{api.ReasonLimit, api.ReasonShardsMissing}}, []any{first.Shards.Missing, first.PartialReasons})

		w.down, w.beforeFetch = nil, func() {}
		last, _ := w.page(t, 100, first.Cursor)
		require.Empty(t, last.Cursor)
		require.Equal(t, []any{1, []string{api.ReasonShardsMissing}}, []any{last.Shards.Missing, last.PartialReasons}, "the gap stays in the cursor")
	})
}

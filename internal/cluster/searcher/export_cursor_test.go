package searcher

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// endless is a world whose every round takes a second, finds nothing, and gets a little further.
type endless struct{ *world }

func (endless) Search(_ context.Context, req *wire.SearchRequest, _ fanout.Patience) (*fanout.Found, fanout.Verdict) {
	time.Sleep(time.Second)
	scan := &wire.SearchResponse{Answered: req.Shards, Covered: append([]byte{1}, req.After...)}
	return &fanout.Found{Answered: req.Shards, Scans: []*wire.SearchResponse{scan}, Work: &wire.Work{}}, fanout.Verdict{}
}

func TestOnlyAnExportThatWasAdmittedCanBeResumed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := endless{newWorld(1, 0)}
		export := func(signer *rpc.Signer, query, cursor string) (*api.ExportDone, error) {
			gateway := New(Config{Catalog: w, Shards: w, Queue: admit.New(), Signer: signer})
			return gateway.Export(t.Context(), nil, &api.ExportRequest{Query: query, Cursor: cursor, TimeoutMS: 1}, unusedOutput{})
		}
		old := rpc.NewSigner("old")
		first, err := export(old, w.query, "")
		require.NoError(t, err)
		require.NotEmpty(t, first.Cursor)
		_, err = export(rpc.NewSigner("new", "old"), w.query, first.Cursor)
		require.NoError(t, err, "another gateway resumes it, also while the secret is rotated")

		const broad = `/\w{9}\d{9}/`
		colliding := &wire.ExportCursor{Search: &wire.Cursor{QueryHash: 1}}
		require.NotEqual(t, admission(w.query, colliding), admission(broad, colliding))
		for query, change := range map[string]func(*wire.ExportCursor){
			broad:   func(c *wire.ExportCursor) { c.Search.QueryHash = xxhash.Sum64String(broad) },
			w.query: func(c *wire.ExportCursor) { c.Began++ },
		} {
			cursor := &wire.ExportCursor{}
			require.True(t, unseal(first.Cursor, cursor))
			change(cursor)
			changed, err := formatCursor(cursor)
			require.NoError(t, err)
			_, err = export(old, query, changed)
			require.True(t, api.HasCode(err, api.CodeInvalidRequest), "not refused: %v", err)
		}
	})
}

// aging is a catalog whose log has a time of its own.
type aging struct {
	endless
	logTime *time.Time
}

func (a aging) Begin(ctx context.Context, req *wire.BeginRequest) (*wire.BeginResponse, error) {
	resp, err := a.endless.Begin(ctx, req)
	resp.LogTimeMs = a.logTime.UnixMilli()
	return resp, err
}

func TestAnExportAgesByTheLogAndNotByAGatewaysClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := aging{endless{newWorld(1, 0)}, new(time.Unix(1, 0))}
		export := func(cursor string) (*api.ExportDone, error) {
			gateway := New(Config{Catalog: w, Shards: w, Queue: admit.New(), Signer: rpc.NewSigner("secret")})
			return gateway.Export(t.Context(), nil, &api.ExportRequest{Query: w.query, Cursor: cursor, TimeoutMS: 1}, unusedOutput{})
		}
		first, err := export("")
		require.NoError(t, err)
		time.Sleep(2 * limits.ExportAge) // The next gateway's clock is ahead.
		second, err := export(first.Cursor)
		require.NoError(t, err)

		*w.logTime = w.logTime.Add(limits.ExportAge + time.Second)
		_, err = export(second.Cursor)
		require.True(t, api.HasCode(err, api.CodeSnapshotExpired), "%v", err)
	})
}

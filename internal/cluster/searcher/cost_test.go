package searcher

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

// barren is a world whose scans find nothing, and whose trials expect each shard to take so long.
type barren struct {
	*world
	eachShard time.Duration
	asked     map[uint32]bool
}

func (*barren) HoldPin(context.Context, *wire.PinRequest) error { return nil }

func (b *barren) Search(_ context.Context, req *wire.SearchRequest) *fanout.Found {
	resp := &fanout.Found{Answered: req.Shards, Work: &wire.Work{}}
	if req.Limit == trialHits {
		for _, shard := range req.Shards {
			b.asked[shard] = true
		}
		resp.Work.RemainingUs = uint64(b.eachShard.Microseconds()) * uint64(len(req.Shards))
	}
	return resp
}

func TestAnExportIsRefusedOnlyIfAShareCouldNotFinishItInAnHour(t *testing.T) {
	// One caller has 62.5 cores for 2,000 shards, so an hour allows each shard 112 s.
	for eachShard, refused := range map[time.Duration]bool{100 * time.Second: false, 125 * time.Second: true} {
		shards, queue := &barren{newWorld(2000, 0), eachShard, map[uint32]bool{}}, admit.New()
		queue.Report(admit.Load{Cores: 4000})
		searcher := New(Config{Catalog: shards, Shards: shards, Queue: queue})
		done, err := searcher.Export(t.Context(), nil, &api.ExportRequest{Query: `/\w{9}\d{9}/`}, nil)
		require.Len(t, shards.asked, sampleShards)
		if !refused {
			require.NoError(t, err)
			require.False(t, done.Partial)
			continue
		}
		refusal, ok := errors.AsType[*api.Error](err)
		require.True(t, ok, "not a refusal: %v", err)
		require.Equal(t, api.CodeTooBroad, refusal.Code)
		require.Contains(t, refusal.Hint, "The export would take about 1h6m40s")
	}
}

func TestAFetchThatTimesOutInOverloadIsNoMissingShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, queue := newWorld(4, 20), admit.New()
		w.beforeFetch = func() {
			for range 95 {
				time.Sleep(10 * time.Millisecond)
				queue.Report(admit.Load{Cores: 8, FrontWait: time.Second})
			}
			w.down[0] = true
		}
		request := &api.SearchRequest{Query: "needle", Limit: 20, TimeoutMS: 1000}
		_, err := New(Config{Catalog: w, Shards: w, Queue: queue}).Search(t.Context(), nil, request, &blobList{})
		require.Equal(t, admit.ErrOverloaded, err)
	})
}

// stalling is a world of one match a shard, half of whose shards answer nothing until a pause ends.
type stalling struct {
	*world
	until time.Time
}

func (s *stalling) Count(ctx context.Context, req *wire.CountRequest) *wire.CountResponse {
	resp := &wire.CountResponse{Answered: req.Shards}
	if !wait.Sleep(ctx, time.Until(s.until)) {
		resp.Answered = req.Shards[:len(req.Shards)/2]
	}
	for _, shard := range resp.Answered {
		resp.Counts = append(resp.Counts, &wire.ShardCount{Shard: shard, Files: 1})
	}
	return resp
}

func TestACountWaitsForAPausedShardAsLongAsItsTimeoutAllows(t *testing.T) {
	for _, shards := range []uint32{4, 2 * fewShards} {
		synctest.Test(t, func(t *testing.T) {
			w := &stalling{newWorld(shards, 0), time.Now().Add(9 * time.Second)}
			counted, err := New(Config{Catalog: w, Shards: w, Queue: admit.New()}).Count(t.Context(), nil, &api.CountRequest{Query: "needle", TimeoutMS: 10_000})
			require.NoError(t, err)
			require.Equal(t, []any{int64(shards), true, 0}, []any{counted.Files, counted.Exact, counted.Shards.Missing})
		})
	}
}

// costlyFiles is a world of files that all match, and each take over an allowance to read.
type costlyFiles struct {
	*world
	perShard int
	// spent is all the work that was done.
	spent time.Duration
}

func (c *costlyFiles) Count(_ context.Context, req *wire.CountRequest) *wire.CountResponse {
	const perFile = cost.Allowance * 5 / 4
	files := uint64(req.Rate * float64(c.perShard*len(req.Shards)))
	budget := max(cost.Allowance, time.Duration(req.BudgetUs)*time.Microsecond*time.Duration(len(req.Shards)))
	needed := time.Duration(files) * perFile
	c.spent += min(needed, budget)
	resp := &wire.CountResponse{Answered: req.Shards, OutOfBudget: needed > budget, Work: &wire.Work{VerifiedBytes: uint64(min(needed, budget))}}
	if !resp.OutOfBudget {
		resp.Work.Candidates, resp.ExactUs = files, uint64(float64(needed.Microseconds())/req.Rate)
		resp.Counts = []*wire.ShardCount{{Shard: req.Shards[0], Files: files}}
	}
	return resp
}

func TestACountOfCostlyFilesTriesNoExactCountInVain(t *testing.T) {
	for _, shards := range []uint32{4, 2 * fewShards} {
		w, queue := &costlyFiles{world: newWorld(shards, 0), perShard: 10_000}, admit.New()
		queue.Report(admit.Load{Cores: 8})
		counted, err := New(Config{Catalog: w, Shards: w, Queue: queue}).Count(t.Context(), nil, &api.CountRequest{Query: "needle", TimeoutMS: 10_000})
		require.NoError(t, err)
		require.InEpsilon(t, 10_000*int(shards), counted.Files, 0.1)
		require.Less(t, w.spent, cost.Limit(8, int(shards), 5*time.Second), "on %d shards", shards)
	}
}

// tokens is a world whose every token is one user's.
type tokens struct {
	*world
	hold   chan struct{}
	behind atomic.Int32
}

func (w *tokens) Search(_ context.Context, req *wire.SearchRequest) *fanout.Found {
	if req.View.Behind {
		w.behind.Add(1)
	}
	<-w.hold
	return &fanout.Found{Work: &wire.Work{}}
}

func TestNewTokensOfOneUserAreOneCallerFromTheirFirstRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &tokens{world: newWorld(4, 0), hold: make(chan struct{})}
		defer close(w.hold)
		searcher := New(Config{Catalog: w, Shards: w, Queue: admit.New()})
		for i := range byte(100) {
			go func() {
				request := &api.SearchRequest{Query: "needle", Limit: 20, TimeoutMS: 1000}
				who := &wire.Credentials{TokenHash: []byte{i}}
				searcher.Queue.Learn(who, &wire.BeginResponse{User: "flooder"}) // The gateway does, before any handler.
				_, _ = searcher.Search(t.Context(), who, request, &blobList{})
			}()
			synctest.Wait()
		}
		require.Greater(t, w.behind.Load(), int32(80))
	})
}

// deceptive is a world whose shards find nothing, and take six times the work that they expect at their allowance.
type deceptive struct {
	*world
	asked map[uint32]bool
}

func (d *deceptive) Search(_ context.Context, req *wire.SearchRequest) *fanout.Found {
	const begun, expected, whole = 200 * time.Microsecond, 4 * time.Millisecond, 24 * time.Millisecond
	for _, shard := range req.Shards {
		d.asked[shard] = true
	}
	shards := uint64(len(req.Shards))
	scan := &wire.SearchResponse{Answered: req.Shards, OutOfBudget: req.FurtherUs == 0}
	work := &wire.Work{Candidates: shards * uint64(whole/cost.Candidate)}
	if scan.OutOfBudget {
		work = &wire.Work{Candidates: shards * uint64(begun/cost.Candidate), RemainingUs: shards * uint64(expected.Microseconds())}
	}
	return &fanout.Found{Answered: req.Shards, Scans: []*wire.SearchResponse{scan}, Work: work}
}

func TestAnEstimateFromLittleWorkDoesNotSendASearchToAllShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The first estimate is 8.4 s of the 10 that the caller may have, and the truth 48.
		shards, queue := &deceptive{newWorld(2000, 0), map[uint32]bool{}}, admit.New()
		queue.Report(admit.Load{Cores: 2})
		request := &api.SearchRequest{Query: `/\w{9}\d{9}/`, Limit: 50, TimeoutMS: 10_000}
		_, err := New(Config{Catalog: shards, Shards: shards, Queue: queue}).Search(t.Context(), nil, request, &blobList{})
		require.True(t, api.HasCode(err, api.CodeTooBroad), "not refused: %v", err)
		require.Len(t, shards.asked, sampleShards)
	})
}

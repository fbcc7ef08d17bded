package searcher

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

// hasty is a world whose catalog answers provisionally, at epoch 1. At any other epoch the caller can read nothing.
type hasty struct {
	*world
	confirmTakes, roundTakes time.Duration
	// second and refusal are what the call for a confirmation returns.
	second  *wire.BeginResponse
	refusal error
	// hasNoScope leaves the provisional answer without shards, and isCostly makes the query hopeless there.
	hasNoScope, isCostly bool
	// refsUs is that of the provisional answer.
	refsUs uint64
	// epochs has that of each round.
	epochs []uint64
}

func (h *hasty) Begin(ctx context.Context, req *wire.BeginRequest) (*wire.BeginResponse, error) {
	if req.Confirm != nil {
		time.Sleep(h.confirmTakes)
		return h.second, h.refusal
	}
	begin, err := h.world.Begin(ctx, req)
	if req.TakesProvisional {
		begin.Provisional, begin.Scoped = &wire.Provisional{}, h.hasNoScope
		begin.RefsUs = h.refsUs
	}
	return begin, err
}

func (h *hasty) Search(ctx context.Context, req *wire.SearchRequest, _ fanout.Patience) (*fanout.Found, fanout.Verdict) {
	h.epochs = append(h.epochs, req.View.AccessEpoch)
	if req.View.AccessEpoch != 1 {
		return &fanout.Found{Answered: req.Shards, Scans: []*wire.SearchResponse{{Answered: req.Shards}}}, fanout.Verdict{}
	}
	wait.Sleep(ctx, h.roundTakes)
	found, verdict := h.world.Search(ctx, req, 0)
	if h.isCostly {
		found.Scans[0].OutOfBudget = true
		found.Work = &wire.Work{MatchSteps: uint64(time.Hour), RemainingUs: uint64(time.Hour.Microseconds())}
	}
	return found, verdict
}

// hastyOutcome is all that a caller can tell of a search.
type hastyOutcome struct {
	results       int
	page          *api.SearchResponse
	err           error
	took, charged time.Duration
}

func (h *hasty) ask(t *testing.T) (got hastyOutcome) {
	synctest.Test(t, func(t *testing.T) {
		queue, out, began := admit.New(), &blobList{}, time.Now()
		request := &api.SearchRequest{Query: "needle", Limit: 50, TimeoutMS: 1000}
		got.page, got.err = New(Config{Catalog: h, Shards: h, Queue: queue}).Search(t.Context(), nil, request, out)
		got.results, got.took, got.charged = len(out.results), time.Since(began), queue.State().Charged
	})
	return got
}

func beginAtEpoch(w *world, epoch uint64) *wire.BeginResponse {
	return &wire.BeginResponse{Cluster: w.cluster(), View: &wire.View{Query: w.query, Format: release.Format, ContentEpoch: epoch, AccessEpoch: epoch}}
}

func TestShardsAreAskedWhileTheSnapshotIsConfirmed(t *testing.T) {
	const round = 10 * time.Millisecond
	for _, confirmTakes := range []time.Duration{round / 2, 2 * round} {
		h := &hasty{world: newWorld(4, 20), confirmTakes: confirmTakes, roundTakes: round, second: &wire.BeginResponse{Confirms: true}}
		got := h.ask(t)
		require.NoError(t, got.err)
		require.Equal(t, []any{20, max(round, confirmTakes), []uint64{1}}, []any{got.results, got.took, h.epochs})
	}
}

func TestNothingShowsOfARoundWhoseSnapshotDoesNotHold(t *testing.T) {
	const confirmTakes = 10 * time.Millisecond
	revoked := api.Errorf(api.CodeUnauthenticated, "", "that token is revoked")
	for _, refusal := range []error{nil, revoked} {
		ask := func(h *hasty) hastyOutcome {
			h.confirmTakes, h.second, h.refusal = confirmTakes, beginAtEpoch(h.world, 2), refusal
			return h.ask(t)
		}
		want := ask(&hasty{world: newWorld(4, 0)})
		require.Equal(t, []any{refusal, 0, confirmTakes}, []any{want.err, want.results, want.took})
		lacking := newWorld(4, 20)
		lacking.down[0] = true
		for round, h := range map[string]*hasty{
			"has hits":      {world: newWorld(4, 20)},
			"is slow":       {world: newWorld(4, 20), roundTakes: 50 * confirmTakes},
			"is too broad":  {world: newWorld(4, 0), isCostly: true},
			"covers refs":   {world: newWorld(4, 0), refsUs: 1000},
			"lacks a shard": {world: lacking},
		} {
			require.Equal(t, want, ask(h), "the round %s", round)
		}
	}
}

func TestASearchOfNoShardsIsConfirmedToo(t *testing.T) {
	w := newWorld(4, 20)
	got := (&hasty{world: w, hasNoScope: true, second: beginAtEpoch(w, 1)}).ask(t)
	require.NoError(t, got.err)
	require.Equal(t, 20, got.results)
}

func TestARoundIsKeptOnlyIfTheLaterAnswerWouldRepeatIt(t *testing.T) {
	const late = "o/late"
	for change, c := range map[string]struct {
		edit   func(*wire.BeginResponse)
		rounds int
	}{
		"the head":          {func(b *wire.BeginResponse) { b.Head, b.Changed = 9, []uint32{1} }, 1},
		"the reader":        {func(b *wire.BeginResponse) { b.View.Reader = &wire.Caller{Lists: []byte("fewer")} }, 2},
		"what is withheld":  {func(b *wire.BeginResponse) { b.View.Withheld = []uint32{1} }, 2},
		"the shards to ask": {func(b *wire.BeginResponse) { b.Scoped, b.Shards = true, []uint32{0} }, 2},
	} {
		h := &hasty{world: newWorld(4, 20)}
		var err error
		h.second, err = h.world.Begin(t.Context(), &wire.BeginRequest{Query: "needle"})
		require.NoError(t, err)
		h.second.Lag = &wire.Lag{Repos: 1, Behind: []*wire.Behind{{Repo: late, Seconds: 2}}}
		c.edit(h.second)
		got := h.ask(t)
		require.NoError(t, got.err)
		require.Len(t, h.epochs, c.rounds, change)
		require.Equal(t, late, got.page.Lag.Behind[0].Repo, "the page follows the later answer")
	}
}

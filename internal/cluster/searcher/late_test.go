package searcher

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/cluster/fanout/fanouttest"
	"github.com/spur-search/spur/internal/wire"
)

const forever = time.Hour

// process serves a world's shards behind a real fanout. Each kind of call takes the time that is set for it.
type process struct {
	wire.ShardsClient
	world                *world
	search, fetch, pings time.Duration
	// costly makes each search stop at its allowance. From then on, calls and pings take further.
	costly  bool
	further time.Duration
	stopped chan struct{}
}

func (p *process) Search(ctx context.Context, req *wire.SearchRequest, _ ...grpc.CallOption) (*wire.Scans, error) {
	if p.costly && req.FurtherUs == 0 {
		defer close(p.stopped)
		const longRoundUS = 100_000
		scan := &wire.SearchResponse{Answered: req.Shards, OutOfBudget: true, Work: &wire.Work{Candidates: 1000, RemainingUs: longRoundUS}}
		return &wire.Scans{Answered: req.Shards, List: []*wire.SearchResponse{scan}}, nil
	}
	if !wait.Sleep(ctx, p.search+p.further) {
		return nil, ctx.Err()
	}
	found, _ := p.world.Search(ctx, req, 0)
	return &wire.Scans{Answered: found.Answered, List: found.Scans}, nil
}

func (p *process) Fetch(ctx context.Context, req *wire.FetchRequest, _ ...grpc.CallOption) (*wire.FetchResponse, error) {
	if !wait.Sleep(ctx, p.fetch) {
		return nil, ctx.Err()
	}
	resp, _ := p.world.Fetch(ctx, req, 0)
	return resp, nil
}

func (p *process) Count(ctx context.Context, req *wire.CountRequest, _ ...grpc.CallOption) (*wire.CountResponse, error) {
	wait.Sleep(ctx, p.search)
	return &wire.CountResponse{Answered: req.Shards}, ctx.Err()
}

func (p *process) Lookup(ctx context.Context, _ *wire.LookupRequest, _ ...grpc.CallOption) (*wire.LookupResponse, error) {
	takes := p.pings
	select {
	case <-p.stopped:
		takes += p.further
	default:
	}
	wait.Sleep(ctx, takes)
	return &wire.LookupResponse{}, ctx.Err()
}

// onProcesses runs a test on a virtual clock, with one shard on each process, and no twins.
func onProcesses(t *testing.T, processes []process, test func(*testing.T, *Searcher, *world)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(realStart)) // The fanout's clock counts from the real start of the program.
		w := newWorld(uint32(len(processes)), 1000)
		var routes []*fanout.Route
		var peers []*fanout.Peer
		for _, p := range processes {
			p.world, p.stopped = w, make(chan struct{})
			peer := fanout.NewPeer("", "", fanouttest.Caller(&p))
			peers, routes = append(peers, peer), append(routes, &fanout.Route{Peers: []*fanout.Peer{peer}})
		}
		shards := &fanout.Spread{Route: func(shard uint32) *fanout.Route { return routes[shard] }, Hedge: 20 * time.Millisecond}
		shards.Introduce(peers, 0)
		queue := admit.New()
		queue.Report(admit.Load{Cores: 4})
		defer time.Sleep(time.Minute) // Pings end.
		test(t, New(Config{Catalog: w, Shards: shards, Queue: queue}), w)
	})
}

var realStart = time.Now().Add(time.Minute)

func TestWhatAPageSaysOfShardsThatDoNotAnswer(t *testing.T) {
	paused, stuck := process{search: forever, pings: forever}, process{search: forever}
	for name, c := range map[string]struct {
		processes []process
		// A page with no reasons is refused with 503.
		reasons []string
	}{
		"one is paused":                   {[]process{{}, paused}, []string{api.ReasonLimit, api.ReasonShardsMissing}},
		"one is paused in a long round":   {[]process{{costly: true}, {costly: true, further: forever}}, []string{api.ReasonShardsMissing, api.ReasonBudget}},
		"one answers only pings":          {[]process{{}, stuck}, []string{api.ReasonLimit, api.ReasonBudget}},
		"one's lines are late":            {[]process{{}, {fetch: forever}}, []string{api.ReasonBudget}},
		"all answer only pings":           {[]process{stuck, stuck}, nil},
		"all lines are late":              {[]process{{fetch: forever}, {fetch: forever}}, nil},
		"the gateway is cut off from all": {[]process{paused, paused}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			onProcesses(t, c.processes, func(t *testing.T, s *Searcher, w *world) {
				var out blobList
				page, err := s.Search(t.Context(), nil, &api.SearchRequest{Query: w.query, Limit: 20, TimeoutMS: 1000}, &out)
				if c.reasons == nil {
					require.True(t, api.HasCode(err, api.CodeUnavailable), "not refused: %v", err)
					return
				}
				require.NoError(t, err)
				require.Equal(t, c.reasons, page.PartialReasons)
				require.NotEmpty(t, out.results)
			})
		})
	}
}

func TestACountDoesNotCallALateShardMissing(t *testing.T) {
	onProcesses(t, []process{{}, {search: forever}}, func(t *testing.T, s *Searcher, w *world) {
		_, err := s.Count(t.Context(), nil, &api.CountRequest{Query: w.query, TimeoutMS: 1000})
		require.True(t, api.HasCode(err, api.CodeUnavailable), "not refused: %v", err)
	})
}

// heavyList is a PageOutput whose results each take so many bytes.
type heavyList struct {
	blobList
	each int
}

func (h *heavyList) Size() int { return h.each * len(h.results) }

func TestOnlyALargePageOutlastsItsTimeout(t *testing.T) {
	const timeout, limit = time.Second, 400
	slow := process{fetch: 200 * time.Millisecond}
	request := &api.SearchRequest{Query: "needle", Limit: limit, Context: 100, TimeoutMS: int(timeout.Milliseconds())}
	onProcesses(t, []process{slow}, func(t *testing.T, s *Searcher, _ *world) {
		began, small := time.Now(), &heavyList{each: 200}
		page, err := s.Search(t.Context(), nil, request, small)
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(began), timeout)
		require.Equal(t, []string{api.ReasonBudget}, page.PartialReasons)
		require.Greater(t, len(small.results), 100, "fetches grow once files have proved small")

		large := &heavyList{each: pieceBytes / 8}
		page, err = s.Search(t.Context(), nil, request, large)
		require.NoError(t, err)
		require.Equal(t, []any{limit, []string{api.ReasonLimit}}, []any{len(large.results), page.PartialReasons})
	})
}

// watchedList notes the most memory that was reserved while it was written to.
type watchedList struct {
	heavyList
	queue *admit.Queue
	most  int64
}

func (w *watchedList) Flush() error {
	w.most = max(w.most, w.queue.State().Memory)
	return nil
}

func TestAPageThatProvesLargeReservesWhatItHolds(t *testing.T) {
	onProcesses(t, []process{{}}, func(t *testing.T, s *Searcher, _ *world) {
		out := &watchedList{heavyList: heavyList{each: pieceBytes / 8}, queue: s.Queue}
		_, err := s.Search(t.Context(), nil, &api.SearchRequest{Query: "needle", Limit: 50, Context: 100, TimeoutMS: 1000}, out)
		require.NoError(t, err)
		require.EqualValues(t, pageMemory, out.most)
	})
}

package searcher

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

// barren is a world whose scans find nothing, and whose trials expect each shard to take so long. A short trial expects a sixth.
type barren struct {
	*world
	eachShard time.Duration
	asked     map[uint32]bool
}

func (*barren) HoldPin(context.Context, *wire.PinRequest) error { return nil }

func (b *barren) Search(_ context.Context, req *wire.SearchRequest, _ fanout.Patience) (*fanout.Found, fanout.Verdict) {
	resp := &fanout.Found{Answered: req.Shards, Work: &wire.Work{}}
	if req.Limit == trialHits {
		for _, shard := range req.Shards {
			b.asked[shard] = true
		}
		resp.Work.RemainingUs = uint64(b.eachShard.Microseconds()) * uint64(len(req.Shards))
		if microseconds(req.BudgetUs) == cost.Allowance {
			resp.Work.RemainingUs /= 6
		}
	}
	return resp, fanout.Verdict{}
}

// unusedOutput is for an export that finds nothing.
type unusedOutput struct{ ExportOutput }

func (unusedOutput) DropLost(func(*roaring.Bitmap) (*roaring.Bitmap, error)) {}

func TestAnExportIsRefusedOnlyIfAShareCouldNotFinishItInAnHour(t *testing.T) {
	// One caller has 62.5 cores for 2,000 shards, so an hour allows each shard 112 s.
	for eachShard, refused := range map[time.Duration]bool{100 * time.Second: false, 125 * time.Second: true} {
		shards, queue := &barren{newWorld(2000, 0), eachShard, map[uint32]bool{}}, admit.New()
		queue.Report(admit.Load{Cores: 4000})
		searcher := New(Config{Catalog: shards, Shards: shards, Queue: queue})
		done, err := searcher.Export(t.Context(), nil, &api.ExportRequest{Query: `/\w{9}\d{9}/`}, unusedOutput{})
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
				queue.Report(admit.Load{Cores: 8, HighPriorityWait: time.Second, BusierWait: time.Second, Delays: admit.Delays{InFlight: 100, Shards: time.Second}})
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

func (s *stalling) Count(ctx context.Context, req *wire.CountRequest, _ fanout.Patience) (*wire.CountResponse, fanout.Verdict) {
	resp := &wire.CountResponse{Answered: req.Shards}
	if !wait.Sleep(ctx, time.Until(s.until)) {
		resp.Answered = req.Shards[:len(req.Shards)/2]
	}
	for _, shard := range resp.Answered {
		resp.Counts = append(resp.Counts, &wire.ShardCount{Shard: shard, Files: 1})
	}
	return resp, fanout.Verdict{}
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

func (c *costlyFiles) Count(_ context.Context, req *wire.CountRequest, _ fanout.Patience) (*wire.CountResponse, fanout.Verdict) {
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
	return resp, fanout.Verdict{}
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

// pausedBesideCostly is costlyFiles, and a last shard that answers nothing.
type pausedBesideCostly struct {
	*costlyFiles
	paused uint32
	waits  int
}

func (p *pausedBesideCostly) Count(ctx context.Context, req *wire.CountRequest, _ fanout.Patience) (*wire.CountResponse, fanout.Verdict) {
	if slices.Contains(req.Shards, p.paused) {
		p.waits++
		<-ctx.Done()
		req.Shards = req.Shards[:len(req.Shards)-1]
	}
	return p.costlyFiles.Count(ctx, req, 0)
}

func TestACountOfSeveralRoundsWaitsForAPausedShardOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &pausedBesideCostly{costlyFiles: &costlyFiles{world: newWorld(4, 0), perShard: 10_000}, paused: 3}
		counted, err := New(Config{Catalog: w, Shards: w, Queue: admit.New()}).Count(t.Context(), nil, &api.CountRequest{Query: "needle", TimeoutMS: 1000})
		require.NoError(t, err)
		require.Equal(t, []any{1, 1, false}, []any{w.waits, counted.Shards.Missing, counted.Exact})
		require.GreaterOrEqual(t, *counted.High, int64(30_000))
	})
}

// tokens is a world whose every token is one user's.
type tokens struct {
	*world
	hold   chan struct{}
	behind atomic.Int32
}

func (w *tokens) Search(_ context.Context, req *wire.SearchRequest, _ fanout.Patience) (*fanout.Found, fanout.Verdict) {
	if req.View.LowPriority {
		w.behind.Add(1)
	}
	<-w.hold
	return &fanout.Found{Work: &wire.Work{}}, fanout.Verdict{}
}

func TestNewTokensOfOneUserAreOneCallerFromTheirFirstRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &tokens{world: newWorld(4, 0), hold: make(chan struct{})}
		defer close(w.hold)
		searcher := New(Config{Catalog: w, Shards: w, Queue: admit.New()})
		for i := range byte(100) {
			go func() {
				request := &api.SearchRequest{Query: "needle", Limit: 20, TimeoutMS: 1000}
				who := &wire.Credentials{TokenHash: []byte{i}, User: "flooder"} // The gateway learns the user before any handler.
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
	// allowed has the sum of each shard's budgets past its allowance.
	allowed map[uint32]time.Duration
	sample  []uint32
}

func (d *deceptive) Search(_ context.Context, req *wire.SearchRequest, _ fanout.Patience) (*fanout.Found, fanout.Verdict) {
	const begun, expected, whole = 200 * time.Microsecond, 4 * time.Millisecond, 24 * time.Millisecond
	if d.sample == nil {
		d.sample = req.Shards
	}
	for _, shard := range req.Shards {
		d.allowed[shard] += microseconds(req.FurtherUs)
	}
	shards := uint64(len(req.Shards))
	scan := &wire.SearchResponse{Answered: req.Shards, OutOfBudget: req.FurtherUs == 0}
	work := &wire.Work{Candidates: shards * uint64(whole/cost.Candidate)}
	if scan.OutOfBudget {
		work = &wire.Work{Candidates: shards * uint64(begun/cost.Candidate), RemainingUs: shards * uint64(expected.Microseconds())}
	}
	return &fanout.Found{Answered: req.Shards, Scans: []*wire.SearchResponse{scan}, Work: work}, fanout.Verdict{}
}

func TestAnEstimateFromLittleWorkGivesTheOtherShardsUnderATenthOfTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The first estimate is 8.4 s of the 10 that the caller may have, and the truth 48.
		shards, queue := &deceptive{world: newWorld(2000, 0), allowed: map[uint32]time.Duration{}}, admit.New()
		queue.Report(admit.Load{Cores: 2})
		request := &api.SearchRequest{Query: `/\w{9}\d{9}/`, Limit: 50, TimeoutMS: 10_000}
		_, err := New(Config{Catalog: shards, Shards: shards, Queue: queue}).Search(t.Context(), nil, request, &blobList{})
		require.True(t, api.HasCode(err, api.CodeTooBroad), "not refused: %v", err)
		require.Len(t, shards.sample, sampleShards)
		var others time.Duration
		for shard, allowed := range shards.allowed {
			if !slices.Contains(shards.sample, shard) {
				others += allowed
			}
		}
		require.Less(t, others, 10*time.Second/10)
	})
}

// fruitless is a world whose shards find nothing, each in so much work. Those that are down keep a round waiting for some time.
type fruitless struct {
	*world
	left    map[uint32]time.Duration
	silence time.Duration
	// uncharged is the further work of each round.
	uncharged time.Duration
	// slowness is how many times its count the work takes.
	slowness time.Duration
	// Each shard has so many hits, evenly between two points of its work. There are none before or after.
	hits             int
	hitsFrom, hitsTo time.Duration
	each             time.Duration
	rounds           []*wire.SearchRequest
}

func newFruitless(shards uint32, each time.Duration, down ...uint32) *fruitless {
	f := &fruitless{world: newWorld(shards, 0), left: map[uint32]time.Duration{}, slowness: 1, each: each}
	for shard := range shards {
		f.left[shard] = each
	}
	for _, shard := range down {
		f.down[shard] = true
	}
	return f
}

func (f *fruitless) Search(ctx context.Context, req *wire.SearchRequest, _ fanout.Patience) (*fanout.Found, fanout.Verdict) {
	f.rounds = append(f.rounds, req)
	found := &fanout.Found{Work: &wire.Work{}}
	var took time.Duration
	for _, shard := range req.Shards {
		if f.down[shard] {
			took = max(took, f.silence)
			continue
		}
		done := min(f.left[shard], microseconds(cmp.Or(req.FurtherUs, req.BudgetUs)))
		work := &wire.Work{RemainingUs: uint64((f.left[shard] - done).Microseconds()), IndexNs: uint64(f.uncharged)}
		if inTime := time.Duration(req.BudgetMs) * time.Millisecond / f.slowness; req.BudgetMs > 0 && inTime < done {
			done, work.RemainingUs = inTime, 0
		}
		work.MatchSteps = uint64(done)
		scan := &wire.SearchResponse{Answered: []uint32{shard}, Work: work, OutOfBudget: f.left[shard] > done}
		if req.Rate == 0 {
			f.left[shard] -= done
			// Its part of the page is whole once it is past its hits.
			if f.hits > 0 && f.each-f.left[shard] >= f.hitsTo {
				scan.OutOfBudget, work.RemainingUs = false, 0
			}
		} else if f.sampleHasHit(req, shard, done) {
			scan.Hits = []*wire.Hit{{}}
		}
		found.Answered, found.Scans, took = append(found.Answered, shard), append(found.Scans, scan), max(took, done*f.slowness)
		found.Work.Add(work)
	}
	wait.Sleep(ctx, took)
	return found, fanout.Verdict{}
}

// sampleHasHit reports whether a scan that looks at some files, and does so much work, finds a hit 19 times in 20, on this shard or another.
func (f *fruitless) sampleHasHit(req *wire.SearchRequest, shard uint32, done time.Duration) bool {
	reached := f.each - f.left[shard] + time.Duration(float64(done)/req.Rate)
	passed := float64(min(reached, f.hitsTo)-f.hitsFrom) / float64(max(1, f.hitsTo-f.hitsFrom))
	return passed*float64(f.hits*len(req.Shards))*req.Rate >= 3
}

// ask has a share of one core, and so a limit of one second.
func (f *fruitless) ask(t *testing.T) (*api.SearchResponse, error) { return f.askFor(t, 50) }

func (f *fruitless) askFor(t *testing.T, limit int) (*api.SearchResponse, error) {
	queue := admit.New()
	queue.Report(admit.Load{Cores: 2})
	return New(Config{Catalog: f, Shards: f, Queue: queue}).Search(t.Context(), nil, &api.SearchRequest{Query: `/\w{9}\d{9}/`, Limit: limit, TimeoutMS: 1000}, &blobList{})
}

func TestMissingShardsAddNothingToAnEstimate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resp, err := newFruitless(8, 600*time.Millisecond, 1, 2, 3, 4, 5, 6, 7).ask(t)
		require.NoError(t, err)
		require.Equal(t, []string{api.ReasonShardsMissing}, resp.PartialReasons)
	})
}

func TestAHopelessSearchIsRefusedBesideASilentShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shards, began := newFruitless(4, 20*time.Second, 2, 3), time.Now()
		shards.silence, shards.slowness = 850*time.Millisecond, 8
		_, err := shards.ask(t)
		require.True(t, api.HasCode(err, api.CodeTooBroad), "not refused: %v", err)
		require.LessOrEqual(t, time.Since(began), time.Second)
	})
}

func TestAHopelessSearchIsRefusedOnAMachineTooBusyToProveIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shards := newFruitless(2, 20*time.Second)
		shards.slowness = 24
		_, err := shards.ask(t)
		require.True(t, api.HasCode(err, api.CodeTooBroad), "not refused: %v", err)
		require.Less(t, 40*time.Second-shards.left[0]-shards.left[1], time.Second/3)
	})
}

// It can't read enough in time to tell this search from an affordable one whose hits rank late.
func TestAHopelessSearchIsCutShortWithAHintOnAMachineThatHardlyRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shards, began := newFruitless(2, 20*time.Second), time.Now()
		shards.slowness = 100
		resp, err := shards.ask(t)
		require.NoError(t, err)
		require.Equal(t, []string{api.ReasonBudget}, resp.PartialReasons)
		require.NotEmpty(t, resp.Hint)
		require.Less(t, time.Since(began), 2*time.Second)
	})
}

func TestShardsThatAreLateKeepTheirPartOfAnEstimate(t *testing.T) {
	p := &page{job: &job{}, driver: &driver{}, frontier: newFrontier(50, []uint32{0, 1}, nil)}
	p.progress(&fanout.Found{Work: &wire.Work{RemainingUs: 2_000_000}})
	p.gaps.outOfBudget = true
	require.Equal(t, 2*time.Second, p.progress(&fanout.Found{Work: &wire.Work{RemainingUs: 1_000_000}}).Remaining)
}

func TestTheClockGetsNoSearchRefusedWhoseHitsRankLate(t *testing.T) {
	for _, slowness := range []time.Duration{6, 12, 24, 48} {
		synctest.Test(t, func(t *testing.T) {
			shards := newFruitless(2, 20*time.Second)
			shards.slowness = slowness
			shards.hits, shards.hitsFrom, shards.hitsTo = 100_000, 150*time.Millisecond, 20*time.Second
			resp, err := shards.ask(t)
			require.NoError(t, err, "at a %dth of the speed", slowness)
			require.Equal(t, []string{api.ReasonBudget}, resp.PartialReasons)
			require.Less(t, 40*time.Second-shards.left[0]-shards.left[1], time.Second/3)
		})
	}
}

// withLateHits has just enough hits for a page, which then takes 0.3 s of the limit of 1 s.
func withLateHits(limit int, slowness time.Duration) *fruitless {
	shards := newFruitless(2, 20*time.Second)
	shards.slowness = slowness
	shards.hits, shards.hitsFrom, shards.hitsTo = limit/2+1, 145*time.Millisecond, 150*time.Millisecond
	return shards
}

func TestTheClockGetsNoSearchRefusedWhoseOnlyHitsRankLate(t *testing.T) {
	for _, slowness := range []time.Duration{6, 8, 12} {
		synctest.Test(t, func(t *testing.T) {
			resp, err := withLateHits(50, slowness).ask(t)
			require.NoError(t, err, "at a %dth of the speed", slowness)
			require.Equal(t, []string{api.ReasonBudget}, resp.PartialReasons)
		})
	}
}

func TestAMachineThatHardlyRunsGetsNoSearchRefusedWhoseOnlyHitsRankLate(t *testing.T) {
	for _, slowness := range []time.Duration{16, 32, 64, 100} {
		synctest.Test(t, func(t *testing.T) {
			resp, err := withLateHits(50, slowness).ask(t)
			require.NoError(t, err, "at a %dth of the speed", slowness)
			require.Equal(t, []string{api.ReasonBudget}, resp.PartialReasons, "at a %dth of the speed", slowness)
		})
	}
}

func TestTheClockGetsNoSmallPageRefusedWhoseOnlyHitsRankLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resp, err := withLateHits(1, 10).askFor(t, 1)
		require.NoError(t, err)
		require.Equal(t, []string{api.ReasonBudget}, resp.PartialReasons)
	})
}

func TestASearchWithMuchUnchargedWorkGoesOnBehindOthersInFewRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shards := newFruitless(2, 5*time.Millisecond)
		shards.uncharged = 2 * cost.Brief(1)
		resp, err := shards.ask(t)
		require.NoError(t, err)
		require.False(t, resp.Partial)
		require.Len(t, shards.rounds, 2)
		require.True(t, shards.rounds[0].Brief)
		require.False(t, shards.rounds[1].Brief)
		require.GreaterOrEqual(t, microseconds(shards.rounds[1].FurtherUs), shards.uncharged)
	})
}

// haystack is a world whose hits come first, and whose shards each have a second's false candidates after those.
type haystack struct{ *world }

func (h haystack) Search(ctx context.Context, req *wire.SearchRequest, patience fanout.Patience) (*fanout.Found, fanout.Verdict) {
	found, verdict := h.world.Search(ctx, req, patience)
	found.Work = new(wire.Work)
	for _, scan := range found.Scans {
		shards := uint64(len(scan.Answered))
		budget := microseconds(cmp.Or(req.FurtherUs*shards, req.BudgetUs))
		scan.OutOfBudget, scan.Covered = true, append([]byte{1}, make([]byte, wire.KeyLen-1)...)
		scan.Work = &wire.Work{Candidates: uint64(budget / cost.Candidate), RemainingUs: shards * uint64(time.Second.Microseconds())}
		found.Work.Add(scan.Work)
	}
	return found, verdict
}

func TestAQueryWithManyFalseCandidatesGivesTheHitsThatItHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		search := func(source string, hits int) (*api.SearchResponse, *blobList, error) {
			shards, queue, out := haystack{newWorld(2000, hits)}, admit.New(), new(blobList)
			queue.Report(admit.Load{Cores: 4000})
			request := &api.SearchRequest{Query: source, Limit: 50, TimeoutMS: 1000}
			resp, err := New(Config{Catalog: shards, Shards: shards, Queue: queue}).Search(t.Context(), nil, request, out)
			return resp, out, err
		}
		for _, source := range []string{"additionalId case:yes", `"must be string"`, "toStringBuilder reflection lang:Java", "/additional.*id/"} {
			resp, out, err := search(source, 3)
			require.NoError(t, err, source)
			require.Len(t, out.results, 3, source)
			require.Equal(t, []string{api.ReasonBudget}, resp.PartialReasons, source)
			require.Contains(t, resp.Hint, "stopped before it had read every candidate", source)
		}
		_, _, err := search("/additional.*id/", 0)
		require.True(t, api.HasCode(err, api.CodeTooBroad), "a regex with no hit wasn't refused: %v", err)
	})
}

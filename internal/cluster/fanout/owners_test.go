package fanout

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/fanout/fanouttest"
	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

const (
	wideGateways = 4
	widePairs    = wideGateways * leastRange
	// roundTime is what a round of a search with the default timeout has.
	roundTime = 900 * time.Millisecond
)

// way is the network in front of a process, or behind a gateway.
type way struct {
	delay   atomic.Int64
	refuses atomic.Bool
	// standsUntil is a reading of clock before which nothing passes.
	standsUntil atomic.Int64
	// core, if set, is one that all which pass must wait for.
	core *sharedCore
}

func (w *way) slowBy(delay time.Duration) { w.delay.Store(int64(delay)) }

func (w *way) pass(ctx context.Context) error {
	if w.refuses.Load() {
		return status.Error(codes.Unavailable, "connection refused")
	}
	wait.Sleep(ctx, max(0, time.Duration(w.standsUntil.Load())-clock())+time.Duration(w.delay.Load())+w.core.book())
	return status.FromContextError(ctx.Err()).Err()
}

// wideCluster has pairs of processes with two shards each, and gateways that each have their own view of them.
type wideCluster struct {
	layout    *wire.Map
	shards    []uint32
	processes [2 * widePairs]wideProcess
	gateways  [wideGateways]wideGateway
}

type wideProcess struct {
	way
	hasLists, isBehind atomic.Bool
	searches           atomic.Int64
	// works is how long a search takes it, besides the way, and saysWait the wait for its cores that it reports.
	works, saysWait atomic.Int64
}

type wideGateway struct {
	*Owners
	router *Router
	server *RangeServer
	// in leads to it from other gateways, out from it to the processes, and toOwners is what its parts pass first.
	in, out, toOwners way
	// calls counts those that it made to processes, and parts and wholeLists what it was sent.
	calls, parts, wholeLists atomic.Int64
	// lookedUp counts the blobs that it asked processes for.
	lookedUp atomic.Int64
	// cuts has a cut for each process or gateway that this one can't reach.
	cuts      sync.Map
	wasCutOff atomic.Bool
	// inquiries counts the times that it was asked whether it reaches a process, and detours its own calls and pings through others.
	inquiries, detours atomic.Int64
}

func newWideCluster() *wideCluster {
	c := &wideCluster{layout: &wire.Map{Cluster: &wire.Cluster{Shards: 2 * widePairs, Replicas: 2}}}
	for i := range c.processes {
		c.processes[i].slowBy(time.Millisecond)
		c.layout.Nodes = append(c.layout.Nodes, &wire.Node{Name: fmt.Sprint(i), Address: fmt.Sprint("process", i)})
		c.layout.Placements = append(c.layout.Placements, &wire.Placement{Shard: uint32(i), Nodes: []string{fmt.Sprint(i &^ 1), fmt.Sprint(i | 1)}})
		c.shards = append(c.shards, uint32(i))
	}
	number := func(address string) int {
		i, _ := strconv.Atoi(strings.TrimPrefix(address, "process"))
		return i
	}
	for i := range c.gateways {
		g := &c.gateways[i]
		g.router = newRouter(func(address string) mux.Caller {
			if strings.HasPrefix(address, "process") {
				return fanouttest.Caller(processLink{from: g, to: &c.processes[number(address)]})
			}
			return fanouttest.Caller(forwarderLink{link: gatewayLink{g, &c.gateways[number(address)]}})
		})
		g.router.WatchCuts(g.wasCutOff.Load)
		g.router.Adopt(c.layout)
		g.Owners = NewOwners(&g.router.Spread, fmt.Sprint(i), &sched.Probe{}, func(address string) wire.RangesClient { return gatewayLink{g, &c.gateways[number(address)]} })
		g.server = NewRangeServer(g.Owners)
		g.List([]string{"0", "1", "2", "3"})
	}
	return c
}

// strikePair does something to both replicas of a shard.
func (c *wideCluster) strikePair(shard int, strike func(*way)) {
	strike(&c.processes[shard&^1].way)
	strike(&c.processes[shard|1].way)
}

func pause(w *way) { w.slowBy(paused) }
func kill(w *way)  { w.refuses.Store(true) }

// processLink finds one hit in each shard. Its Covered shows the limits that it was given.
type processLink struct {
	wire.ShardsClient
	from *wideGateway
	to   *wideProcess
}

func (l processLink) pass(ctx context.Context) error {
	if err := cmp.Or(l.from.passCut(ctx, l.to), l.from.out.pass(ctx)); err != nil {
		return err
	}
	return l.to.pass(ctx)
}

func (l processLink) Search(ctx context.Context, req *wire.SearchRequest, _ ...grpc.CallOption) (*wire.Scans, error) {
	if err := l.from.passCut(ctx, l.to); err != nil {
		return nil, err
	}
	l.from.calls.Add(1)
	l.to.searches.Add(1)
	if l.to.isBehind.Load() {
		return &wire.Scans{}, l.pass(ctx)
	}
	if len(req.View.Reader.GetLists()) > 0 {
		l.to.hasLists.Store(true)
	}
	if req.View.Reader != nil && !l.to.hasLists.Load() {
		return nil, ErrUnknownLists
	}
	scan := &wire.SearchResponse{Answered: req.Shards, Covered: fmt.Append(nil, req.Limit, req.InlineBytes), Work: &wire.Work{Candidates: 1}}
	for _, shard := range req.Shards {
		scan.Hits = append(scan.Hits, &wire.Hit{Key: []byte{byte(shard)}, File: &wire.File{}})
	}
	if works := l.to.works.Load(); works > 0 {
		wait.Sleep(ctx, time.Duration(works))
	}
	load := &wire.Load{HighPriorityWaitUs: uint64(time.Duration(l.to.saysWait.Load()).Microseconds())}
	return &wire.Scans{Answered: req.Shards, List: []*wire.SearchResponse{scan}, Load: load}, l.pass(ctx)
}

func (l processLink) Count(ctx context.Context, req *wire.CountRequest, _ ...grpc.CallOption) (*wire.CountResponse, error) {
	resp := &wire.CountResponse{Answered: req.Shards}
	for _, shard := range req.Shards {
		resp.Counts = append(resp.Counts, &wire.ShardCount{Shard: shard, Files: uint64(shard)})
	}
	return resp, l.pass(ctx)
}

func (l processLink) Lookup(ctx context.Context, req *wire.LookupRequest, _ ...grpc.CallOption) (*wire.LookupResponse, error) {
	if l.to.isBehind.Load() {
		return &wire.LookupResponse{}, l.pass(ctx)
	}
	resp := &wire.LookupResponse{Answered: wire.ShardsOf(req.Wants)}
	for _, want := range req.Wants {
		l.from.lookedUp.Add(1)
		resp.Found = append(resp.Found, &wire.Found{Blob: want.Blob})
	}
	return resp, l.pass(ctx)
}

type gatewayLink struct{ from, to *wideGateway }

func (l gatewayLink) pass(ctx context.Context) error {
	return cmp.Or(l.from.passCut(ctx, l.to), l.to.in.pass(ctx))
}

func (l gatewayLink) Search(ctx context.Context, part *wire.SearchPart, _ ...grpc.CallOption) (*wire.PartScans, error) {
	l.to.parts.Add(1)
	if err := l.from.toOwners.pass(ctx); err != nil {
		return nil, err
	}
	if len(part.Request.View.Reader.GetLists()) > 0 {
		l.to.wholeLists.Add(1)
	}
	if err := l.pass(ctx); err != nil {
		return nil, err
	}
	return l.to.server.Search(ctx, proto.CloneOf(part))
}

func (l gatewayLink) Count(ctx context.Context, req *wire.CountRequest, _ ...grpc.CallOption) (*wire.CountResponse, error) {
	if err := l.pass(ctx); err != nil {
		return nil, err
	}
	return l.to.server.Count(ctx, proto.CloneOf(req))
}

func (l gatewayLink) Lookup(ctx context.Context, req *wire.LookupRequest, _ ...grpc.CallOption) (*wire.LookupResponse, error) {
	if err := l.pass(ctx); err != nil {
		return nil, err
	}
	return l.to.server.Lookup(ctx, proto.CloneOf(req))
}

func (l gatewayLink) Ping(ctx context.Context, _ *wire.Empty, _ ...grpc.CallOption) (*wire.OwnerState, error) {
	if err := l.pass(ctx); err != nil {
		return nil, err
	}
	return l.to.server.Ping(ctx, nil)
}

// wideRound is all that a searcher learns from a round.
type wideRound struct {
	answered, late []uint32
	scans          []string
	processes      int
	work           uint64
}

func (c *wideCluster) search(t *testing.T, s Shards, view *wire.View) wideRound {
	ctx, cancel := context.WithTimeout(t.Context(), roundTime)
	defer cancel()
	found, verdict := s.Search(ctx, &wire.SearchRequest{View: view, Shards: c.shards, Limit: 500, InlineBytes: 1 << 20}, 0)
	round := wideRound{answered: found.Answered, late: verdict.Late, processes: found.Processes(), work: found.Work.Candidates}
	slices.SortFunc(found.Scans, func(a, b *wire.SearchResponse) int { return cmp.Compare(a.Answered[0], b.Answered[0]) })
	for _, scan := range found.Scans {
		round.scans = append(round.scans, string(slices.Concat(scan.Covered, scan.Hits[0].Key, scan.Hits[1].Key)))
	}
	slices.Sort(round.answered)
	slices.Sort(round.late)
	return round
}

func (c *wideCluster) count(t *testing.T, s Shards) wideRound {
	ctx, cancel := context.WithTimeout(t.Context(), roundTime)
	defer cancel()
	counted, verdict := s.Count(ctx, &wire.CountRequest{View: &wire.View{}, Shards: c.shards}, 0)
	round := wideRound{answered: slices.Sorted(slices.Values(counted.Answered)), late: slices.Sorted(slices.Values(verdict.Late))}
	for _, shard := range counted.Counts {
		round.work += shard.Files
	}
	return round
}

// lookUp asks for a blob on each shard. The round's scans are the blobs that were found.
func (c *wideCluster) lookUp(t *testing.T, s Shards, req *wire.LookupRequest) wideRound {
	ctx, cancel := context.WithTimeout(t.Context(), roundTime)
	defer cancel()
	for _, shard := range c.shards {
		req.Wants = append(req.Wants, &wire.Want{Shard: shard, Blob: []byte{byte(shard)}})
	}
	resp, _ := s.Lookup(ctx, req, 0) // A push treats a shard that is late as one that is missing.
	round := wideRound{answered: slices.Sorted(slices.Values(resp.Answered))}
	for _, found := range resp.Found {
		round.scans = append(round.scans, string(found.Blob))
	}
	slices.Sort(round.scans)
	return round
}

const searchesApart = 25 * time.Millisecond

// traffic has the first gateway search again and again, and returns how long each search took. All must be whole.
func (c *wideCluster) traffic(t *testing.T, length time.Duration) []time.Duration {
	waits := make([]time.Duration, length/searchesApart)
	var searches sync.WaitGroup
	for i := range waits {
		searches.Go(func() {
			began := time.Now()
			assert.Len(t, c.search(t, c.gateways[0].Owners, &wire.View{}).answered, len(c.shards))
			waits[i] = time.Since(began)
		})
		time.Sleep(searchesApart)
	}
	searches.Wait()
	return waits
}

var ownerFaults = map[string]func(*wideCluster, *wideGateway){
	"killed":                    func(_ *wideCluster, g *wideGateway) { kill(&g.in) },
	"silent":                    func(_ *wideCluster, g *wideGateway) { pause(&g.in) },
	"slow":                      func(_ *wideCluster, g *wideGateway) { g.in.slowBy(200 * time.Millisecond) },
	"cut off from the shards":   func(_ *wideCluster, g *wideGateway) { pause(&g.out) },
	"refused by the shards":     func(_ *wideCluster, g *wideGateway) { kill(&g.out) },
	"full":                      func(_ *wideCluster, g *wideGateway) { g.server.held.TryAcquire(mostHeldShards) },
	"on a map without replicas": func(c *wideCluster, g *wideGateway) { g.router.Adopt(&wire.Map{Cluster: c.layout.Cluster}) },
}

func TestOwnersAnswerAsDirectCallsDo(t *testing.T) {
	tier.Integration(t)
	// These are in the searcher's own range, and in those of two other gateways.
	strikePairs := func(strike func(*way)) func(*wideCluster) {
		return func(c *wideCluster) {
			for _, shard := range []int{0, 60, 62, 64, 66, 68, 180} {
				c.strikePair(shard, strike)
			}
		}
	}
	shardFaults := map[string]struct {
		strike  func(*wideCluster)
		missing int
	}{
		"sound":          {strike: func(*wideCluster) {}},
		"a twin paused":  {strike: func(c *wideCluster) { pause(&c.processes[61].way) }},
		"pairs paused":   {strike: strikePairs(pause), missing: 14},
		"pairs killed":   {strike: strikePairs(kill), missing: 14},
		"pairs far away": {strike: strikePairs(func(w *way) { w.slowBy(300 * time.Millisecond) })},
	}
	compare := func(name string, strikeOwners func(*wideCluster)) {
		for shardsAre, fault := range shardFaults {
			t.Run(name+", "+shardsAre, func(t *testing.T) {
				bubble(t, func(t *testing.T) {
					defer time.Sleep(2 * pingTimeout)
					direct, relayed := newWideCluster(), newWideCluster()
					fault.strike(direct)
					fault.strike(relayed)
					strikeOwners(relayed)
					for range lossesToBypass + 1 {
						want := direct.search(t, direct.gateways[0].Spread, &wire.View{})
						require.Equal(t, []int{fault.missing, 0}, []int{len(direct.shards) - len(want.answered), len(want.late)})
						require.Equal(t, want, relayed.search(t, relayed.gateways[0].Owners, &wire.View{}))
						require.Equal(t, direct.count(t, direct.gateways[0].Spread), relayed.count(t, relayed.gateways[0].Owners))
					}
					want := direct.lookUp(t, direct.gateways[0].Spread, &wire.LookupRequest{})
					require.Len(t, want.scans, len(direct.shards)-fault.missing)
					require.Equal(t, want, relayed.lookUp(t, relayed.gateways[0].Owners, &wire.LookupRequest{}))
				})
			})
		}
	}
	compare("owners sound", func(*wideCluster) {})
	for is, strike := range ownerFaults {
		compare("one owner "+is, func(c *wideCluster) { strike(c, &c.gateways[1]) })
		compare("all owners "+is, func(c *wideCluster) {
			for i := 1; i < wideGateways; i++ {
				strike(c, &c.gateways[i])
			}
		})
	}
}

func TestEachGatewayAsksOnlyItsOwnRange(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		for i := range c.gateways {
			c.search(t, c.gateways[i].Owners, &wire.View{})
		}
		for i := range c.gateways {
			g := &c.gateways[i]
			require.Equal(t, []int64{wideGateways * leastRange, wideGateways - 1}, []int64{g.calls.Load(), g.parts.Load()})
		}
	})
}

func TestOwnRangesDivideTheShardsAndLeaveOutAPairThatIsLost(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		var all []uint32
		for i := range c.gateways {
			all = append(all, c.gateways[i].OwnRange(c.shards)...)
		}
		require.Equal(t, c.shards, all)

		first := c.gateways[0].Owners
		c.strikePair(0, pause)
		for range 3 {
			c.search(t, first, &wire.View{})
		}
		require.Equal(t, c.shards[2:2*leastRange], first.OwnRange(c.shards))

		first.List([]string{"1", "2", "3"})
		require.Equal(t, c.shards[2:], first.OwnRange(c.shards), "it has no range")
	})
}

func TestOnlyALookupWithoutTextGoesThroughOwners(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		first, all := &c.gateways[0], int64(len(c.shards))
		c.lookUp(t, first.Owners, &wire.LookupRequest{})
		require.Equal(t, all/wideGateways, first.lookedUp.Swap(0))
		c.lookUp(t, first.Owners, &wire.LookupRequest{Text: true})
		require.Equal(t, all, first.lookedUp.Load())
	})
}

func TestALoneGatewayANarrowSearchAndAnExportMakeNoHop(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		first := c.gateways[0].Owners
		c.search(t, first, &wire.View{Background: true})
		first.Search(t.Context(), &wire.SearchRequest{View: &wire.View{}, Shards: c.shards[:2*(wideRoutes-1)]}, 0)
		first.List([]string{"0"})
		c.search(t, first, &wire.View{})
		require.EqualValues(t, 2*widePairs+wideRoutes-1, c.gateways[0].calls.Load())
		require.Zero(t, c.gateways[1].parts.Load())
	})
}

func TestAFaultyOwnerSoonCostsNothing(t *testing.T) {
	for is, strike := range ownerFaults {
		t.Run(is, func(t *testing.T) {
			bubble(t, func(t *testing.T) {
				defer time.Sleep(2 * pingTimeout)
				c := newWideCluster()
				strike(c, &c.gateways[1])
				require.Less(t, slices.Max(c.traffic(t, 250*time.Millisecond)), 2*leastLatePart)
				parts := c.gateways[1].parts.Load()
				require.Less(t, slices.Max(c.traffic(t, 2*time.Second)), 10*time.Millisecond)
				require.EqualValues(t, 2*time.Second/trialEvery, c.gateways[1].parts.Load()-parts)
			})
		})
	}
}

func TestAnOwnerThatHasRecoveredGetsItsRangeBack(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		pause(&c.gateways[1].in)
		c.traffic(t, time.Second)
		c.gateways[1].in.slowBy(0)
		c.traffic(t, trialTimeout+(trialsToReturn+2)*trialEvery)
		calls := c.gateways[0].calls.Load()
		searches := len(c.traffic(t, time.Second))
		require.EqualValues(t, searches*leastRange, c.gateways[0].calls.Load()-calls)
	})
}

func TestTheOtherOwnersShareTheRangeOfOneThatIsBypassed(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		kill(&c.gateways[1].in)
		c.traffic(t, time.Second)
		for i := range c.gateways {
			c.gateways[i].calls.Store(0)
		}
		searches := len(c.traffic(t, time.Second))
		for _, i := range []int{0, 2, 3} {
			require.EqualValues(t, searches*widePairs/(wideGateways-1), c.gateways[i].calls.Load(), "gateway %d", i)
		}
	})
}

func TestAStragglerIsHedgedSoonAfterTheBulkOfItsBatch(t *testing.T) {
	bubble(t, func(t *testing.T) {
		defer time.Sleep(2 * pingTimeout)
		const usual = 10 * time.Millisecond
		c := newWideCluster()
		for i := range c.processes {
			c.processes[i].slowBy(usual)
		}
		pause(&c.processes[1].way) // The first batch goes to the odd twins.
		c.processes[0].slowBy(0)
		began := time.Now()
		require.Equal(t, c.shards, c.search(t, c.gateways[0].Spread, &wire.View{}).answered)
		require.Equal(t, usual+hedgeStep, time.Since(began))
		require.EqualValues(t, widePairs+1, c.gateways[0].calls.Load())
	})
}

func TestOneBriefStallGetsNoOwnerBypassed(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		searcher, stalled := &c.gateways[0], &c.gateways[1]
		stalled.in.slowBy(50 * time.Millisecond)
		var searches sync.WaitGroup
		for range 2 * lossesToBypass {
			searches.Go(func() { c.search(t, searcher.Owners, &wire.View{}) })
		}
		searches.Wait()
		require.EqualValues(t, 2*lossesToBypass*2*leastRange, searcher.calls.Swap(0), "each of its parts was raced")
		stalled.in.slowBy(0)
		c.search(t, searcher.Owners, &wire.View{})
		require.EqualValues(t, leastRange, searcher.calls.Load())
	})
}

func TestPartsThatAreALittleLateLeaveRacesForAStall(t *testing.T) {
	bubble(t, func(t *testing.T) {
		defer time.Sleep(2 * pingTimeout)
		c := newWideCluster()
		searcher, owner := &c.gateways[0], &c.gateways[1]
		for i := range c.processes {
			c.processes[i].slowBy(5 * time.Millisecond)
		}
		owner.in.slowBy(leastLatePart - 3*time.Millisecond) // It is raced, and wins.
		for range 2 * savedRaces {
			c.search(t, searcher.Owners, &wire.View{})
			time.Sleep(longestGap)
		}
		require.Greater(t, searcher.calls.Load(), int64(2*savedRaces*leastRange), "some were raced")
		pause(&owner.in)
		for range lossesToBypass {
			began := time.Now()
			c.search(t, searcher.Owners, &wire.View{})
			require.Less(t, time.Since(began), 2*leastLatePart)
		}
	})
}

func TestSlowOwnersDoNotBringBackDirectCalls(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		c.gateways[1].in.slowBy(150 * time.Millisecond)
		c.gateways[2].in.slowBy(150 * time.Millisecond)
		searches := len(c.traffic(t, 5*time.Second))
		ownAndOneBypassed, raced := 2*searches, searches/10+savedRaces
		require.LessOrEqual(t, int(c.gateways[0].calls.Load()), (ownAndOneBypassed+raced)*leastRange)
	})
}

func TestLongReaderListsReachEachOwnerOnce(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		view := &wire.View{Reader: &wire.Caller{Lists: make([]byte, 200_000), ListsHash: []byte("hash")}}
		for range 4 {
			require.Equal(t, c.shards, c.search(t, c.gateways[0].Owners, view).answered)
		}
		require.EqualValues(t, 1, c.gateways[1].wholeLists.Load(), "the twins that were asked later got them from the owner")
		require.Equal(t, c.gateways[1].calls.Load(), c.gateways[0].calls.Load(), "nothing was left to ask directly")
	})
}

func TestAnOwnerPassesOnTheHitsThatMayBeShownAndOnlyTheLikelyFiles(t *testing.T) {
	bubble(t, func(t *testing.T) {
		const limit = 10
		c := newWideCluster()
		part := &wire.SearchPart{Request: &wire.SearchRequest{View: &wire.View{}, Shards: c.shards[:48], Limit: limit}, AllShards: 480}
		answer, err := c.gateways[0].server.Search(t.Context(), part)
		require.NoError(t, err)
		var hits, withFiles []uint32
		for _, scan := range answer.Scans {
			for _, hit := range scan.Hits {
				hits = append(hits, uint32(hit.Key[0]))
				if hit.File != nil {
					withFiles = append(withFiles, uint32(hit.Key[0]))
				}
			}
		}
		require.Equal(t, c.shards[:limit], hits)
		require.Len(t, answer.Scans, 1)
		require.Equal(t, []byte{limit - 1}, answer.Scans[0].Covered)
		require.ElementsMatch(t, c.shards[:48], answer.Scans[0].Answered)
		require.ElementsMatch(t, c.shards[:Quota(limit, 48, 480)], withFiles)
	})
}

package fanout

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/fanout/fanouttest"
	"github.com/spur-search/spur/internal/wire"
)

const (
	delay  = 10 * time.Millisecond
	paused = time.Hour
)

// fake is a peer with one hit in each shard, whose key is the shard's number.
type fake struct {
	wire.ShardsClient
	takes time.Duration
	// stalled makes pings take as long as searches.
	stalled bool
	err     error
	lacks   []uint32
	// calls counts searches, and probes the lookups that name shards.
	calls, probes atomic.Int32
}

func (f *fake) Search(ctx context.Context, req *wire.SearchRequest, _ ...grpc.CallOption) (*wire.Scans, error) {
	f.calls.Add(1)
	if !wait.Sleep(ctx, f.takes) {
		return nil, ctx.Err()
	}
	resp := &wire.SearchResponse{}
	for _, shard := range req.Shards {
		if !slices.Contains(f.lacks, shard) {
			resp.Answered, resp.Hits = append(resp.Answered, shard), append(resp.Hits, &wire.Hit{Key: []byte{byte(shard)}})
		}
	}
	return &wire.Scans{Answered: resp.Answered, List: []*wire.SearchResponse{resp}}, f.err
}

// Lookup answers pings, at once unless the peer is paused or stalled.
func (f *fake) Lookup(ctx context.Context, req *wire.LookupRequest, _ ...grpc.CallOption) (*wire.LookupResponse, error) {
	if f.takes >= time.Minute || f.stalled {
		wait.Sleep(ctx, f.takes)
	}
	resp := &wire.LookupResponse{}
	if len(req.Wants) > 0 {
		f.probes.Add(1)
		resp.Answered = slices.DeleteFunc(wire.ShardsOf(req.Wants), func(shard uint32) bool { return slices.Contains(f.lacks, shard) })
	}
	return resp, ctx.Err()
}

// bubble runs a test on a virtual clock, on which no peer has been heard for a while.
func bubble(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		started = time.Now().Add(-time.Minute)
		defer time.Sleep(pingTimeout)
		test(t)
	})
}

// over returns a Spread with these as the replicas of every shard.
func over(first *fake, twins ...*fake) (*Spread, *Route) {
	route := routeTo(append([]*fake{first}, twins...)...)
	return &Spread{Route: func(uint32) *Route { return route }, Hedge: delay}, route
}

func routeTo(replicas ...*fake) *Route {
	route := &Route{}
	for _, f := range replicas {
		route.Peers = append(route.Peers, NewPeer("", "", fanouttest.Caller(f)))
	}
	return route
}

// turn returns a view whose rotation is a number.
func turn(number uint64) *wire.View { return &wire.View{User: number - xxhash.Sum64String("")} }

type outcome struct {
	answered []uint32
	took     time.Duration
}

var all = []uint32{0, 1, 2}

// search gives up after 1.6 s, and checks that there is one hit for each shard that answered.
func search(t *testing.T, s Shards) outcome {
	ctx, cancel := context.WithTimeout(t.Context(), 1600*time.Millisecond)
	defer cancel()
	began := time.Now()
	resp, _ := s.Search(ctx, &wire.SearchRequest{View: turn(0), Shards: all, Limit: 10}, 0)
	var hits []uint32
	for _, scan := range resp.Scans {
		for _, hit := range scan.Hits {
			hits = append(hits, uint32(hit.Key[0]))
		}
	}
	slices.Sort(hits)
	hits = slices.Compact(hits)
	require.ElementsMatch(t, resp.Answered, hits)
	return outcome{hits, time.Since(began)}
}

func TestFailover(t *testing.T) {
	broken := errors.New("broken")
	for name, c := range map[string]struct {
		peers []*fake
		want  outcome
		calls []int32
	}{
		"a healthy peer is the only one asked":           {[]*fake{{}, {}}, outcome{all, 0}, []int32{1, 0}},
		"a failure moves on at once":                     {[]*fake{{err: broken}, {}}, outcome{all, 0}, []int32{1, 1}},
		"a twin makes up for one shard":                  {[]*fake{{lacks: []uint32{1}}, {}}, outcome{all, 0}, []int32{1, 1}},
		"both lack a shard":                              {[]*fake{{lacks: []uint32{1}}, {lacks: []uint32{1}}}, outcome{[]uint32{0, 2}, 0}, []int32{2, 2}},
		"a third makes up for both":                      {[]*fake{{lacks: []uint32{1}}, {lacks: []uint32{1}}, {}}, outcome{all, 0}, []int32{1, 1, 1}},
		"a hedge lacks the shards, and a third has them": {[]*fake{{takes: paused}, {lacks: all}, {}}, outcome{all, delay}, []int32{1, 1, 1}},
		"all fail":                                         {[]*fake{{err: broken}, {err: broken}}, outcome{}, []int32{1, 1}},
		"a silent peer is hedged":                          {[]*fake{{takes: paused}, {}}, outcome{all, delay}, []int32{1, 1}},
		"a hedged peer may still win":                      {[]*fake{{takes: 2 * delay}, {takes: paused}}, outcome{all, 2 * delay}, []int32{1, 1}},
		"both answer for a shard":                          {[]*fake{{takes: 2 * delay}, {lacks: []uint32{1}}}, outcome{all, 2 * delay}, []int32{1, 1}},
		"a slow peer that answers pings is awaited":        {[]*fake{{takes: time.Second}, {takes: paused}}, outcome{all, time.Second}, []int32{1, 1}},
		"all are busy until the deadline":                  {[]*fake{{takes: 2 * time.Second}, {takes: 2 * time.Second}}, outcome{nil, 1600 * time.Millisecond}, []int32{1, 1}},
		"a peer stalls, pings and all, for under a second": {[]*fake{{takes: 900 * time.Millisecond, stalled: true}}, outcome{all, 900 * time.Millisecond}, []int32{1}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble(t, func(t *testing.T) {
				spread, _ := over(c.peers[0], c.peers[1:]...)
				require.Equal(t, c.want, search(t, spread))
				for i, f := range c.peers {
					require.Equal(t, c.calls[i], f.calls.Load(), "calls to peer %d", i)
				}
			})
		})
	}
}

func TestPeersThatIgnorePingsForASecondAreGivenUp(t *testing.T) {
	bubble(t, func(t *testing.T) {
		first, twin := &fake{takes: paused}, &fake{takes: paused}
		spread, _ := over(first, twin)
		// With this delay, no review falls on the tick that ends the twin's second. The first review after it comes 1 ms later.
		spread.Hedge = 14 * time.Millisecond
		require.Equal(t, outcome{nil, 2*spread.Hedge + time.Second + time.Millisecond}, search(t, spread))
		require.Equal(t, []int32{1, 1}, []int32{first.calls.Load(), twin.calls.Load()})
	})
}

func TestPeerThatIsDownIsAskedLastAndBriefly(t *testing.T) {
	bubble(t, func(t *testing.T) {
		down, twin := &fake{takes: paused}, &fake{}
		spread, route := over(down, twin)
		route.Peers[0].list(true)
		require.Equal(t, outcome{all, 0}, search(t, spread))
		require.Zero(t, down.calls.Load())
		twin.lacks = []uint32{0}
		first := search(t, spread)
		require.Equal(t, all[1:], first.answered)
		require.InDelta(t, minGiveUpAfter, first.took, float64(3*delay), "it has a second to answer a ping")
		for range 4 * pingTimeout / time.Second {
			require.Equal(t, outcome{all[1:], delay}, search(t, spread))
			time.Sleep(time.Second / 2)
		}
	})
}

func TestAPeerThatAnswersIsNotGivenUpOnTheCatalogsWord(t *testing.T) {
	bubble(t, func(t *testing.T) {
		const takes = 500 * time.Millisecond
		spread, route := over(&fake{takes: takes, stalled: true}, &fake{takes: takes, stalled: true})
		for _, peer := range route.Peers {
			peer.list(true)
		}
		for range 10 {
			require.Equal(t, outcome{all, takes}, search(t, spread))
		}
	})
}

func TestHedgesStopWhenEveryPeerIsSlow(t *testing.T) {
	bubble(t, func(t *testing.T) {
		const searches = 1000
		a, b := &fake{takes: 3 * delay}, &fake{takes: 3 * delay}
		spread, _ := over(a, b)
		for range searches {
			require.Equal(t, all, search(t, spread).answered)
		}
		require.LessOrEqual(t, int(a.calls.Load()+b.calls.Load()), searches+searches/hedge.CallsPerHedge+savedHedges)
	})
}

// pairs is a cluster in which each shard has two processes of its own, which take a millisecond.
type pairs struct {
	Spread
	twins  [][2]*fake
	shards []uint32
}

func newPairs() *pairs {
	const shards uint32 = 20
	p := &pairs{}
	var routes []*Route
	for shard := range shards {
		twins := [2]*fake{{takes: time.Millisecond}, {takes: time.Millisecond}}
		p.twins, p.shards, routes = append(p.twins, twins), append(p.shards, shard), append(routes, routeTo(twins[:]...))
	}
	p.Spread = Spread{Route: func(shard uint32) *Route { return routes[shard] }, Hedge: delay}
	return p
}

// searchTimes returns how long so many searches took, one after another, and the shards that the last one lacked.
func (p *pairs) searchTimes(t *testing.T, searches uint64) (took time.Duration, missing int) {
	began := time.Now()
	for number := range searches {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		found, _ := p.Search(ctx, &wire.SearchRequest{View: turn(number), Shards: p.shards}, 0)
		missing = len(p.shards) - len(found.Answered)
		cancel()
	}
	return time.Since(began), missing
}

func TestAPausedProcessCostsOneSearchAHedge(t *testing.T) {
	bubble(t, func(t *testing.T) {
		p := newPairs()
		p.twins[7][0].takes = paused
		took, missing := p.searchTimes(t, 20)
		require.Equal(t, []any{20*time.Millisecond + leastLate, 0}, []any{took, missing})
		require.EqualValues(t, 1, p.twins[7][0].calls.Load())
		require.Equal(t, []int32{10, 10}, []int32{p.twins[8][0].calls.Load(), p.twins[8][1].calls.Load()}, "healthy twins share evenly")
	})
}

func TestASlowPairIsNotHedgedOutOfOthersBudgets(t *testing.T) {
	bubble(t, func(t *testing.T) {
		const searches = 1000
		p := newPairs()
		slow := p.twins[7]
		slow[0].takes, slow[1].takes = 3*delay, 3*delay
		p.searchTimes(t, searches)
		require.LessOrEqual(t, int(slow[0].calls.Load()+slow[1].calls.Load()), searches+2*(searches/hedge.CallsPerHedge+savedHedges))
	})
}

func TestAPairThatNeverAnswersCostsOnlyItsOwnShard(t *testing.T) {
	bubble(t, func(t *testing.T) {
		p := newPairs()
		p.twins[7][0].takes, p.twins[7][1].takes = paused, paused
		_, missing := p.searchTimes(t, 1)
		require.Equal(t, 1, missing)
	})
}

func TestAQueryThatIsSlowEverywhereIsNotHedged(t *testing.T) {
	bubble(t, func(t *testing.T) {
		p := newPairs()
		for _, twins := range p.twins {
			twins[0].takes = 50 * delay
		}
		p.searchTimes(t, 1)
		for _, twins := range p.twins {
			require.Zero(t, twins[1].calls.Load())
		}
	})
}

func TestTheQuickerTwinGetsMostCalls(t *testing.T) {
	bubble(t, func(t *testing.T) {
		p := newPairs()
		p.twins[7][0].takes = 5 * time.Millisecond / 2
		p.searchTimes(t, 1000)
		require.InDelta(t, 1000/2*leastKept, p.twins[7][0].calls.Load(), 10)
	})
}

func TestShardThatTwinsBothDigestCountsOnce(t *testing.T) {
	resp := &wire.DigestResponse{Digests: []*wire.RepoDigest{{Shard: 1}, {Shard: 2}}}
	merged := mergeDigests([]part[*wire.DigestResponse]{{resp: resp, fresh: []uint32{1}}, {resp: resp, fresh: []uint32{2}}})
	require.Equal(t, resp.Digests, merged.Digests)
}

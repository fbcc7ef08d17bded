package fanout

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/base/wait"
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
	calls   atomic.Int32
}

func (f *fake) Search(ctx context.Context, req *wire.SearchRequest, _ ...grpc.CallOption) (*wire.SearchResponse, error) {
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
	return resp, f.err
}

// Lookup answers pings, at once unless the peer is paused or stalled.
func (f *fake) Lookup(ctx context.Context, _ *wire.LookupRequest, _ ...grpc.CallOption) (*wire.LookupResponse, error) {
	if f.takes >= time.Minute || f.stalled {
		wait.Sleep(ctx, f.takes)
	}
	return &wire.LookupResponse{}, ctx.Err()
}

// bubble runs a test on a virtual clock, on which no peer has been heard for a while.
func bubble(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		started = time.Now().Add(-time.Minute)
		test(t)
		time.Sleep(pingTimeout)
	})
}

// over returns a Spread that asks these in order for every shard.
func over(first *fake, spares ...*fake) (*Spread, *Route) {
	route := &Route{Peers: []*Peer{NewNode("", first)}}
	for _, f := range spares {
		route.Spares = append(route.Spares, NewNode("", f))
	}
	return &Spread{Route: func(uint32) *Route { return route }, Hedge: delay, Declines: 2}, route
}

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
	resp, err := s.Search(ctx, &wire.SearchRequest{View: &wire.View{}, Shards: all, Limit: 10})
	require.NoError(t, err)
	var hits []uint32
	for _, hit := range resp.Hits {
		hits = append(hits, uint32(hit.Key[0]))
	}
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
		"a healthy peer is the only one asked":             {[]*fake{{}, {}}, outcome{all, 0}, []int32{1, 0}},
		"a failure moves on at once":                       {[]*fake{{err: broken}, {}}, outcome{all, 0}, []int32{1, 1}},
		"a twin makes up for one shard":                    {[]*fake{{lacks: []uint32{1}}, {}}, outcome{all, 0}, []int32{1, 1}},
		"two peers lack a shard":                           {[]*fake{{lacks: []uint32{1}}, {lacks: []uint32{1}}, {}}, outcome{[]uint32{0, 2}, 0}, []int32{1, 1, 0}},
		"all fail":                                         {[]*fake{{err: broken}, {err: broken}}, outcome{}, []int32{1, 1}},
		"a silent peer is hedged":                          {[]*fake{{takes: paused}, {}}, outcome{all, delay}, []int32{1, 1}},
		"a hedged peer may still win":                      {[]*fake{{takes: 2 * delay}, {takes: paused}}, outcome{all, 2 * delay}, []int32{1, 1}},
		"both answer for a shard":                          {[]*fake{{takes: 2 * delay}, {lacks: []uint32{1}}}, outcome{all, 2 * delay}, []int32{1, 1}},
		"a slow peer that answers pings is awaited":        {[]*fake{{takes: time.Second}, {takes: paused}}, outcome{all, time.Second}, []int32{1, 1}},
		"all are busy until the deadline":                  {[]*fake{{takes: 2 * time.Second}, {takes: 2 * time.Second}}, outcome{nil, 1500 * time.Millisecond}, []int32{1, 1}},
		"a peer stalls, pings and all, for under a second": {[]*fake{{takes: 900 * time.Millisecond, stalled: true}}, outcome{all, 900 * time.Millisecond}, []int32{1}},
		"all ignore pings for a second":                    {[]*fake{{takes: paused}, {takes: paused}}, outcome{nil, 2*delay + time.Second + delay/2}, []int32{1, 1}},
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

func TestPeerThatIsDownIsAskedLastAndBriefly(t *testing.T) {
	bubble(t, func(t *testing.T) {
		down, twin := &fake{takes: paused}, &fake{}
		spread, route := over(down, twin)
		route.Peers[0].Down.Store(true)
		require.Equal(t, outcome{all, 0}, search(t, spread))
		require.Zero(t, down.calls.Load())
		twin.lacks = []uint32{0}
		require.Equal(t, outcome{all[1:], delay}, search(t, spread))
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

func TestPausedRelayCarriesOnlyOneSideOfARange(t *testing.T) {
	for relays := 2; relays <= 90; relays++ {
		for shard := uint32(0); shard < 2000; shard += RangeSize {
			require.NotEqual(t, DedicatedRelay(relays, shard, 0), DedicatedRelay(relays, shard, 1))
		}
	}
}

func TestPausedRelayCostsOneSearchAHedge(t *testing.T) {
	for stopped := range 4 {
		bubble(t, func(t *testing.T) {
			fakes := []*fake{{}, {}, {}, {}}
			fakes[stopped].takes = paused
			var peers []*Peer
			for _, f := range fakes {
				peers = append(peers, &Peer{client: f})
			}
			spread := overPeers(peers)
			shards, began := []uint32{0, RangeSize, 2 * RangeSize, 3 * RangeSize}, time.Now()
			for user := range uint64(20) {
				resp, err := spread.Search(t.Context(), &wire.SearchRequest{View: &wire.View{User: user}, Shards: shards, Limit: 10})
				require.NoError(t, err)
				require.ElementsMatch(t, shards, resp.Answered)
			}
			require.Equal(t, relayHedgeFactor*nodeHedge, time.Since(began))
		})
	}
}

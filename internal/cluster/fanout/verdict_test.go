package fanout

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/cluster/fanout/fanouttest"
	"github.com/spur-search/spur/internal/wire"
)

type judged struct {
	missing, late []uint32
	took          time.Duration
}

// judge searches all shards, and says what became of those that didn't answer.
func judge(t *testing.T, s Shards, timeout, roundTrip time.Duration) judged {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	began := time.Now()
	found, verdict := s.Search(ctx, &wire.SearchRequest{View: turn(0), Shards: all, Limit: 10}, PatienceAfter(roundTrip))
	got := judged{late: verdict.Late, took: time.Since(began)}
	for _, shard := range all {
		if !slices.Contains(found.Answered, shard) && !slices.Contains(verdict.Late, shard) {
			got.missing = append(got.missing, shard)
		}
	}
	return got
}

// apart returns a Spread in which each of all shards has replicas of its own.
func apart(replicas ...[]*fake) *Spread {
	var routes []*Route
	for _, twins := range replicas {
		routes = append(routes, routeTo(twins...))
	}
	return &Spread{Route: func(shard uint32) *Route { return routes[shard] }, Hedge: delay}
}

func TestAShardIsMissingOnlyIfEachReplicaDeclinesOrIgnoresPings(t *testing.T) {
	const short, usual = 300 * time.Millisecond, 900 * time.Millisecond
	last := all[2:]
	refused := status.Error(codes.Unavailable, "connection refused")
	for name, c := range map[string]struct {
		twins              []*fake
		timeout, roundTrip time.Duration
		missing, late      []uint32
	}{
		"both are dead":                      {twins: []*fake{{err: refused}, {err: refused}}, timeout: short, missing: last},
		"one fails, and one lacks it":        {twins: []*fake{{err: errors.New("broken")}, {lacks: last}}, timeout: short, missing: last},
		"both are paused":                    {twins: []*fake{{takes: paused}, {takes: paused}}, timeout: usual, missing: last},
		"both are paused, for a short round": {twins: []*fake{{takes: paused}, {takes: paused}}, timeout: short, late: last},
		"both are a little too far away":     {twins: []*fake{{takes: short + delay, stalled: true}, {takes: short + delay, stalled: true}}, timeout: short, late: last},
		"one is dead, and one busy":          {twins: []*fake{{err: refused}, {takes: 2 * usual}}, timeout: usual, late: last},
		"the catalog was as slow":            {twins: []*fake{{takes: time.Second, stalled: true}}, timeout: usual, roundTrip: time.Second, late: last},
	} {
		t.Run(name, func(t *testing.T) {
			bubble(t, func(t *testing.T) {
				got := judge(t, apart([]*fake{{}}, []*fake{{}}, c.twins), c.timeout, c.roundTrip)
				require.Equal(t, []any{c.missing, c.late}, []any{got.missing, got.late})
			})
		})
	}
}

func TestAGatewayThatHearsNoProcessBlamesOnlyThoseThatAreDown(t *testing.T) {
	for name, c := range map[string]struct {
		// bystander holds none of the request's shards.
		bystander     *fake
		missing, late []uint32
	}{
		"it hears nobody":  {&fake{takes: paused}, all[:1], all[1:]},
		"it hears another": {&fake{}, all, nil},
	} {
		t.Run(name, func(t *testing.T) {
			bubble(t, func(t *testing.T) {
				defer time.Sleep(pingTimeout) // The last other peer is pinged as the others' pings end.
				spread := apart([]*fake{{takes: paused}}, []*fake{{takes: paused}}, []*fake{{takes: paused}})
				peers := []*Peer{NewPeer("", "", fanouttest.Caller(c.bystander))}
				for _, shard := range all {
					peers = append(peers, spread.Route(shard).Peers...)
				}
				spread.Introduce(peers, 0)
				spread.Route(0).Peers[0].list(true)
				got := judge(t, spread, time.Second, 0)
				require.Equal(t, []any{c.missing, c.late}, []any{got.missing, got.late})
			})
		})
	}
}

func TestADialThatTimesOutIsNoRefusal(t *testing.T) {
	bubble(t, func(t *testing.T) {
		spread, route := over(&fake{takes: 2 * time.Second, stalled: true, err: status.Error(codes.Unavailable, "the dial timed out")})
		spread.Introduce(route.Peers, 0)
		require.Equal(t, judged{late: all, took: 9 * time.Second}, judge(t, spread, 9*time.Second, 0))
	})
}

// relinked is a peer whose link is lost a few times.
type relinked struct {
	fake
	losses int32
}

func (r *relinked) Search(ctx context.Context, req *wire.SearchRequest, _ ...grpc.CallOption) (*wire.Scans, error) {
	scans, err := r.fake.Search(ctx, req)
	if r.calls.Load() <= r.losses {
		return nil, status.Error(codes.Unavailable, "the link was closed")
	}
	return scans, err
}

func TestAPeerWhoseLinkFailsIsTriedAFewTimes(t *testing.T) {
	for losses, missing := range map[int32][]uint32{mostTries - 1: nil, 100: all} {
		bubble(t, func(t *testing.T) {
			peer := &relinked{losses: losses}
			route := &Route{Peers: []*Peer{NewPeer("", "", fanouttest.Caller(peer))}}
			require.Equal(t, judged{missing: missing}, judge(t, &Spread{Route: func(uint32) *Route { return route }, Hedge: delay}, time.Second, 0))
			require.EqualValues(t, mostTries, peer.calls.Load())
		})
	}
}

// Its reads hang, as on a failing disk. It answers pings, which read nothing.
func TestAStuckPeersTwinIsAskedWhateverTheBudget(t *testing.T) {
	bubble(t, func(t *testing.T) {
		spread, _ := over(&fake{takes: 30 * time.Second}, &fake{})
		for range 20 * savedHedges {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			view := turn(0)
			view.Background = true
			found, _ := spread.Search(ctx, &wire.SearchRequest{View: view, Shards: all, Limit: 10, BudgetMs: 2000}, 0)
			cancel()
			require.Equal(t, all, found.Answered)
			time.Sleep(2 * suspicion)
		}
	})
}

func (f *fake) Count(ctx context.Context, req *wire.CountRequest, _ ...grpc.CallOption) (*wire.CountResponse, error) {
	scans, err := f.Search(ctx, &wire.SearchRequest{Shards: req.Shards})
	return &wire.CountResponse{Answered: scans.GetAnswered()}, err
}

func TestACountWaitsForAPeerThatFallsSilent(t *testing.T) {
	count := func(t *testing.T, s Shards) outcome {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		began := time.Now()
		counted, _ := s.Count(ctx, &wire.CountRequest{View: turn(0), Shards: all}, 0)
		return outcome{counted.Answered, time.Since(began)}
	}
	bubble(t, func(t *testing.T) {
		const pause = 9 * time.Second
		spread, route := over(&fake{takes: pause, stalled: true})
		time.AfterFunc(3*time.Second, func() { route.Peers[0].list(true) })
		require.Equal(t, outcome{all, pause}, count(t, spread))
	})
	bubble(t, func(t *testing.T) {
		spread, route := over(&fake{takes: paused})
		route.Peers[0].list(true)
		require.Equal(t, outcome{nil, 10 * time.Second}, count(t, spread))
		require.Equal(t, outcome{nil, 10 * time.Second}, count(t, spread), "though an earlier request has waited in vain")
	})
}

func TestSilentTwinsAreMissingOnlyAfterAFullWait(t *testing.T) {
	bothPause := func(c *wideCluster) { c.strikePair(60, pause) }
	for name, test := range map[string]struct {
		strike  func(*wideCluster)
		shards  int
		timeout time.Duration
	}{
		"a wide search":   {bothPause, 2 * widePairs, roundTime},
		"a narrow search": {bothPause, 64, roundTime},
		"a long timeout":  {bothPause, 2 * widePairs, 10 * time.Second},
		"after another's stall": {func(c *wideCluster) {
			c.processes[0].slowBy(silentHedge)
			c.gateways[0].Route(0).Peers[0].ping()
			time.Sleep(time.Second)
			c.processes[0].slowBy(0)
			bothPause(c)
		}, 2 * widePairs, roundTime},
		"one after the other": {func(c *wideCluster) {
			pause(&c.processes[60].way)
			c.gateways[0].Route(60).Peers[0].ping()
			time.Sleep(time.Second)
			pause(&c.processes[61].way)
		}, 2 * widePairs, roundTime},
	} {
		t.Run(name, func(t *testing.T) {
			bubble(t, func(t *testing.T) {
				defer time.Sleep(2 * pingTimeout)
				c := newWideCluster()
				test.strike(c)
				ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
				defer cancel()
				began := time.Now()
				found, verdict := c.gateways[0].Search(ctx, &wire.SearchRequest{View: &wire.View{}, Shards: c.shards[:test.shards]}, 0)
				require.Len(t, found.Answered, test.shards-2)
				require.Empty(t, verdict.Late)
				require.GreaterOrEqual(t, time.Since(began), roundTime)
				require.LessOrEqual(t, time.Since(began), test.timeout)
			})
		})
	}
}

// The catalog doesn't call them down if only this gateway can't reach them.
func TestALastingSilenceIsWaitedOutOnlyOnce(t *testing.T) {
	bubble(t, func(t *testing.T) {
		defer time.Sleep(pingTimeout)
		spread, _ := over(&fake{takes: paused}, &fake{takes: paused})
		search(t, spread)
		for began := time.Now(); time.Since(began) < 3*pingTimeout; {
			require.Less(t, search(t, spread).took, pingAfter)
		}
	})
}

package fanout

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/fanout/fanouttest"
	"github.com/spur-search/spur/internal/wire"
)

// lagging is a process that applies each entry some time after a search has first needed it. Each search needs a new one.
type lagging struct {
	fake
	lag     time.Duration
	catchUp CatchUp
	applied atomic.Uint64
	moved   wait.Signal
	// current is the search that is under way, by its number, and stopAt when that must be answered.
	current atomic.Uint64
	stopAt  atomic.Pointer[time.Time]
}

// beginSearch adds an entry to the log.
func (l *lagging) beginSearch() {
	l.current.Add(1)
	l.stopAt.Store(new(time.Now().Add(roundTime - WayBack)))
	if l.lag != paused {
		time.AfterFunc(l.lag, func() {
			l.applied.Add(1)
			l.moved.Fire()
		})
	}
}

func (l *lagging) Search(ctx context.Context, req *wire.SearchRequest, _ ...grpc.CallOption) (*wire.Scans, error) {
	demand := Demand{Epoch: l.current.Load(), Asked: time.Now(), IsTwinless: req.View.Twinless, StopAt: *l.stopAt.Load()}
	reached, err := l.catchUp.Await(ctx, demand, &l.applied, &l.moved)
	if !reached {
		return &wire.Scans{}, err
	}
	return l.fake.Search(ctx, req)
}

func TestALastReplicaThatIsBehindTheLogIsWaitedForAndThenLate(t *testing.T) {
	twins := map[string]func(*Route){
		"there is no twin":           func(*Route) {},
		"the twin has just gone":     func(r *Route) { r.Peers = append(r.Peers, routeTo(&fake{takes: paused}).Peers...) },
		"the twin is being restored": func(r *Route) { r.Peers = append(routeTo(&fake{lacks: all}).Peers, r.Peers...) },
	}
	for name, addTwin := range twins {
		t.Run(name, func(t *testing.T) {
			for lag, late := range map[time.Duration][]uint32{3 * CatchUpWait: nil, 3 * time.Second: all} {
				bubble(t, func(t *testing.T) {
					defer time.Sleep(2 * pingTimeout)
					replica := &lagging{lag: lag}
					route := &Route{Peers: []*Peer{NewPeer("", "", fanouttest.Caller(replica))}}
					addTwin(route)
					spread := &Spread{Route: func(uint32) *Route { return route }, Hedge: delay}
					for began := time.Now(); time.Since(began) < 2*LongestLag; {
						replica.beginSearch()
						got := judge(t, spread, roundTime, 0)
						require.Equal(t, []any{[]uint32(nil), late}, []any{got.missing, got.late}, "%v behind, after %v", lag, time.Since(began))
					}
				})
			}
		})
	}
}

func TestALastReplicaThatGetsNoLogIsMissingInTheEnd(t *testing.T) {
	bubble(t, func(t *testing.T) {
		replica := &lagging{lag: paused}
		route := &Route{Peers: []*Peer{NewPeer("", "", fanouttest.Caller(replica))}}
		spread := &Spread{Route: func(uint32) *Route { return route }, Hedge: delay}
		replica.beginSearch()
		require.Equal(t, all, judge(t, spread, roundTime, 0).late)
		time.Sleep(LongestLag)
		replica.beginSearch()
		require.Equal(t, judged{missing: all}, judge(t, spread, roundTime, 0))
	})
}

// A zone that has just returned is far behind, and its twins may be a little behind.
func TestOfTwoReplicasThatAreBehindTheFirstToCatchUpAnswers(t *testing.T) {
	for _, lags := range [][]time.Duration{{paused, 3 * CatchUpWait}, {3 * CatchUpWait, paused}} {
		bubble(t, func(t *testing.T) {
			replicas, route := []*lagging{{lag: lags[0]}, {lag: lags[1]}}, &Route{}
			for _, replica := range replicas {
				route.Peers = append(route.Peers, NewPeer("", "", fanouttest.Caller(replica)))
			}
			spread := &Spread{Route: func(uint32) *Route { return route }, Hedge: delay}
			for range 2 * savedHedges {
				replicas[0].beginSearch()
				replicas[1].beginSearch()
				require.Equal(t, judged{took: 3 * CatchUpWait}, judge(t, spread, roundTime, 0))
			}
		})
	}
}

func TestAReplicaThatHasTooManyCallsIsLate(t *testing.T) {
	bubble(t, func(t *testing.T) {
		spread, _ := over(&fake{err: status.Error(codes.ResourceExhausted, "too many calls are running")})
		require.Equal(t, judged{late: all}, judge(t, spread, roundTime, 0))
	})
}

// unlinked answers, though its link counts as lost.
type unlinked struct{ fake }

func (*unlinked) IsCutOff() bool { return true }

// So it is at a gateway that returns from a cut, with its own zone's replicas.
func TestAReplicaThatIsFarBehindDoesNotKeepARequestFromATwinThatSeemsLost(t *testing.T) {
	bubble(t, func(t *testing.T) {
		replica := &lagging{lag: paused}
		route := &Route{Peers: []*Peer{NewPeer("", "", fanouttest.Caller(replica)), NewPeer("", "", fanouttest.Caller(&unlinked{}))}}
		replica.beginSearch()
		got := judge(t, &Spread{Route: func(uint32) *Route { return route }, Hedge: delay}, roundTime, 0)
		require.Empty(t, append(got.missing, got.late...))
		require.LessOrEqual(t, got.took, CatchUpWait+delay)
	})
}

package catalogclient

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// trouble is what keeps a gateway's writes from landing.
type trouble struct {
	// unreachable lists the catalogs whose packets are dropped.
	unreachable       []string
	reads, logIsHeard bool
}

// leaderless is catalogs that take no write, and a gateway that looks for a cut.
type leaderless struct {
	*Client
	trouble atomic.Pointer[trouble]
	calls   atomic.Int64
}

type leaderlessLink struct {
	grpc.ClientConnInterface
	*leaderless
	address string
}

func (l leaderlessLink) Invoke(ctx context.Context, method string, request, _ any, _ ...grpc.CallOption) error {
	l.calls.Add(1)
	for slices.Contains(l.trouble.Load().unreachable, l.address) {
		if !wait.Sleep(ctx, 10*time.Millisecond) {
			return ctx.Err()
		}
	}
	reports, _ := request.(*wire.Reports)
	if reports.GetCaller() != "" || method == wire.Catalog_Begin_FullMethodName && l.trouble.Load().reads {
		return nil
	}
	return rpc.Unavailable("etcd has no quorum")
}

// inTrouble runs a test from the instant at which a trouble begins. The log's last entry came just before.
func inTrouble(t *testing.T, catalogs []string, first trouble, test func(*testing.T, *leaderless)) {
	synctest.Test(t, func(t *testing.T) {
		l := &leaderless{}
		l.trouble.Store(&first)
		links := &links{dial: func(address string) grpc.ClientConnInterface { return leaderlessLink{leaderless: l, address: address} }}
		l.Client = NewDialing(catalogs, 0, links.catalogAt)
		defer time.Sleep(SeekEvery) // The search for a leader ends.
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			for began := time.Now(); wait.Sleep(ctx, LookEvery); {
				l.LookForCut(ctx, "gateway", time.Since(began) >= LogSilence && !l.trouble.Load().logIsHeard)
			}
		}()
		test(t, l)
	})
}

func (l *leaderless) refusalTakes(t *testing.T) time.Duration {
	began := time.Now()
	_, err := l.Submit(t.Context(), &wire.Command{})
	require.True(t, api.HasCode(err, api.CodeUnavailable))
	return time.Since(began)
}

var (
	threeCatalogs = []string{"1", "2", "3"}
	zoneIsCutOff  = trouble{unreachable: threeCatalogs[1:]}
)

func TestAGatewayThatIsCutOffRefusesAtOnce(t *testing.T) {
	inTrouble(t, threeCatalogs, zoneIsCutOff, func(t *testing.T, l *leaderless) {
		push, cancel := l.UntilCutOff(t.Context())
		defer cancel()
		require.Less(t, l.refusalTakes(t), 2*time.Second, "a call that began before the cut was found")
		synctest.Wait()
		require.Error(t, push.Err(), "a push that waits for the store")
		require.Zero(t, l.refusalTakes(t))

		before := l.calls.Load()
		_, err := l.Report(t.Context(), &wire.Reports{})
		require.Error(t, err)
		require.Greater(t, l.calls.Load(), before, "reports go on")
		require.Zero(t, l.refusalTakes(t))

		l.trouble.Store(&trouble{})
		time.Sleep(2 * LookEvery)
		require.Equal(t, callTimeout, l.refusalTakes(t), "the links are back")
	})
}

func TestWritesOutlastTroublesThatAreNoCut(t *testing.T) {
	for name, first := range map[string]trouble{
		"an election": {},
		"an election after another zone was lost":   {unreachable: threeCatalogs[:1]},
		"two catalogs are lost, and searches go on": {unreachable: threeCatalogs[:2], reads: true},
		"the catalogs are too busy for calls":       {unreachable: threeCatalogs, logIsHeard: true},
	} {
		inTrouble(t, threeCatalogs, first, func(t *testing.T, l *leaderless) {
			require.Equal(t, callTimeout, l.refusalTakes(t), name)
		})
	}
}

func TestALoneCatalogHasTimeToRestart(t *testing.T) {
	lone := threeCatalogs[:1]
	inTrouble(t, lone, trouble{unreachable: lone}, func(t *testing.T, l *leaderless) {
		push, cancel := l.UntilCutOff(t.Context())
		defer cancel()
		require.InDelta(t, LogSilence+loneSilence, l.refusalTakes(t), float64(LookEvery))
		synctest.Wait()
		require.NoError(t, push.Err())
	})
}

func TestAGatewayThatReturnsRefusesUntilItsOwnLinksAreBack(t *testing.T) {
	onlyItsCatalogIsBack := trouble{unreachable: zoneIsCutOff.unreachable, reads: true, logIsHeard: true}
	for name, end := range map[string]func(*leaderless){
		"most catalogs answer": func(l *leaderless) { l.trouble.Store(&trouble{reads: true, logIsHeard: true}) },
		"the leader answers":   func(l *leaderless) { l.reportFailed.Store(false) },
		"they never do":        func(*leaderless) { time.Sleep(longestReturn / 2) },
	} {
		inTrouble(t, threeCatalogs, zoneIsCutOff, func(t *testing.T, l *leaderless) {
			_, err := l.Report(t.Context(), &wire.Reports{})
			require.Error(t, err)
			l.trouble.Store(&onlyItsCatalogIsBack)
			time.Sleep(longestReturn / 2)
			require.Zero(t, l.refusalTakes(t), name)

			end(l)
			time.Sleep(2 * LookEvery)
			_, err = l.Begin(t.Context(), &wire.BeginRequest{})
			require.NoError(t, err, name)
		})
	}
}

package catalogclient

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// leaderless is catalogs that take no write, and may still begin searches.
type leaderless struct {
	grpc.ClientConnInterface
	reads atomic.Bool
	calls atomic.Int64
}

func (l *leaderless) Invoke(_ context.Context, method string, _, _ any, _ ...grpc.CallOption) error {
	l.calls.Add(1)
	if method == wire.Catalog_Begin_FullMethodName && l.reads.Load() {
		return nil
	}
	return rpc.Unavailable("etcd has no quorum")
}

func TestAGatewayThatIsCutOffRefusesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalogs := &leaderless{}
		links := &links{dial: func(string) grpc.ClientConnInterface { return catalogs }}
		c := NewDialing([]string{"1", "2", "3"}, 0, links.catalogAt)
		defer time.Sleep(SeekEvery) // The search for a leader ends.
		var lastCut atomic.Int32
		c.isLinkCut = func(address string) bool { return int32(address[0]-'0') <= lastCut.Load() }
		refusalTakes := func() time.Duration {
			began := time.Now()
			_, err := c.Submit(t.Context(), &wire.Command{})
			require.True(t, api.HasCode(err, api.CodeUnavailable))
			return time.Since(began)
		}

		lastCut.Store(1)
		c.LookForCut(t.Context(), true)
		require.Equal(t, callTimeout, refusalTakes(), "an election after another zone was lost")

		lastCut.Store(2)
		catalogs.reads.Store(true)
		c.LookForCut(t.Context(), true)
		require.Equal(t, callTimeout, refusalTakes(), "two catalogs are lost, and searches go on")

		catalogs.reads.Store(false)
		go c.LookForCut(t.Context(), true)
		require.Less(t, refusalTakes(), 2*probeTime, "a call that began before the cut was found")
		require.Zero(t, refusalTakes())

		before := catalogs.calls.Load()
		_, err := c.Report(t.Context(), &wire.Reports{})
		require.Error(t, err)
		require.Greater(t, catalogs.calls.Load(), before, "reports go on")

		lastCut.Store(0)
		require.Equal(t, callTimeout, refusalTakes(), "the links are back")
	})
}

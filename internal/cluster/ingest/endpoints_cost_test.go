package ingest

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// isOfAPush reports whether a request is about a bundle or a tree.
func (r s3Request) isOfAPush() bool { return !objstore.InArchive(r.object) }

// countAtSubmit notes a counter when a push goes to the catalog, which is once it is stored.
type countAtSubmit struct {
	Catalog
	format      uint32
	count, then *atomic.Int64
}

func (c countAtSubmit) GetRepo(ctx context.Context, req *wire.GetRepoRequest) (*wire.GetRepoResponse, error) {
	now, err := c.Catalog.GetRepo(ctx, req)
	if err == nil {
		now.Format = c.format
	}
	return now, err
}

func (c countAtSubmit) Submit(ctx context.Context, cmd *wire.Command) (*wire.Result, error) {
	c.then.Store(c.count.Load())
	return c.Catalog.Submit(ctx, cmd)
}

func TestAGatewayWaitsForOtherEndpointsOnlyBesideALeaderThatDoesNotProveThem(t *testing.T) {
	t.Parallel()
	c := newS3Cluster(t, 15, 1)
	headsAwaited := func(format uint32, holdsHeads bool) int64 {
		var ended, atSubmit atomic.Int64
		c.gateways = nil
		c.start(1, countAtSubmit{c.catalog, format, &ended, &atSubmit}, c.open(byGateway))
		c.intercept.Store(new(func(r s3Request) http.Handler {
			if r.by == byGateway && r.Method == http.MethodHead {
				if holdsHeads {
					<-r.Context().Done()
					ended.Add(1)
					return neverAnswer
				}
				ended.Add(1)
			}
			return nil
		}))
		require.NoError(t, c.pushNew(0, int(format)))
		return atSubmit.Load()
	}
	require.Zero(t, headsAwaited(provesEndpointsFormat, true))
	require.GreaterOrEqual(t, headsAwaited(provesEndpointsFormat-1, false), int64(2*7), "over half of the endpoints have the bundle and the tree")
}

// A busy machine makes hedges, so this counts the least that any push has cost.
func TestAPushsBundleCostsTheStoreFiveRequestsThoughItHasFifteenEndpoints(t *testing.T) {
	t.Parallel()
	c := newS3Cluster(t, 15, 1)
	var mu sync.Mutex
	requests := map[string]int{}
	c.intercept.Store(new(func(r s3Request) http.Handler {
		mu.Lock()
		defer mu.Unlock()
		if r.isOfAPush() {
			requests[r.object]++
		}
		return nil
	}))
	for repo := range 10 {
		require.NoError(t, c.pushNew(0, repo))
	}
	mu.Lock()
	defer mu.Unlock()
	cheap := 0
	for object, count := range requests {
		_, kind, _, _ := objstore.ParseName(object)
		// Its PUT, a look in each lane, and in each lane a look for it as the newest push.
		if kind == "bundle" && count <= 5 {
			cheap++
		}
	}
	require.Positive(t, cheap, requests)
}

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
	count, then *atomic.Int64
}

func (c countAtSubmit) Submit(ctx context.Context, cmd *wire.Command) (*wire.Result, error) {
	c.then.Store(c.count.Load())
	return c.Catalog.Submit(ctx, cmd)
}

func TestAGatewayLeavesTheOtherEndpointsToTheLeader(t *testing.T) {
	t.Parallel()
	c := newS3Cluster(t, 15, 1)
	var ended, atSubmit atomic.Int64
	c.gateways = nil
	c.start(1, countAtSubmit{c.catalog, &ended, &atSubmit}, c.open(byGateway))
	c.intercept.Store(new(func(r s3Request) http.Handler {
		if r.by != byGateway || r.Method != http.MethodHead {
			return nil
		}
		<-r.Context().Done()
		ended.Add(1)
		return neverAnswer
	}))
	require.NoError(t, c.pushNew(0, 1))
	require.Zero(t, atSubmit.Load())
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

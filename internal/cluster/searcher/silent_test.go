package searcher

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/wire"
)

// silentAtBegin and silentAtDescribe are catalogs that never answer that call.
type (
	silentAtBegin    struct{ Catalog }
	silentAtDescribe struct{ Catalog }
)

func (silentAtBegin) Begin(ctx context.Context, _ *wire.BeginRequest) (*wire.BeginResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (silentAtDescribe) Describe(ctx context.Context, _ *wire.BeginResponse, _ []uint32) ([]*wire.RepoName, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestASilentCatalogIsGivenUpByTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(4, 10)
		for _, catalog := range []Catalog{silentAtBegin{w}, silentAtDescribe{w}} {
			for timeoutMS, want := range map[int]time.Duration{100: leastCatalogTime, 1000: time.Second, 10_000: mostCatalogTime} {
				began, s := time.Now(), New(Config{Catalog: catalog, Shards: w, Queue: admit.New()})
				_, err := s.Search(t.Context(), nil, &api.SearchRequest{Query: w.query, Limit: 5, TimeoutMS: timeoutMS}, &blobList{})
				require.Error(t, err)
				require.Equal(t, want, time.Since(began), "%T with a timeout of %d ms", catalog, timeoutMS)
			}
		}
	})
}

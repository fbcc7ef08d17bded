package searcher

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/wire"
)

// busyCatalog is a world whose catalog answers no search in time.
type busyCatalog struct {
	*world
	asked atomic.Int32
}

func (c *busyCatalog) Begin(ctx context.Context, _ *wire.BeginRequest) (*wire.BeginResponse, error) {
	c.asked.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestOnlyAFewSearchesOfAllRefsAreAtTheCatalogAtOnce(t *testing.T) {
	const callers = 50
	for source, wanted := range map[string]int32{"needle ref:*": wideRefsAtOnce, "needle ref:* -repo:o/r": wideRefsAtOnce, "needle ref:* repo:o/r": callers, "needle": callers} {
		synctest.Test(t, func(t *testing.T) {
			catalog := &busyCatalog{world: newWorld(4, 0)}
			s := New(Config{Catalog: catalog, Shards: catalog, Queue: admit.New()})
			var searches sync.WaitGroup
			defer searches.Wait()
			for i := range callers {
				request := &api.SearchRequest{Query: source, Limit: 20, TimeoutMS: 1000}
				searches.Go(func() { _, _ = s.Search(t.Context(), &wire.Credentials{User: fmt.Sprint(i)}, request, &blobList{}) })
			}
			synctest.Wait()
			require.Equal(t, wanted, catalog.asked.Load(), source)
		})
	}
}

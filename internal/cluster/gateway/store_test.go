package gateway

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/ingest"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/test/tier"
)

// mount is a gateway's way to the cluster's store, in whose place a test can put another.
type mount struct {
	*memstore.Store
	other atomic.Pointer[memstore.Store]
}

func (m *mount) current() objstore.Store {
	if other := m.other.Load(); other != nil {
		return other
	}
	return m.Store
}

func (m *mount) Put(ctx context.Context, cluster, kind string, begun uint64, data []byte) (string, error) {
	return m.current().Put(ctx, cluster, kind, begun, data)
}

func (m *mount) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return m.current().Get(ctx, name, offset, length)
}

// startWithMount returns a cluster whose gateway has just proved its store.
func startWithMount(t *testing.T) (*cluster, *mount) {
	m := new(mount)
	c := start(t, func(cfg *Config) {
		m.Store = cfg.Store.(*memstore.Store)
		cfg.Store, cfg.Trees = m, tree.NewStore(m, 1<<24)
		cfg.Ingester = ingest.New(ingest.Config{Catalog: cfg.Catalog, Blobs: cfg.Searcher, Store: m, Trees: cfg.Trees, Recent: bundle.NewRecent(1 << 24)})
	})
	c.push("c1", `{"path": "a", "content": "word"}`)
	return c, m
}

func TestNoPushIsAcknowledgedIntoAStoreThatWasSwapped(t *testing.T) {
	tier.Integration(t)
	c, m := startWithMount(t)
	wrong := memstore.New()
	m.other.Store(wrong)
	refuse := func() {
		answer := c.send("push", "o/new")
		require.Equal(t, http.StatusServiceUnavailable, answer.StatusCode)
		require.Contains(t, as[api.ErrorResponse](c, answer).Error.Message, "this object store isn't the cluster's")
	}
	refuse()
	strays := wrong.Names()
	refuse()
	require.Equal(t, strays, wrong.Names(), "no more code goes there")
	c.refused(api.CodeNotFound, root, "GET repos/o/new", "")

	// The store may be the same for every gateway, so a load balancer must go on sending searches.
	c.ok("", "GET /readyz", "")
	require.Len(t, as[api.SearchResponse](c, c.ok(root, "GET search?q=word&timeout_ms=10000", "")).Results, 1)

	m.other.Store(nil)
	require.Equal(t, http.StatusOK, c.send("push", "o/new").StatusCode)
}

func TestNoPushIsAcknowledgedIntoACopyOfTheStore(t *testing.T) {
	c, m := startWithMount(t)
	copied := memstore.New()
	for _, name := range m.Names() {
		if data, err := m.Get(t.Context(), name, 0, -1); err == nil {
			copied.Plant(name, data)
		}
	}
	m.other.Store(copied)
	require.Equal(t, http.StatusServiceUnavailable, c.send("push", "o/new").StatusCode)
	c.refused(api.CodeNotFound, root, "GET repos/o/new", "")
}

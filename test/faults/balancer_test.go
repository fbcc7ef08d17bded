//go:build linux && stress

package faults

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
)

// balancer is a load balancer that the test tells which gateway to spare. It never tries a request twice.
type balancer struct {
	URL      string
	backends []*backend
	turn     atomic.Uint64
}

type backend struct {
	gateway *harness.Member
	proxy   *httputil.ReverseProxy
	// inService is held for reading by each request, and for writing while the gateway is spared.
	inService sync.RWMutex
}

func newBalancer(t *testing.T, gateways []*harness.Member) *balancer {
	b := &balancer{}
	for _, gateway := range gateways {
		target, err := url.Parse(gateway.Admin.URL)
		require.NoError(t, err)
		proxy := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { harness.Forward(r, target) }, Transport: &http.Transport{DisableKeepAlives: true}}
		b.backends = append(b.backends, &backend{gateway: gateway, proxy: proxy})
	}
	server := httptest.NewServer(b)
	t.Cleanup(server.Close)
	b.URL = server.URL
	return b
}

func (b *balancer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	to := b.pick()
	defer to.inService.RUnlock()
	to.proxy.ServeHTTP(w, r)
}

func (b *balancer) pick() *backend {
	for {
		next := b.backends[b.turn.Add(1)%uint64(len(b.backends))]
		if next.inService.TryRLock() {
			return next
		}
	}
}

// without keeps requests from any gateway among some members while work runs.
func (b *balancer) without(members []*harness.Member, work func()) {
	for _, spared := range b.backends {
		for _, m := range members {
			if m == spared.gateway {
				spared.inService.Lock()
				defer spared.inService.Unlock()
			}
		}
	}
	work()
}

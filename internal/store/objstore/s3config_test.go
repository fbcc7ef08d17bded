package objstore_test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/test/tier"
)

// watch records the requests that reach the first host, which answers as usual.
func (s *fakeS3) watch() (last *atomic.Pointer[http.Request]) {
	last = new(atomic.Pointer[http.Request])
	s.hosts[0].fault.Store(new(fault(func(w http.ResponseWriter, r *http.Request, healthy http.HandlerFunc) {
		last.Store(r.Clone(r.Context()))
		healthy(w, r)
	})))
	return last
}

func (s *fakeS3) open(t *testing.T, change func(*objstore.S3Config)) objstore.Store {
	config := s.config
	change(&config)
	store, err := objstore.OpenS3(config)
	require.NoError(t, err)
	return store
}

func TestStoresUnderPrefixesAreApart(t *testing.T) {
	t.Parallel()
	s := newFakeS3(t, 1)
	stores, objects := map[string]objstore.Store{}, map[string]string{}
	for _, prefix := range []string{"", "team", "team/spur/", "team2"} {
		stores[prefix] = s.open(t, func(c *objstore.S3Config) { c.Prefix = prefix })
		objects[prefix] = archiveOnce(t, stores[prefix], []byte("under "+prefix))
	}
	_, err := s.backend.HeadObject("bucket", "team/spur/"+objects["team/spur/"])
	require.NoError(t, err)
	for prefix, store := range stores {
		var listed []string
		collect := func(name string) error {
			listed = append(listed, name)
			return nil
		}
		require.NoError(t, store.ListArchive(t.Context(), collect))
		require.NoError(t, store.List(t.Context(), collect))
		got, err := store.Get(t.Context(), objects[prefix], 0, -1)
		require.NoError(t, err)
		require.Equal(t, "under "+prefix, string(got))
		require.NoError(t, store.Delete(t.Context(), objects[prefix]))
		require.NoError(t, store.List(t.Context(), collect))
		require.Equal(t, []string{objects[prefix], objects[prefix]}, listed)
	}
}

func TestASessionTokenIsSent(t *testing.T) {
	t.Parallel()
	s := newFakeS3(t, 1)
	last := s.watch()
	put(t, s.open(t, func(c *objstore.S3Config) { c.SessionToken = "temporary" }), "c", []byte("content"))
	require.Equal(t, "temporary", last.Load().Header.Get("X-Amz-Security-Token"))
}

// The fake stands in as the proxy, so nothing leaves this machine.
func TestARegionalEndpointIsReachedThroughAProxy(t *testing.T) {
	s := newFakeS3(t, 1)
	var last atomic.Pointer[http.Request]
	s.hosts[0].fault.Store(new(fault(func(w http.ResponseWriter, r *http.Request, _ http.HandlerFunc) {
		last.Store(r.Clone(r.Context()))
		w.WriteHeader(http.StatusNoContent)
	})))
	for _, name := range []string{"HTTP_PROXY", "http_proxy"} {
		t.Setenv(name, s.config.Endpoints[0])
	}
	for _, name := range []string{"NO_PROXY", "no_proxy"} {
		t.Setenv(name, "")
	}
	store := s.open(t, func(c *objstore.S3Config) { c.Endpoints, c.Region = []string{"http://s3.eu-west-1.amazonaws.com"}, "" })
	require.NoError(t, store.Delete(t.Context(), "object"))
	require.Contains(t, last.Load().Host, ".eu-west-1.amazonaws.com")
	require.Contains(t, last.Load().Header.Get("Authorization"), "/eu-west-1/s3/")
}

func TestAThrottledPutBacksOffUnderNewNames(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	const refusals = 8
	s := newFakeS3(t, 1)
	var mu sync.Mutex
	names := map[string]bool{}
	s.hosts[0].fault.Store(new(fault(func(w http.ResponseWriter, r *http.Request, healthy http.HandlerFunc) {
		mu.Lock()
		names[r.URL.Path] = true
		refuse := len(names) <= refusals
		mu.Unlock()
		if refuse {
			readFaults["throttling"](w, r, healthy)
		} else {
			healthy(w, r)
		}
	})))
	put(t, s.store, "c", []byte("content"))
	require.Greater(t, s.hosts[0].requests.Load(), int64(refusals))
}

func TestASilentHostGetsFewRequests(t *testing.T) {
	t.Parallel()
	const calls = 300
	s := newFakeS3(t, 3)
	object := put(t, s.store, "c", []byte("content"))
	s.hosts[0].fault.Store(new(readFaults["silent"]))
	for range calls {
		_, err := s.store.Get(t.Context(), object, 0, -1)
		require.NoError(t, err)
	}
	require.Less(t, s.hosts[0].requests.Load(), int64(calls/10))
}

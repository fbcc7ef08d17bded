package ingest

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog"
	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/log/memlog"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// The roles' access keys, by which an endpoint tells their requests apart.
const byGateway, byLeader = "gateway", "leader"

// s3Cluster is real gateways and a real catalog, on one bucket that is served by several S3 endpoints.
type s3Cluster struct {
	fleet
	bucket    *s3mem.Backend
	endpoints []string
	catalog   unpacedCatalog
	// intercept, if set, sees each request first. It returns the handler that answers, or nil for the bucket's.
	intercept atomic.Pointer[func(s3Request) http.Handler]
}

// s3Request is a request as one endpoint gets it.
type s3Request struct {
	*http.Request
	endpoint   int
	by, object string
}

// neverAnswer is an endpoint that is paused or cut off.
var neverAnswer = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body) // Only then does the server notice that the client has left.
	<-r.Context().Done()
	panic(http.ErrAbortHandler)
})

func newBucket(t testing.TB) (*s3mem.Backend, http.Handler) {
	bucket := s3mem.New()
	require.NoError(t, bucket.CreateBucket("bucket"))
	return bucket, gofakes3.New(bucket).Server()
}

// newS3Cluster returns once a first push has been acknowledged.
func newS3Cluster(t testing.TB, endpoints, gateways int) *s3Cluster {
	bucket, healthy := newBucket(t)
	c := &s3Cluster{fleet: fleet{cluster: newCluster(t)}, bucket: bucket}
	for i := range endpoints {
		server := httptest.NewServer(c.endpoint(i, healthy))
		t.Cleanup(func() {
			server.CloseClientConnections()
			server.Close()
		})
		c.endpoints = append(c.endpoints, server.URL)
	}
	c.startCatalog()
	c.startEach(gateways, c.catalog, func() objstore.Store { return c.open(byGateway) })
	require.Eventually(t, func() bool { return c.pushNew(0, -1) == nil }, time.Minute, 10*time.Millisecond)
	return c
}

func (c *s3Cluster) endpoint(index int, healthy http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		request := s3Request{Request: r, endpoint: index, by: byGateway, object: path.Base(r.URL.Path)}
		if strings.Contains(r.Header.Get("Authorization"), "Credential="+byLeader) {
			request.by = byLeader
		}
		var handler http.Handler
		if intercept := c.intercept.Load(); intercept != nil {
			handler = (*intercept)(request)
		}
		if handler == nil {
			handler = healthy
		}
		handler.ServeHTTP(w, r)
	}
}

func (c *s3Cluster) open(role string) objstore.Store {
	store, err := objstore.OpenS3(objstore.S3Config{Endpoints: c.endpoints, Bucket: "bucket", AccessKey: role, SecretKey: "secret"})
	require.NoError(c.t, err)
	return store
}

func (c *s3Cluster) startCatalog() {
	trust, err := rpc.NewTrust(rpc.NewSecret())
	require.NoError(c.t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	address, pool, server := listener.Addr().String(), trust.NewPool(), trust.NewServer()
	replica := catalog.New(catalog.Config{
		Config: leader.Config{MinNodes: 1, SnapshotAge: time.Hour, ObjectAge: time.Hour, RebuildAfter: time.Hour},
		Dir:    c.t.TempDir(), Address: address, Log: memlog.New(), Store: c.open(byLeader), Shards: testShards, Replicas: 1, CheckpointEvery: time.Hour,
	})
	replica.Register(server)
	go func() { _ = server.Serve(listener) }() // It ends with the test.
	ended := make(chan error, 1)
	go func() { ended <- replica.Run(c.t.Context()) }()
	c.t.Cleanup(func() {
		c.intercept.Store(nil) // A leader that stops stores the end of its log.
		assert.NoError(c.t, <-ended)
		server.Stop()
		pool.Close()
	})
	c.catalog = unpacedCatalog{catalogclient.New(pool, []string{address})}
}

// pushNew creates a repository with one file of 4 KB, through a gateway.
func (c *s3Cluster) pushNew(gateway, repo int) error {
	content := strings.Repeat(objstore.NewName("bench", "file", 1), 140)
	_, err := c.gateways[gateway].Push(c.t.Context(), Sender{}, body(repoNumber(repo), inline("own", content)), "", false)
	return err
}

// unpacedCatalog holds no push back, though there are no shards to stage them.
type unpacedCatalog struct{ *catalogclient.Client }

func (c unpacedCatalog) GetRepo(ctx context.Context, req *wire.GetRepoRequest) (*wire.GetRepoResponse, error) {
	now, err := c.Client.GetRepo(ctx, req)
	if err == nil {
		now.PushRate, now.FloodRate, now.BulkRate = 1e6, 1e6, nil
	}
	return now, err
}

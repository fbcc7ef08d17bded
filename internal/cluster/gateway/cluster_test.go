package gateway

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/catalog"
	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/cluster/feeder"
	"github.com/spur-search/spur/internal/cluster/ingest"
	"github.com/spur-search/spur/internal/cluster/node"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/mcpserver"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/log/memlog"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/web"
	"github.com/spur-search/spur/internal/wire"
)

const (
	root = "the-admin-token"
	// patience bounds a wait for something that must happen. No test passes by being quick.
	patience = time.Minute
)

// cluster is a gateway in front of a real catalog and shard process, all in this process.
type cluster struct {
	*testing.T
	cfg      Config
	server   *Server
	url      string
	registry *prometheus.Registry
	logs     lockedBuffer

	trust                *rpc.Trust
	node                 node.Config
	stopNode, stopServer func()
}

type lockedBuffer struct {
	mu sync.Mutex
	bytes.Buffer
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.Buffer.Write(p)
}

func (b *lockedBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.Buffer.String()
}

// start returns a cluster that is ready. Each of changes edits the gateway's configuration first.
func start(t *testing.T, changes ...func(*Config)) *cluster {
	c := startWithoutShards(t, changes...)
	c.startNode()
	return c
}

func startWithoutShards(t *testing.T, changes ...func(*Config)) *cluster {
	return startKeeping(t, time.Hour, changes...)
}

// startKeeping is startWithoutShards, for a cluster that keeps its snapshots for this long.
func startKeeping(t *testing.T, snapshotAge time.Duration, changes ...func(*Config)) *cluster {
	trust, err := rpc.NewTrust(rpc.NewSecret())
	require.NoError(t, err)
	c := &cluster{T: t, trust: trust, registry: prometheus.NewRegistry()}
	pool, store, catalogAt, feederAt := trust.NewPool(), memstore.New(), c.listen(), c.listen()
	t.Cleanup(func() { pool.Close() })
	catalogServer := catalog.New(catalog.Config{
		Config: leader.Config{MinNodes: 1, SnapshotAge: snapshotAge, ObjectAge: time.Hour, RebuildAfter: time.Hour},
		Dir:    t.TempDir(), Address: catalogAt.Addr().String(), Log: memlog.New(), Store: store, Shards: 4, Replicas: 1, CheckpointEvery: time.Hour,
		DialTables: func(address string) wire.TablesClient { return wire.NewTablesClient(pool.Conn(address)) },
	})
	c.serve(catalogAt, catalogServer.Run, catalogServer.Register)
	catalogs := catalogclient.New(pool, []string{catalogAt.Addr().String()})
	shards, recent := fanout.NewRouter(pool), bundle.NewRecent(1<<24)
	own := feeder.New(feeder.Config{Address: feederAt.Addr().String(), Catalog: catalogs, Pool: pool, Store: store, Adopt: shards.Adopt, List: func([]string) {}})
	c.serve(feederAt, own.Run, func(server grpc.ServiceRegistrar) {
		own.Register(server)
		wire.RegisterBundlesServer(server, recent)
	})
	queue := admit.New()
	c.node = node.Config{Dir: t.TempDir(), Pool: pool, Store: store, Catalog: catalogs, CheckpointEvery: time.Hour}

	c.cfg = Config{
		Signer:  rpc.NewSigner("the cluster's secret"),
		Catalog: catalogs, Searcher: searcher.New(searcher.Config{Catalog: catalogs, Shards: shards, Queue: queue}), Queue: queue, Store: store, Trees: tree.NewStore(store, 1<<24),
		GatewayStays: func(context.Context, string) bool { return true },
		Survey:       shards.Survey, Admin: adminTokens(t), Log: slog.New(slog.NewTextHandler(&c.logs, nil)), Metrics: c.registry,
	}
	for _, change := range changes {
		change(&c.cfg)
	}
	if c.cfg.Ingester == nil {
		c.cfg.Ingester = ingest.New(ingest.Config{Catalog: c.cfg.Catalog, Blobs: c.cfg.Searcher, Store: store, Trees: c.cfg.Trees, Recent: recent, Holder: feederAt.Addr().String()})
	}
	public := c.listen()
	c.server, c.url = New(c.cfg), "http://"+public.Addr().String()
	c.server.Mount(mcpserver.Handler(c.server, "test"), web.Handler())
	c.stopServer = c.run(func(ctx context.Context) error { return c.server.Serve(ctx, public, nil, 0) })
	t.Cleanup(http.DefaultClient.CloseIdleConnections)
	return c
}

func (c *cluster) startNode() {
	at := c.listen()
	c.node.Self = &wire.Node{Name: "shard-0", Machine: "m0", Address: at.Addr().String()}
	n := node.New(c.node)
	c.stopNode = c.serve(at, n.Run, n.Register)
	c.eventually(func() bool { return c.call("", "GET /readyz", "").StatusCode == http.StatusOK })
}

func adminTokens(t *testing.T) *auth.AdminTokens {
	return adminTokensIn(t, filepath.Join(t.TempDir(), "admin-token"))
}

func adminTokensIn(t *testing.T, path string) *auth.AdminTokens {
	require.NoError(t, os.WriteFile(path, []byte(root), 0o600))
	tokens, err := auth.LoadAdminTokens(path)
	require.NoError(t, err)
	return tokens
}

func (c *cluster) listen() net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c, err)
	return listener
}

// run starts a task, which the end of the test stops if stop hasn't.
func (c *cluster) run(task func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		err := task(ctx)
		if ctx.Err() == nil {
			assert.NoError(c, err)
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	c.Cleanup(stop)
	return stop
}

func (c *cluster) serve(at net.Listener, task func(context.Context) error, register func(grpc.ServiceRegistrar)) (stop func()) {
	server := c.trust.NewServer()
	register(server)
	go func() { _ = server.Serve(at) }()
	return c.run(func(ctx context.Context) error {
		defer server.Stop()
		return task(ctx)
	})
}

func (c *cluster) eventually(holds func() bool) {
	c.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(10 * time.Millisecond) {
		require.True(c, time.Now().Before(deadline), "it never happened")
	}
}

type reply struct {
	*http.Response
	body []byte
}

// sessionParameter stands among call's headers for ?session=.
const sessionParameter = "?session"

// call sends "METHOD /path" with headers as name, value, and checks the answer against the OpenAPI description.
func (c *cluster) call(token, line, body string, headers ...string) reply {
	c.Helper()
	method, path, _ := strings.Cut(line, " ")
	if !strings.HasPrefix(path, "/") {
		path = "/api/v1/" + path
	}
	req, err := http.NewRequestWithContext(c.Context(), method, c.url+path, strings.NewReader(body))
	require.NoError(c, err)
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	for i := 0; i < len(headers); i += 2 {
		if headers[i] == sessionParameter {
			req.URL.RawQuery = strings.TrimPrefix(req.URL.RawQuery+"&session="+headers[i+1], "&")
			continue
		}
		req.Header.Set(headers[i], headers[i+1])
	}
	req.Host = req.Header.Get("Host")
	resp, err := http.DefaultClient.Do(req)
	require.NoError(c, err)
	defer resp.Body.Close()
	r := reply{Response: resp}
	r.body, err = io.ReadAll(resp.Body)
	require.NoError(c, err)
	c.requireDescribed(req, body, r)
	return r
}

// ok is call for a request that must succeed.
func (c *cluster) ok(token, line, body string, headers ...string) reply {
	c.Helper()
	r := c.call(token, line, body, headers...)
	require.Equal(c, http.StatusOK, r.StatusCode, "%s: %s", line, r.body)
	return r
}

// refused is call for a request that must fail with code.
func (c *cluster) refused(code, token, line, body string, headers ...string) reply {
	c.Helper()
	r := c.call(token, line, body, headers...)
	refusal := as[api.ErrorResponse](c, r).Error
	require.NotNil(c, refusal, "%s %.80s", line, body)
	require.Equal(c, code, refusal.Code, "%s %.80s: %s", line, body, r.body)
	require.Equal(c, refusal.Status(), r.StatusCode)
	return r
}

func as[T any](c *cluster, r reply) (v T) {
	c.Helper()
	require.NoError(c, json.Unmarshal(r.body, &v), "%s", r.body)
	return v
}

func (c *cluster) token(user string) string {
	return as[api.Token](c, c.ok(root, "POST tokens", `{"user": "`+user+`"}`)).Token
}

// push sends the whole tree of o/r, and waits until it is searchable.
func (c *cluster) push(commit string, lines ...string) {
	c.Helper()
	header, _ := json.Marshal(api.PushHeader{Repo: "o/r", Commit: commit, Full: true, Files: len(lines)})
	r := c.ok(root, "POST push?wait=true", string(header)+"\n"+strings.Join(lines, "\n"))
	require.Equal(c, api.PushResponse{Repo: "o/r", Commit: commit, Searchable: true}, as[api.PushResponse](c, r))
}

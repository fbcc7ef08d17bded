package gateway

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// floodSize is more calls than the queue lets one caller have in flight.
const floodSize = 300

// stuckCatalog keeps the calls of a flood until the test ends.
type stuckCatalog struct {
	Catalog
	end <-chan struct{}
	// While it is set, every token is the flood's but those with these hashes.
	spared atomic.Pointer[[]string]
	stuck  atomic.Int32
}

func (s *stuckCatalog) hold() {
	s.stuck.Add(1)
	<-s.end
}

func (s *stuckCatalog) isFloods(hash []byte) bool {
	spared := s.spared.Load()
	return spared != nil && len(hash) > 0 && !slices.Contains(*spared, string(hash))
}

// Identify is sure of no token, so that the flood's come to Begin.
func (s *stuckCatalog) Identify(ctx context.Context, req *wire.IdentifyRequest) (*wire.IdentifyResponse, error) {
	return unconfirmedCatalog{s.Catalog}.Identify(ctx, req)
}

func (s *stuckCatalog) Begin(ctx context.Context, req *wire.BeginRequest) (*wire.BeginResponse, error) {
	if s.isFloods(req.Credentials.GetTokenHash()) {
		s.hold()
	}
	return s.Catalog.Begin(ctx, req)
}

func (s *stuckCatalog) GetRepo(ctx context.Context, req *wire.GetRepoRequest) (*wire.GetRepoResponse, error) {
	if s.spared.Load() != nil {
		s.hold()
	}
	return s.Catalog.GetRepo(ctx, req)
}

func startForFlood(t *testing.T) (*cluster, *stuckCatalog) {
	catalog := &stuckCatalog{end: t.Context().Done()}
	c := start(t, func(cfg *Config) { catalog.Catalog = cfg.Catalog; cfg.Catalog = catalog })
	return c, catalog
}

// flood returns once each of its requests is in the catalog or in the queue.
func (s *stuckCatalog) flood(c *cluster, spared []string, line string, token func(int) string) {
	var hashes []string
	for _, secret := range spared {
		asToken, asCookie := auth.HashToken(secret), auth.Cookie(secret).Hash()
		hashes = append(hashes, string(asToken[:]), string(asCookie[:]))
	}
	s.spared.Store(&hashes)
	for i := range floodSize {
		c.begin(token(i), line, 0, "")
	}
	c.eventually(func() bool {
		return int(s.stuck.Load())+c.cfg.Queue.State().Waiting+c.server.door.writersPlaces.State().Waiting >= floodSize
	})
}

func TestAFloodWithARefusedTokenHoldsUpNoNewToken(t *testing.T) {
	c, catalog := startForFlood(t)
	valid := c.token("ann")
	dead := c.token("bob")
	c.ok(root, "DELETE tokens", `{"user": "bob"}`)
	c.refused(api.CodeUnauthenticated, dead, "GET session", "")
	catalog.flood(c, []string{valid}, "GET /api/v1/session", func(int) string { return dead })
	c.ok(valid, "GET session", "")
}

func TestAFloodOfMadeUpTokensHoldsUpNoNewToken(t *testing.T) {
	c, catalog := startForFlood(t)
	valid := c.token("ann")
	session := c.signIn(c.token("bob"))
	cookie := strings.TrimPrefix(session[1], auth.CookieName+"=")
	catalog.flood(c, []string{valid, cookie}, "GET /api/v1/session", func(int) string { return tokenPrefix + rand.Text() })
	c.ok(valid, "GET session", "")
	c.ok("", "GET session", "", session...)
}

func TestOnlyTokensThatAreRefusedWaitForATurnOfTheirAddress(t *testing.T) {
	c := start(t)
	valid := c.token("ann")
	whole, err := c.cfg.Queue.Enter(t.Context(), admit.RefusedTokens("127.0.0.1"), admit.Need{Work: time.Second, Local: true})
	require.NoError(t, err)
	defer whole.Leave()
	for range floodSize {
		c.begin(tokenPrefix+rand.Text(), "GET /api/v1/session", 0, "")
	}
	c.eventually(func() bool { return c.cfg.Queue.State().Waiting == floodSize })
	c.ok(valid, "GET session", "")
}

func TestAWrongTokenIsToldSoThoughItsAddressGetsNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := admit.New()
		server := New(Config{Catalog: &slowIdentifier{}, Searcher: neverAhead{}, Queue: queue, Admin: adminTokens(t), Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()})
		request := httptest.NewRequest(http.MethodGet, "http://localhost/api/v1/session", nil)
		request.Header.Set("Authorization", "Bearer expired")
		flood, err := queue.Enter(t.Context(), admit.RefusedTokens(addressOf(request, nil)), admit.Need{Work: time.Second, Local: true})
		require.NoError(t, err)
		defer flood.Leave()
		answer, began := httptest.NewRecorder(), time.Now()
		server.ServeHTTP(answer, request)
		require.Equal(t, http.StatusUnauthorized, answer.Code)
		require.Greater(t, time.Since(began), doorPatience, "it has waited for a turn")
	})
}

// unconfirmedCatalog has just started, and so judges no token.
type unconfirmedCatalog struct{ Catalog }

func (u unconfirmedCatalog) Identify(ctx context.Context, req *wire.IdentifyRequest) (*wire.IdentifyResponse, error) {
	resp, err := u.Catalog.Identify(ctx, req)
	for _, owner := range resp.GetOwners() {
		owner.Unsure = !owner.Live
	}
	return resp, err
}

func (u unconfirmedCatalog) Begin(ctx context.Context, req *wire.BeginRequest) (*wire.BeginResponse, error) {
	if len(req.Credentials.GetTokenHash()) > 0 {
		return nil, api.Errorf(api.CodeUnavailable, "Try again.", "the log may be an old copy")
	}
	return u.Catalog.Begin(ctx, req)
}

func TestALogThatMayBeAnOldCopyCallsNoTokenUnknown(t *testing.T) {
	c := start(t, func(cfg *Config) { cfg.Catalog = unconfirmedCatalog{cfg.Catalog} })
	c.refused(api.CodeUnavailable, tokenPrefix+rand.Text(), "GET session", "")
}

func TestAFloodFromATokenThatWritesWaitsInTheGateway(t *testing.T) {
	for name, token := range map[string]func(*cluster) string{
		"the admin": func(*cluster) string { return root },
		"a pusher": func(c *cluster) string {
			return as[api.Token](c, c.ok(root, "POST tokens", `{"user": "hook", "push": ["o"]}`)).Token
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, catalog := startForFlood(t)
			flooder := token(c)
			c.ok(flooder, "GET session", "")
			catalog.flood(c, []string{flooder}, "GET /api/v1/repos/o/r", func(int) string { return flooder })
			require.LessOrEqual(t, int(catalog.stuck.Load()), writersCalls/2, "the calls that the catalog has at once")
			c.ok(root, "DELETE tokens", `{"user": "hook"}`)
		})
	}
}

func TestAFloodOfPushesWaitsInTheGatewayForTheCheckOfItsToken(t *testing.T) {
	c, catalog := startForFlood(t)
	flooder := as[api.Token](c, c.ok(root, "POST tokens", `{"user": "hook", "push": ["o"]}`)).Token
	c.ok(flooder, "GET session", "")
	catalog.flood(c, nil, "POST /api/v1/push", func(int) string { return flooder })
	require.LessOrEqual(t, int(catalog.stuck.Load()), writersCalls/2, "the calls that the catalog has at once")
}

// laggingCatalog has every change wait for a push that never becomes searchable.
type laggingCatalog struct{ *stuckCatalog }

func (l laggingCatalog) Submit(context.Context, *wire.Command) (*wire.Result, error) {
	return &wire.Result{PushNumber: 1}, nil
}

func (l laggingCatalog) AwaitPush(context.Context, *wire.AwaitPushRequest) (*wire.Empty, error) {
	l.hold()
	return nil, context.Canceled
}

// silentLeader answers no write.
type silentLeader struct{ *stuckCatalog }

func (s silentLeader) Submit(context.Context, *wire.Command) (*wire.Result, error) {
	s.hold()
	return nil, context.Canceled
}

func TestAGrantThatWaitsHoldsNoPlace(t *testing.T) {
	for name, waiting := range map[string]func(*stuckCatalog) Catalog{
		"for a push":     func(s *stuckCatalog) Catalog { return laggingCatalog{s} },
		"for the leader": func(s *stuckCatalog) Catalog { return silentLeader{s} },
	} {
		t.Run(name, func(t *testing.T) {
			catalog := &stuckCatalog{end: t.Context().Done()}
			c := start(t, func(cfg *Config) { catalog.Catalog = cfg.Catalog; cfg.Catalog = waiting(catalog) })
			const grant = `{"public": true}`
			for i := range floodSize {
				c.begin(root, fmt.Sprint("PUT /api/v1/repos/o/r", i), len(grant), grant)
			}
			c.eventually(func() bool { return catalog.stuck.Load() == floodSize })
		})
	}
}

// silentCatalog answers no check of a token.
type silentCatalog struct {
	Catalog
	end <-chan struct{}
}

func (s silentCatalog) Identify(context.Context, *wire.IdentifyRequest) (*wire.IdentifyResponse, error) {
	<-s.end
	return nil, context.Canceled
}

type silentBegin struct{ searcher.Catalog }

func (silentBegin) Begin(ctx context.Context, req *wire.BeginRequest) (*wire.BeginResponse, error) {
	return lateRefusal{}.Begin(ctx, req)
}

// neverAhead leaves every new token to its usual check, as a searcher does in a flood.
type neverAhead struct{ Searcher }

func (neverAhead) BeginAhead(context.Context, *wire.Credentials, *api.SearchRequest) (*searcher.Begun, error) {
	return nil, nil
}

func TestTheCheckOfANewTokenKeepsToTheSearchsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := silentCatalog{end: t.Context().Done()}
		searches := searcher.New(searcher.Config{Catalog: silentBegin{}})
		server := New(Config{Catalog: catalog, Searcher: searches, Queue: admit.New(), Admin: adminTokens(t), Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()})
		for _, path := range []string{"/api/v1/search", "/api/v1/count"} {
			for _, request := range []*http.Request{
				httptest.NewRequest(http.MethodGet, "http://localhost"+path+"?q=word&timeout_ms=600", nil),
				httptest.NewRequest(http.MethodPost, "http://localhost"+path, strings.NewReader(`{"query": "word", "timeout_ms": 600}`)),
			} {
				request.Header.Set("Authorization", "Bearer new")
				answer, began := httptest.NewRecorder(), time.Now()
				server.ServeHTTP(answer, request)
				require.Equal(t, http.StatusServiceUnavailable, answer.Code)
				require.LessOrEqual(t, time.Since(began), 600*time.Millisecond)
			}
		}
	})
}

// lateRefusal is slow to say that it doesn't know a token, and then silent.
type lateRefusal struct{ Catalog }

func (lateRefusal) Identify(_ context.Context, req *wire.IdentifyRequest) (*wire.IdentifyResponse, error) {
	time.Sleep(400 * time.Millisecond)
	return &wire.IdentifyResponse{Owners: slices.Repeat([]*wire.TokenOwner{{Unsure: true}}, len(req.TokenHashes))}, nil
}

func (lateRefusal) Begin(ctx context.Context, _ *wire.BeginRequest) (*wire.BeginResponse, error) {
	<-ctx.Done()
	return nil, rpc.Unavailable("no catalog answered")
}

func TestTheRefusalOfATokenKeepsToTheSearchsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := New(Config{Catalog: lateRefusal{}, Searcher: neverAhead{}, Queue: admit.New(), Admin: adminTokens(t), Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()})
		request := httptest.NewRequest(http.MethodGet, "http://localhost/api/v1/search?q=word&timeout_ms=600", nil)
		request.Header.Set("Authorization", "Bearer new")
		answer, began := httptest.NewRecorder(), time.Now()
		server.ServeHTTP(answer, request)
		require.Equal(t, http.StatusServiceUnavailable, answer.Code)
		require.LessOrEqual(t, time.Since(began), 600*time.Millisecond)
	})
}

// slowTeams keeps every read of a team.
type slowTeams struct{ *stuckCatalog }

func (s slowTeams) GetTeam(context.Context, *wire.GetTeamRequest) (*wire.GetTeamResponse, error) {
	s.hold()
	return nil, context.Canceled
}

func TestFewRequestsHoldAWholeTeamAtOnce(t *testing.T) {
	const requests = 10
	var names []string
	for i := range identity.MembersAtOnce + 1 {
		names = append(names, fmt.Sprintf(`"u%d"`, i))
	}
	longChange := `{"remove": [` + strings.Join(names, ",") + "]}"
	for line, body := range map[string]string{"GET /api/v1/teams/t": "", "PATCH /api/v1/teams/t": longChange} {
		catalog := &stuckCatalog{end: t.Context().Done()}
		c := start(t, func(cfg *Config) { catalog.Catalog = cfg.Catalog; cfg.Catalog = slowTeams{catalog} })
		for range requests {
			c.begin(root, line, len(body), body)
		}
		c.eventually(func() bool { return int(catalog.stuck.Load())+c.server.door.teamsRoom.State().Waiting == requests })
		require.LessOrEqual(t, int(catalog.stuck.Load()), 2, line)
		c.ok(root, "PATCH teams/t", `{"remove": ["u1"]}`)
	}
}

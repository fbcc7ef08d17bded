package gateway

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
)

// floodSize is more calls than the queue lets one caller have in flight.
const floodSize = 300

// stuckCatalog keeps the calls of a flood until the test ends.
type stuckCatalog struct {
	Catalog
	end <-chan struct{}
	// While it is on, every token is the flood's but this one.
	spared atomic.Pointer[string]
	stuck  atomic.Int32
}

func (s *stuckCatalog) hold() {
	s.stuck.Add(1)
	<-s.end
}

func (s *stuckCatalog) Begin(ctx context.Context, req *wire.BeginRequest) (*wire.BeginResponse, error) {
	if spared, hash := s.spared.Load(), req.Credentials.GetTokenHash(); spared != nil && len(hash) > 0 && string(hash) != *spared {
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
func (s *stuckCatalog) flood(c *cluster, spared, line string, token func(int) string) {
	hash := hashToken(spared)
	s.spared.Store(new(string(hash[:])))
	for i := range floodSize {
		c.begin(token(i), line, 0, "")
	}
	c.eventually(func() bool { return int(s.stuck.Load())+c.cfg.Queue.State().Waiting >= floodSize })
}

func TestAFloodWithARefusedTokenHoldsUpNoNewToken(t *testing.T) {
	c, catalog := startForFlood(t)
	valid := c.token("ann")
	c.refused(api.CodeUnauthenticated, "dead", "GET session", "")
	catalog.flood(c, valid, "GET /api/v1/session", func(int) string { return "dead" })
	c.ok(valid, "GET session", "")
}

func TestAFloodOfMadeUpTokensHoldsUpNoNewToken(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a flood of made-up tokens gets a valid one from the same address 429 at its first use")
	c, catalog := startForFlood(t)
	valid := c.token("ann")
	catalog.flood(c, valid, "GET /api/v1/session", func(i int) string { return fmt.Sprint("made-up-", i) })
	c.ok(valid, "GET session", "")
}

func TestAFloodFromATokenThatWritesWaitsInTheGateway(t *testing.T) {
	for name, token := range map[string]func(*cluster) string{
		"the admin": func(*cluster) string { return root },
		"a pusher": func(c *cluster) string {
			return as[api.Token](c, c.ok(root, "POST tokens", `{"user": "hook", "push": ["o"]}`)).Token
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "nothing but its connections bounds the brief calls of the admin or a pusher")
			c, catalog := startForFlood(t)
			flooder := token(c)
			c.ok(flooder, "GET session", "")
			catalog.flood(c, flooder, "GET /api/v1/repos/o/r", func(int) string { return flooder })
			require.Less(t, int(catalog.stuck.Load()), floodSize, "the calls that the catalog has at once")
		})
	}
}

// silentCatalog answers no check of a token, and says how long each was given.
type silentCatalog struct {
	Catalog
	given chan time.Duration
}

func (s silentCatalog) Begin(ctx context.Context, req *wire.BeginRequest) (*wire.BeginResponse, error) {
	if len(req.Credentials.GetTokenHash()) == 0 {
		return s.Catalog.Begin(ctx, req)
	}
	deadline, _ := ctx.Deadline()
	s.given <- time.Until(deadline)
	return nil, api.Errorf(api.CodeUnavailable, "Try again.", "no catalog answers")
}

func TestTheCheckOfANewTokenKeepsToTheSearchsTimeout(t *testing.T) {
	given := make(chan time.Duration, 1)
	c := start(t, func(cfg *Config) { cfg.Catalog = silentCatalog{cfg.Catalog, given} })
	for _, route := range []string{"search", "count"} {
		c.refused(api.CodeUnavailable, "new", "GET "+route+"?q=word&timeout_ms=600", "")
		require.LessOrEqual(t, <-given, 600*time.Millisecond)
		c.refused(api.CodeUnavailable, "new", "POST "+route, `{"query": "word", "timeout_ms": 600}`)
		require.LessOrEqual(t, <-given, 600*time.Millisecond)
	}
}

package gateway

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

func TestTakeOversAndChangesOfTheClusterAreAudited(t *testing.T) {
	c := startAudited(t)
	for _, step := range []struct{ token, line, body, action, name string }{
		{c.tokenThatPushes(), "POST push", `{"repo": "o/r", "commit": "c", "full": true, "files": 0, "source": "ci", "take_over": true}`, "take_over", "o/r"},
		{root, "PATCH cluster", `{"replicas": 1}`, "resize", ""},
		{root, "POST machines/m9/drain", "", "drain", "m9"},
		{root, "POST etcd/move", "", "move_etcd", ""},
	} {
		entry := c.entryOf(c.call(step.token, step.line, step.body))
		require.Equal(t, []string{step.action, step.name}, []string{entry.Action, entry.Name})
	}
}

func TestARepositorysSettingsAreAuditedBeforeTheyAreSent(t *testing.T) {
	c := startAudited(t)
	c.restOf(c.token("u1"), "repos/o/r", func() { require.Contains(t, c.text(), "show_repo") })
}

func TestATokenThatWasRefusedForTheAuditLogDoesNotExist(t *testing.T) {
	c := startAudited(t)
	folder := filepath.Dir(c.path)
	require.NoError(t, os.Rename(folder, folder+".gone"))
	c.refused(api.CodeUnavailable, root, "POST tokens", `{"user": "ann"}`)
	require.Empty(t, as[api.TokenList](c.cluster, c.ok(root, "GET tokens", "")).Tokens)
}

func TestACookieIsNoSignInAtMCP(t *testing.T) {
	c := startAudited(t)
	headers := append(c.signIn(c.token("u1")), mcpHeaders...)
	require.Empty(t, c.refused(api.CodeUnauthenticated, "", "POST /mcp", toolCallOf(1, `{"query": "abc"}`), headers...).Cookies())
}

func TestAnotherSitesCallOfMCPIsRefusedAndAudited(t *testing.T) {
	c := startAudited(t)
	for _, request := range []string{"POST /mcp", "GET /mcp"} {
		answer := c.refused(api.CodeForbidden, c.token("u1"), request, "", "Origin", "http://other.example")
		require.Equal(t, "u1", c.entryOf(answer).User)
	}
}

func TestAToolCallsLineHasTheIDOfItsAnswer(t *testing.T) {
	c := startAudited(t)
	answer := c.ok("", "POST /mcp", toolCallOf(1, `{"query": "abc"}`), mcpHeaders...)
	require.Equal(t, "abc", c.entryOf(answer).Query)
}

// unreachable is a catalog that can be cut off.
type unreachable struct {
	Catalog
	isCut *atomic.Bool
}

func (u unreachable) GetRepo(ctx context.Context, req *wire.GetRepoRequest) (*wire.GetRepoResponse, error) {
	if u.isCut.Load() {
		return nil, rpc.Unavailable("no catalog answered: %v", "dial tcp 10.1.2.3:7001: connection refused")
	}
	return u.Catalog.GetRepo(ctx, req)
}

func TestOnlyTheAdminIsToldTheCauseOfAnOutage(t *testing.T) {
	var isCut atomic.Bool
	c := start(t, func(cfg *Config) { cfg.Catalog = unreachable{cfg.Catalog, &isCut} })
	others := []string{"", c.token("ann"), c.tokenThatPushes()}
	isCut.Store(true)
	for _, token := range others {
		answer := c.refused(api.CodeUnavailable, token, "GET repos/o/r", "")
		require.Contains(t, string(answer.body), "no catalog answered")
		require.NotContains(t, string(answer.body), "10.1.2.3")
	}
	c.eventually(func() bool { return strings.Contains(c.logs.String(), "10.1.2.3") })
	require.Contains(t, string(c.refused(api.CodeUnavailable, root, "GET repos/o/r", "").body), "10.1.2.3")
}

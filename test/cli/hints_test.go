//go:build integration

package cli_test

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
)

func TestHintsAndLongNames(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	push := func(repo string, contents files) {
		u.must("push", "--repo="+repo, "--wait", pushtest.Folder(t, t.TempDir(), contents).Path)
	}
	push("corp/bank", files{"web/a.go": "don't $HOME!\n"})

	t.Run("a suggestion can be pasted into a shell", func(t *testing.T) {
		for _, args := range [][]string{{"“don’t $HOME!”"}, {"--all", "don't filename:a.go"}, {"don't lang: go"}, {"--", "-file:b.go\tdon't"}} {
			out := u.run(append([]string{"search"}, args...)...)
			require.NotZero(t, out.ExitCode)
			suggestion := regexp.MustCompile(`^(?:spur: .+\n)+spur: try this query: (.+)\n$`).FindStringSubmatch(out.Stderr)
			require.NotNil(t, suggestion, out.Stderr)
			found, err := u.program("bash", "-c", `"$0" search `+suggestion[1], harness.Binary(t)).Output()
			require.NoError(t, err, suggestion[1])
			require.Equal(t, "corp/bank/web/a.go:1:don't $HOME!\n", string(found))
		}
	})

	t.Run("advice can't act on the terminal", func(t *testing.T) {
		for _, command := range []string{"search", "explain"} {
			out := u.run(command, "/[\x1b]2J/ file:x")
			require.Contains(t, out.Stdout+out.Stderr, `/[\x1b]2J/ path:x`)
			require.NotContains(t, out.Stdout+out.Stderr, "\x1b")
		}
	})

	t.Run("an agent gets the suggestion", func(t *testing.T) {
		call := u.agent(t)
		require.Regexp(t, `^Complete answer: 0 files.*\n- There is no repository corp/bnk .*\n- Try this query: HOME org:corp\n$`,
			call("search", map[string]any{"query": "HOME repo:corp/bnk"}))
		require.Regexp(t, `(?s)^invalid_query.*\nTry this query: /f\\\(/$`, call("search", map[string]any{"query": "/f(/"}))
	})

	t.Run("a long name ends where it says", func(t *testing.T) {
		push("corp/bank/web", files{"a.go": "inner $HOME\n"})
		u.awaitLines("HOME", "corp/bank/web//a.go:1:inner $HOME", "corp/bank/web/a.go:1:don't $HOME!")
		call := u.agent(t)
		require.Contains(t, call("search", map[string]any{"query": "inner org:corp"}), "repo=corp/bank/web path=\"a.go\"\n")
		require.Contains(t, call("read_file", map[string]any{"repo": "corp/bank/web", "path": "a.go"}), "1:inner")
		require.Contains(t, call("read_file", map[string]any{"repo": "corp/bank", "path": "web/a.go"}), "1:don't")
	})
}

// agent connects to MCP over HTTP as the admin, and returns a function that calls a tool.
func (u user) agent(t *testing.T) func(tool string, arguments map[string]any) string {
	transport := &mcp.StreamableClientTransport{Endpoint: u.URL + "/mcp", HTTPClient: &http.Client{Transport: bearer(u.AdminToken)}}
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(t.Context(), transport, nil)
	require.NoError(t, err)
	t.Cleanup(func() { _ = session.Close() })
	return func(tool string, arguments map[string]any) string {
		result, err := session.CallTool(t.Context(), &mcp.CallToolParams{Name: tool, Arguments: arguments})
		require.NoError(t, err)
		return result.Content[0].(*mcp.TextContent).Text
	}
}

func TestMCPOverHTTPRefusesForeignOriginsAndBadTokens(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	good, revoked := strings.TrimSpace(u.must("token", "create", "ann")), strings.TrimSpace(u.must("token", "create", "bob"))
	u.must("token", "revoke", "bob")
	for _, c := range []struct {
		method, origin, token string
		status                int
	}{
		{http.MethodPost, "", "", http.StatusOK},
		{http.MethodPost, "", good, http.StatusOK},
		{http.MethodPost, u.URL, u.AdminToken, http.StatusOK},
		{http.MethodPost, "https://elsewhere.example", good, http.StatusForbidden},
		{http.MethodPost, "null", "", http.StatusForbidden},
		{http.MethodGet, "https://elsewhere.example", "", http.StatusForbidden},
		{http.MethodPost, "", "nonsense", http.StatusUnauthorized},
		{http.MethodPost, "", revoked, http.StatusUnauthorized},
	} {
		const initialize = `{"jsonrpc": "2.0", "id": 1, "method": "initialize",
			"params": {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "test", "version": "1"}}}`
		request, err := http.NewRequestWithContext(t.Context(), c.method, u.URL+"/mcp", strings.NewReader(initialize))
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set("Accept", "application/json, text/event-stream")
		if c.origin != "" {
			request.Header.Set("Origin", c.origin)
		}
		response, err := bearer(c.token).RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, c.status, response.StatusCode, "%+v", c)
		require.Equal(t, c.status == http.StatusUnauthorized, strings.HasPrefix(response.Header.Get("WWW-Authenticate"), "Bearer"), "%+v", c)
	}
}

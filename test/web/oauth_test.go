//go:build integration

package web_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	mcpauth "github.com/modelcontextprotocol/go-sdk/auth"
	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/modelcontextprotocol/go-sdk/oauthex"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
)

func TestAnAgentNeedsOnlyTheURL(t *testing.T) {
	c, b := startWithMock(t, "--oauth-redirect", "https://a.example/back,https://b.example/back")
	agent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<!doctype html><title>Agent</title>") }))
	defer agent.Close()
	handler, err := mcpauth.NewAuthorizationCodeHandler(&mcpauth.AuthorizationCodeHandlerConfig{
		DynamicClientRegistrationConfig: &mcpauth.DynamicClientRegistrationConfig{
			Metadata: &oauthex.ClientRegistrationMetadata{ClientName: "<b>Agent", RedirectURIs: []string{agent.URL + "/back"}},
		},
		AuthorizationCodeFetcher: func(_ context.Context, args *mcpauth.AuthorizationArgs) (*mcpauth.AuthorizationResult, error) {
			b.navigate(args.URL)
			b.click(".provider")
			b.expectTexts(".consent strong", "<b>Agent")
			b.screenshot("consent")
			b.click(".consent .primary")
			b.expect("document.title", "Agent")
			back, err := url.ParseQuery(b.eval("location.search.slice(1)"))
			return &mcpauth.AuthorizationResult{Code: back.Get("code"), State: back.Get("state"), Iss: back.Get("iss")}, err
		},
	})
	require.NoError(t, err)
	transport := &mcp.StreamableClientTransport{Endpoint: c.URL + "/mcp", OAuthHandler: handler}
	session, err := mcp.NewClient(&mcp.Implementation{Name: "agent"}, nil).Connect(t.Context(), transport, nil)
	require.NoError(t, err)
	defer session.Close()
	result, err := session.CallTool(t.Context(), &mcp.CallToolParams{Name: "search", Arguments: map[string]any{"query": "classified"}})
	require.NoError(t, err)
	require.Contains(t, result.Content[0].(*mcp.TextContent).Text, "acme/secret")
	b.open("/tokens")
	b.expectTexts(".tokens td:first-child", "<b>Agent")
}

func TestLoginAndLogout(t *testing.T) {
	c, b := startWithMock(t, "--require-sign-in")
	home := t.TempDir()
	// With no PATH, it opens no browser of its own.
	spur := func(args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), harness.Binary(t), args...)
		cmd.Env = []string{"HOME=" + home, "TMPDIR=" + home, "XDG_RUNTIME_DIR=" + home, "PATH="}
		return cmd
	}
	says := func(input string, args ...string) string {
		cmd := spur(args...)
		cmd.Stdin = strings.NewReader(input)
		out, _ := cmd.CombinedOutput() // The words tell success from failure.
		return string(out)
	}
	logIn := func(button string) error {
		cmd := spur("login", c.URL+"/")
		stderr, err := cmd.StderrPipe()
		require.NoError(t, err)
		require.NoError(t, cmd.Start())
		lines := bufio.NewScanner(stderr)
		for !strings.HasPrefix(lines.Text(), c.URL) {
			require.True(t, lines.Scan())
		}
		b.navigate(lines.Text())
		b.click(button)
		b.expectSays("p", "return to the terminal")
		_, _ = io.Copy(t.Output(), stderr)
		return cmd.Wait()
	}
	b.open("/")
	b.click(".provider")
	b.expectTexts(".user", "ada")
	require.Error(t, logIn(".consent .deny"))
	require.Contains(t, says("", "search", "--server", c.URL, "classified"), "spur login "+c.URL)

	t.Log("A second login replaces the first one's token.")
	for range 2 {
		require.NoError(t, logIn(".consent .primary"))
	}
	require.Contains(t, says("", "search", "classified"), "acme/secret")
	require.Contains(t, says("", "search", "--server", c.URL, "classified"), "acme/secret")
	b.open("/tokens")
	b.expectCount(".tokens tbody tr", 1)
	var modes []os.FileMode
	require.NoError(t, filepath.Walk(home, func(_ string, info os.FileInfo, err error) error {
		if err == nil && info.Name() == "logins.json" {
			modes = append(modes, info.Mode())
		}
		return err
	}))
	require.Equal(t, []os.FileMode{0o600}, modes)

	t.Log("No other server gets the token.")
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusForbidden)
		fmt.Fprintf(w, `{"error": {"code": "forbidden", "message": "got [%s]"}}`, r.Header.Get("Authorization"))
	}))
	defer other.Close()
	require.Contains(t, says("", "search", "--server", other.URL, "classified"), "got []")

	require.Contains(t, says("", "logout"), "Logged out")
	b.reload()
	b.expectSays(".tokens", "You have no tokens")
	require.Contains(t, says("", "search", "classified"), "no server is named")

	require.Contains(t, says(c.AdminToken, "login", "--paste", c.URL), "no token of a user")
	token := harness.Run(t, c.AdminToken, "token", "create", "--server", c.URL, "host:17").Stdout
	require.Contains(t, says(token, "login", "--paste", c.URL), "Logged in")
	require.Contains(t, says("", "search", "classified"), "acme/secret")
}

//go:build integration

package cli_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
)

// bearer sends a token with each request, unless it is empty.
type bearer string

func (token bearer) RoundTrip(r *http.Request) (*http.Response, error) {
	if token != "" {
		r = r.Clone(r.Context())
		r.Header.Set("Authorization", "Bearer "+string(token))
	}
	return http.DefaultTransport.RoundTrip(r)
}

func TestAgentReadsWhatItsUserMay(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.must("push", "--repo=o/r", "--wait", pushtest.Folder(t, t.TempDir(), files{"a.go": "package a\n\nvar needle int\n"}).Path)
	u.must("repo", "set", "o/r", "--readers=user:ann")
	ann, bob := strings.TrimSpace(u.must("token", "create", "ann")), strings.TrimSpace(u.must("token", "create", "bob"))

	for token, mayRead := range map[string]bool{ann: true, bob: false, "": false} {
		stdio := u.command("mcp")
		stdio.Env = append(stdio.Env, "SPUR_TOKEN="+token)
		for _, transport := range []mcp.Transport{
			&mcp.CommandTransport{Command: stdio},
			&mcp.StreamableClientTransport{Endpoint: u.URL + "/mcp", HTTPClient: &http.Client{Transport: bearer(token)}},
		} {
			session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(t.Context(), transport, nil)
			require.NoError(t, err)
			call := func(tool string, arguments map[string]any) string {
				result, err := session.CallTool(t.Context(), &mcp.CallToolParams{Name: tool, Arguments: arguments})
				require.NoError(t, err)
				return result.Content[0].(*mcp.TextContent).Text
			}
			found := call("search", map[string]any{"query": "needle"})
			read := call("read_file", map[string]any{"repo": "o/r", "path": "a.go", "start_line": 3})
			if mayRead {
				require.Regexp(t, `^Complete answer: 1 file.*\n\nrepo=o/r path="a.go"\n3:var needle int\n$`, found)
				require.Equal(t, "3:var needle int\nThe file ends at line 3.\n", read)
			} else {
				require.Regexp(t, `^Complete answer: 0 files.*\n$`, found)
				require.Regexp(t, `^not_found`, read)
			}
			require.NoError(t, session.Close())
		}
	}
}

//go:build integration

package cli_test

import (
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
)

func TestGroupsFromTheCommandLineAndAnAgent(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.must("repo", "create", "o/web", "--topics=ui")
	for _, name := range []string{"o/pay-api", "o/pay-jobs", "o/web"} {
		u.must("push", "--repo="+name, "--wait", pushtest.Folder(t, t.TempDir(), files{"f": "needle " + name}).Path)
	}
	u.must("repo", "set", "o/pay-api", "o/pay-jobs", "--topics", "payments,go")
	require.Regexp(t, `topics +go, payments\n`, u.must("repo", "show", "o/pay-api"))
	require.Equal(t, "o/web/f\n", u.must("search", "-l", "needle", "topic:ui"))
	require.Equal(t, "o/pay-api/f\n", u.must("search", "-l", "needle topic:go -repo:o/*jobs"))
	require.Contains(t, u.run("repo", "set", "o/web", "--topics", "Front End").Stderr, "is not a topic")

	u.must("repo", "set", "o/web", "--topics=")
	cleared := u.run("search", "needle", "topic:ui")
	require.Equal(t, 1, cleared.ExitCode)
	require.Contains(t, cleared.Stderr, "No repository that you can read has the topic ui")

	session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(t.Context(), &mcp.CommandTransport{Command: u.command("mcp")}, nil)
	require.NoError(t, err)
	defer session.Close()
	call := func(tool string, arguments map[string]any) string {
		result, err := session.CallTool(t.Context(), &mcp.CallToolParams{Name: tool, Arguments: arguments})
		require.NoError(t, err)
		return result.Content[0].(*mcp.TextContent).Text
	}
	require.Contains(t, call("list_repos", map[string]any{}), "o/pay-api (private) topic:go topic:payments\n")
	require.Regexp(t, `^Complete answer: 2 files`, call("search", map[string]any{"query": "needle topic:payments repo:o/pay-*"}))
}

func TestASyncLeavesOutWhatIsExcludedAndDeletesNothing(t *testing.T) {
	t.Parallel()
	host, o := newMockHost(newUser(t).site(t), "github")
	host.create("api", "apiword", false)
	host.create("old-web", "webword", false)
	host.create("old-kept", "keptword", false)
	o.once()
	o.fails("no repository can match", "--exclude", "^acme/old")

	o.args = append(o.args, "--exclude", "ACME/old-*", "--exclude", "api")
	host.create("old-new", "newword", false)
	host.commit("api", "laterapi")
	host.commit("old-kept", "laterkept")
	host.setPrivate("old-web", true)
	o.once()
	o.finds(o.AdminToken, "webword OR keptword OR laterapi", "acme/api", "acme/old-kept", "acme/old-web")
	o.finds(o.AdminToken, "newword OR laterkept")
	o.finds(stranger, "webword OR keptword", "acme/old-kept")
	require.Contains(t, o.settings("acme/old-kept").SyncError, "--exclude")

	t.Log("One that the admin deletes stays away until it is no longer excluded.")
	o.must("repo", "delete", "acme/old-kept")
	o.once()
	o.finds(o.AdminToken, "keptword OR laterkept")
	o.args = o.args[:len(o.args)-4]
	o.once()
	o.finds(o.AdminToken, "newword OR laterkept", "acme/old-kept", "acme/old-new")
}

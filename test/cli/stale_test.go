//go:build integration

package cli_test

import (
	"context"
	"errors"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
)

func (u user) awaitStale(name string) {
	harness.Eventually(u.t, name+" to be stale", func(context.Context) error {
		if shown := u.must("repo", "show", name); !strings.Contains(shown, "stale, last checked") {
			return errors.New(shown)
		}
		return nil
	})
}

func TestAMirrorThatCannotReachItsSourceSaysSo(t *testing.T) {
	t.Parallel()
	u, root := newUser(t), pushtest.Folder(t, t.TempDir(), nil)
	pushtest.Init(t, root.Join("acme/api")).Commit(files{"a": "needle\n"})
	host := httptest.NewServer(pushtest.Backend(t, root.Path))
	defer host.Close()
	u.must("sync", "--once", "--public", host.URL+"/acme/api")
	require.Contains(t, u.must("repo", "list"), "up to date")
	require.NotContains(t, u.must("search", "--json", "needle"), "stale")

	require.NoError(t, os.RemoveAll(root.Join("acme")))
	require.Equal(t, 2, u.run("sync", "--once", "--stale-after=1ms", host.URL+"/acme/api").ExitCode)
	u.awaitStale("acme/api")
	require.Regexp(t, "stale, last checked .*not found", u.must("repo", "list"))
	require.Regexp(t, "(?s)acme/api is stale.*not found", u.must("status"))
	for _, command := range []string{"search", "count", "export"} {
		out := u.run(command, "needle")
		require.Zero(t, out.ExitCode, "the answer isn't partial")
		require.Contains(t, out.Stderr, "acme/api is stale")
		require.NotContains(t, u.run(command, "needle -org:acme").Stderr, "stale")
	}

	u.must("mirror", "retire", strings.Fields(u.must("mirror", "list"))[0])
	require.Empty(t, u.run("search", "needle").Stderr)
}

func TestAnEmptyOrAbsentOrgHoldsBackNoOtherSource(t *testing.T) {
	t.Parallel()
	host, o := newMockHost(newUser(t).site(t), "gitlab")
	others := []string{"--gitlab", strings.TrimSuffix(o.url, "acme") + "empty", "--gitlab", o.url + "-absent"}
	host.create("kept", "anyword", false)
	host.create("gone", "anyword", false)
	o.fails("acme-absent", others...)
	o.finds(stranger, "anyword", "acme/gone", "acme/kept")
	require.Contains(t, o.must("status"), "can't list "+o.url+"-absent")

	host.remove("gone")
	o.fails("empty lists no repository", others...)
	o.finds(o.AdminToken, "anyword", "acme/kept")
}

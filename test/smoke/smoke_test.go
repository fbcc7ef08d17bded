// Package smoke_test is the one test of a whole cluster that a plain `go test ./...` runs.
package smoke_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
)

func TestAPushIsFoundOnlyByItsReadersAndSurvivesACrash(t *testing.T) {
	cluster := harness.Up(t, "--nodes", "2")
	run := func(token string, args ...string) harness.Output {
		return harness.Run(t, token, append(args, "--server", cluster.URL)...)
	}
	asAdmin := func(args ...string) string {
		out := run(cluster.AdminToken, args...)
		require.Zero(t, out.ExitCode, out.Stderr)
		return strings.TrimSpace(out.Stdout)
	}
	search := func(token string) harness.Output { return run(token, "search", "--all", `/needle \d/`) }
	noMatch := harness.Output{ExitCode: 1}

	clone := pushtest.Init(t, t.TempDir())
	clone.Commit(pushtest.Files{"a.go": "needle 1\n"})
	asAdmin("push", "--repo", "acme/api", "--wait", clone.Path)
	ann := asAdmin("token", "create", "ann")
	require.Equal(t, noMatch, search(ann))

	asAdmin("repo", "set", "acme/api", "--readers", "user:ann")
	require.Equal(t, "acme/api/a.go:1:needle 1\n", search(ann).Stdout)
	require.Equal(t, noMatch.ExitCode, search("").ExitCode)

	clone.Commit(pushtest.Files{"a.go": "needle 2\n"})
	asAdmin("push", "--repo", "acme/api", "--wait", clone.Path)
	cluster.Crash()
	cluster.Start("--nodes", "2")
	require.Equal(t, "acme/api/a.go:1:needle 2\n", search(ann).Stdout)
}

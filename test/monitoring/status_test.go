//go:build integration

package monitoring_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestStatusShowsVersions(t *testing.T) {
	c := harness.Up(t, "--shards", "2", "--nodes", "2", "--replicas", "1")
	version := strings.TrimSpace(strings.TrimPrefix(harness.Run(t, "", "--version").Stdout, "spur version"))
	require.NotEmpty(t, version)
	status := harness.Run(t, c.AdminToken, "status", "--all", "--server", c.URL).Stdout
	require.Contains(t, status, "2 shard processes "+version)
	require.Equal(t, 5, strings.Count(status, version), "the gateway, the leader, that sum and two shard processes:\n%s", status)
}

func TestASlowSearchIsLoggedWithItsCallerAndWithoutItsQuery(t *testing.T) {
	c := harness.Up(t, "--shards", "1", "--nodes", "1", "--replicas", "1")
	require.NoError(t, c.Admin.PutRepo(t.Context(), "acme/api", contract.Settings{Public: true}))
	_, err := c.Admin.Push(t.Context(), contract.Push{Repo: "acme/api", Commit: "c1", Full: true, Wait: true, Files: []contract.File{{Path: "a", Content: "hunter2\n"}}})
	require.NoError(t, err)
	token, err := c.Admin.NewToken(t.Context(), "ann", 3600)
	require.NoError(t, err)

	// The search waits for the shard process, which sleeps for less than it takes to be given up.
	shard := c.Processes("shard")[0]
	shard.Pause(t)
	answered := make(chan error)
	go func() {
		_, err := c.Admin.As(token).Search(t.Context(), contract.Search{Query: "hunter2", TimeoutMS: 10_000})
		answered <- err
	}()
	time.Sleep(1500 * time.Millisecond)
	shard.Resume(t)
	require.NoError(t, <-answered)

	// The line passes through the supervisor, so it may reach the file after the answer has come.
	var log []byte
	harness.Eventually(t, "the search to be logged", func(context.Context) error {
		log, err = os.ReadFile(filepath.Join(c.Dir, "logs", "gateway-0.log"))
		if err == nil && !bytes.Contains(log, []byte("slow search")) {
			return errors.New("the log has no such line")
		}
		return err
	})
	require.Regexp(t, `"slow search" caller=user:ann .*slowest_process=shard-0`, string(log))
	require.NotContains(t, string(log), "hunter2")
	require.Regexp(t, `shard-0, .* user:ann +hunter2`, harness.Run(t, c.AdminToken, "status", "--slow", "--server", c.URL).Stdout)
}

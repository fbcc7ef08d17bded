//go:build stress

// Package recovery_test loses etcd, the caches and the object store of real clusters, and brings them back.
package recovery_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

var small = []string{"--shards", "2", "--nodes", "2"}

// churning makes checkpoints and collection run every few seconds.
var churning = []string{"--checkpoint-every", "1s", "--snapshot-age", "2s", "--object-age", "4s"}

// files is how many a commit has, which is enough to reach every shard.
const files = 20

// pushedAt is the date of every file, which all that follows must keep.
var pushedAt = time.Date(2025, time.March, 1, 0, 0, 0, 0, time.UTC)

// commitOf replaces a repository's files with ones that hold a word, which is also the commit's id.
func commitOf(repo, word string) contract.Push {
	full := contract.Push{Repo: repo, Commit: word, Full: true, Wait: true, Date: pushedAt}
	for i := range files {
		full.Files = append(full.Files, contract.File{Path: fmt.Sprintf("f%d.txt", i), Content: fmt.Sprintf("needle %s %s %d\n", word, repo, i)})
	}
	return full
}

// push returns once the commit is searchable.
func push(t *testing.T, admin *contract.Client, repo, word string) {
	t.Helper()
	harness.Eventually(t, "a push to "+repo, func(ctx context.Context) error {
		_, err := admin.Push(ctx, commitOf(repo, word))
		return err
	})
}

// requireSees waits for a complete answer, which must show exactly these REPO@WORD, each whole.
func requireSees(t *testing.T, client *contract.Client, want ...string) {
	t.Helper()
	requireFinds(t, client, "/^needle /", want...)
}

// requireFinds is requireSees for any query that finds those files.
func requireFinds(t *testing.T, client *contract.Client, query string, want ...string) {
	t.Helper()
	var page *contract.Page
	harness.Eventually(t, "a complete answer", func(ctx context.Context) (err error) {
		page, err = client.Search(ctx, contract.Search{Query: query, Limit: 1000, TimeoutMS: 10_000})
		if err == nil && page.Partial {
			err = fmt.Errorf("it has %+v", page.Coverage)
		}
		return err
	})
	got, wanted := map[string]int{}, map[string]int{}
	for _, result := range page.Results {
		at := result.Locations[0]
		require.Contains(t, result.Lines[0].Text, "needle "+at.Commit+" "+at.Repo)
		require.Equal(t, pushedAt, at.Date)
		got[at.Repo+"@"+at.Commit]++
	}
	for _, commit := range want {
		wanted[commit] = files
	}
	require.Equal(t, wanted, got)
}

func as(t *testing.T, admin *contract.Client, user string) *contract.Client {
	t.Helper()
	token, err := admin.NewToken(t.Context(), user, 3600)
	require.NoError(t, err)
	return admin.As(token)
}

func succeed(t testing.TB, args ...string) string {
	t.Helper()
	output := harness.Run(t, "", args...)
	require.Zero(t, output.ExitCode, "spur %v: %s", args, output.Stderr)
	return output.Stdout
}

func fail(t *testing.T, args ...string) string {
	t.Helper()
	output := harness.Run(t, "", args...)
	require.NotZero(t, output.ExitCode, "spur %v: %s", args, output.Stdout)
	return output.Stderr
}

// refusal returns what `spur up` says as it ends. It fails the test if the cluster starts instead.
func refusal(t *testing.T, dir string, args ...string) string {
	t.Helper()
	address := harness.FreeAddress(t)
	up := harness.NewWorkshop(t).Spawn("refused", slices.Concat([]string{"up", "--data", dir, "--listen", address, "--restart-after", "100ms"}, args)...)
	harness.Eventually(t, "spur up to refuse", func(ctx context.Context) error {
		require.Error(t, (&contract.Client{URL: "http://" + address}).Ready(ctx), "the cluster has started")
		if up.Alive() {
			return fmt.Errorf("it has said: %s", up.Output())
		}
		return nil
	})
	return up.Output()
}

func verify(t *testing.T, admin *contract.Client) {
	t.Helper()
	output := harness.Run(t, admin.Token, "verify", "--server", admin.URL)
	require.Zero(t, output.ExitCode, "spur verify: %s%s", output.Stdout, output.Stderr)
}

func glob(t *testing.T, parts ...string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(parts...))
	require.NoError(t, err)
	return paths
}

// lose removes what matches each pattern in a folder.
func lose(t *testing.T, dir string, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		paths := glob(t, dir, pattern)
		require.NotEmpty(t, paths, pattern)
		for _, path := range paths {
			require.NoError(t, os.RemoveAll(path))
		}
	}
}

// archived waits until a folder store has all that was answered so far, and returns the objects of its archive.
func archived(t *testing.T, store string) (objects []string) {
	t.Helper()
	before := glob(t, store, "_log", "*")
	harness.Eventually(t, "the archive to grow", func(context.Context) error {
		objects = glob(t, store, "_log", "*")
		// The first may have been begun before the call.
		if fresh := without(objects, before); len(fresh) < 2 {
			return fmt.Errorf("it has %d new objects", len(fresh))
		}
		return nil
	})
	return objects
}

// rewindArchive leaves the store as if it had refused every later object of the archive.
func rewindArchive(t *testing.T, store string, keep []string) {
	t.Helper()
	for _, path := range without(glob(t, store, "_log", "*"), keep) {
		require.NoError(t, os.Remove(path))
	}
}

func without(all, some []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(s string) bool { return slices.Contains(some, s) })
}

// awaitCollected waits until a file of a folder store is gone.
func awaitCollected(t *testing.T, path string) {
	t.Helper()
	harness.Eventually(t, "the collector", func(context.Context) error {
		if _, err := os.Stat(path); err == nil {
			return fmt.Errorf("%s is still there", path)
		}
		return nil
	})
}

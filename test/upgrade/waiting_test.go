//go:build integration

package upgrade_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// tokenLife is the longest that a token may have.
const tokenLife = 10 * 365 * 24 * time.Hour

// leaveWaiting stores tokens in the cluster's folder, and crashes it with pushes that are only acknowledged.
func leaveWaiting(t *testing.T, c *harness.Cluster) {
	ctx := t.Context()
	expiry := time.Now().Add(tokenLife).Format(time.DateOnly)
	require.NoError(t, os.WriteFile(filepath.Join(c.Dir, "tokens-expire"), []byte(expiry), 0o600))
	for _, user := range []string{"ada", "bob", "eve"} {
		token, err := c.Admin.NewToken(ctx, user, int(tokenLife.Seconds()))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(c.Dir, user+"-token"), []byte(token), 0o600))
	}
	_, err := c.Admin.JSON(ctx, http.MethodDelete, "/api/v1/tokens", map[string]string{"user": "eve"})
	require.NoError(t, err)
	require.NoError(t, c.Admin.PutTeam(ctx, "core", "ada", "bob"))
	require.NoError(t, c.Admin.PutRepo(ctx, "acme/late", contract.Settings{Readers: []string{"team:core"}}))
	push(t, c, "acme/late", "", "d1", firstLate)
	require.NoError(t, c.Admin.PutTeam(ctx, "core", "ada"))
	harness.Eventually(t, "a crash with three pending pushes", func(context.Context) error { return crashWithPending(t, c) })
}

var firstLate = contract.File{Path: "a.txt", Content: "waiting 1\n"}

// crashWithPending races the leader, which gives a paused shard process only seconds before it publishes without it.
// If a busy machine loses that race, it undoes the pushes and returns an error.
func crashWithPending(t *testing.T, c *harness.Cluster) error {
	ctx := t.Context()
	send := func(repo, base, commit string, files ...contract.File) {
		_, err := c.Admin.Push(ctx, contract.Push{Repo: repo, Base: &base, Commit: commit, Full: base == "", Files: files})
		require.NoError(t, err)
	}
	require.NoError(t, c.Admin.PutRepo(ctx, "acme/first", contract.Settings{Readers: []string{"user:bob"}}))
	shard := c.Processes("shard")[0]
	shard.Pause(t)
	send("acme/late", "d1", "d2", contract.File{Path: "a.txt", Content: "waiting 2\n"}, contract.File{Path: "b.rs", Content: "fn waiting() {}\n"})
	send("acme/late", "d2", "d3", contract.File{Path: "c.txt", Content: "waiting 1\n"})
	send("acme/first", "", "e1", contract.File{Path: "a.txt", Content: "waiting first\n"})
	status, err := c.Admin.Status(ctx)
	require.NoError(t, err)
	if status.PendingPushes == 3 {
		c.Crash()
		return nil
	}
	shard.Resume(t)
	require.NoError(t, c.Admin.DeleteRepo(ctx, "acme/first"))
	push(t, c, "acme/late", "d3", "d1", firstLate, contract.File{Path: "b.rs", Delete: true}, contract.File{Path: "c.txt", Delete: true})
	harness.AwaitSettled(t, c.Admin)
	return fmt.Errorf("%d were pending", status.PendingPushes)
}

// checkWaiting searches with the tokens that leaveWaiting stored. The oldest folder has none.
func checkWaiting(t *testing.T, c *harness.Cluster) {
	date, err := os.ReadFile(filepath.Join(c.Dir, "tokens-expire"))
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	expiry, err := time.Parse(time.DateOnly, string(date))
	require.NoError(t, err)
	as := func(user string) *contract.Client {
		// Once the stored tokens have expired, the rest can still be checked with new ones.
		if user != "eve" && time.Until(expiry) < 24*time.Hour {
			token, err := c.Admin.NewToken(t.Context(), user, 3600)
			require.NoError(t, err)
			return c.Admin.As(token)
		}
		token, err := os.ReadFile(filepath.Join(c.Dir, user+"-token"))
		require.NoError(t, err)
		return c.Admin.As(string(token))
	}
	late := []string{"acme/late@d3 a.txt:1:waiting 2", "acme/late@d3 b.rs:1:fn waiting() {}", "acme/late@d3 c.txt:1:waiting 1"}
	require.Equal(t, late, find(t, as("ada"), "waiting"))
	require.Equal(t, late[1:2], find(t, as("ada"), "waiting lang:rust"))
	require.Equal(t, []string{"acme/first@e1 a.txt:1:waiting first"}, find(t, as("bob"), "waiting"))
	require.Empty(t, find(t, c.Admin.As(""), "waiting"))
	_, err = as("eve").Export(t.Context(), "waiting")
	require.Equal(t, http.StatusUnauthorized, contract.StatusOf(err), "a revoked token")

	// A team that the earlier release stored takes a change.
	require.NoError(t, c.Admin.PutTeam(t.Context(), "core", "bob"))
	require.Empty(t, find(t, as("ada"), "waiting"))
	require.Len(t, find(t, as("bob"), "waiting"), 4)
}

// The kills come later and later, from before etcd is up until after the migration.
func TestUpgradeSurvivesKills(t *testing.T) {
	for _, path := range released {
		for name, lost := range map[string][]string{"whole": nil, "only etcd and objects": caches} {
			t.Run(filepath.Base(path)+"/"+name, func(t *testing.T) {
				t.Parallel()
				c := unpack(t, path, lost)
				killRepeatedly(c)
				c.Start()
				awaitUpgrade(t, c)
				check(t, c)
			})
		}
	}
}

func killRepeatedly(c *harness.Cluster) {
	for life := 100 * time.Millisecond; life < 3*time.Second; life += life / 4 {
		c.Launch()
		time.Sleep(life)
		c.Crash()
	}
}

// The log then has entries of both formats, and the shards' checkpoints are still the earlier release's.
func TestCachesWipedJustAfterTheUpgradeAreRebuilt(t *testing.T) {
	for _, path := range released {
		for name, lost := range map[string][]string{"replica": {"shard-0"}, "catalog": {"catalog-0"}, "both": caches} {
			t.Run(filepath.Base(path)+"/"+name, func(t *testing.T) {
				t.Parallel()
				c := open(t, path, nil)
				awaitUpgrade(t, c)
				c.Crash()
				wipe(t, c, lost)
				c.Start()
				awaitUpgrade(t, c)
				check(t, c)
			})
		}
	}
}

// Shard processes stop a cluster whose log lacks what they have seen. An earlier release's entries must never look so.
func TestRestartsJustAfterTheUpgradeAreNotTakenForARollback(t *testing.T) {
	for _, path := range released {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			c := open(t, path, nil)
			require.NoError(t, c.Stop(syscall.SIGTERM))
			require.FileExists(t, filepath.Join(c.Dir, "shard-0", "seen"))
			c.Start()
			awaitUpgrade(t, c)
			check(t, c)
		})
	}
}

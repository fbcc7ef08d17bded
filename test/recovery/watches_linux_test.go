//go:build stress

package recovery_test

import (
	"context"
	"net/http"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestAWatchOutlivesWipedCachesASplitARecoveryAndABackup(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "2", "--nodes", "2")
	require.NoError(t, c.Admin.PutRepo(t.Context(), "o/a", contract.Settings{Readers: []string{"user:ann"}}))
	require.NoError(t, c.Admin.PatchRepo(t.Context(), "o/a", contract.Patch{"history": "readers"}))
	head := ""
	commit := func(id string) {
		harness.PushSearchable(t, c.Admin, contract.Push{Repo: "o/a", Commit: id, Base: &head, Full: true, FastForward: head != ""})
		patches := []contract.File{{Path: "a", Content: "@@ -0,0 +1 @@\n+needle " + id + "\n"}}
		_, err := c.Admin.PushHistory(t.Context(), contract.HistoryPush{Repo: "o/a", Commit: id, Base: head, Wait: true, Commits: []contract.Commit{{ID: id, Parent: head, Patches: patches}}})
		require.NoError(t, err)
		head = id
	}
	commit("before")
	watch, err := as(t, c.Admin, "ann").AddWatch(t.Context(), "needle")
	require.NoError(t, err)
	hears := func(cursor string, want ...string) *contract.Events {
		t.Helper()
		page := awaitEvents(t, as(t, c.Admin, "ann"), watch.ID, cursor)
		var got []string
		for _, event := range page.Events {
			got = append(got, event.Commit)
		}
		require.Equal(t, want, got)
		return page
	}
	commit("first")
	first := hears("", "first")
	commit("unread")

	require.NoError(t, c.Stop(syscall.SIGTERM))
	lose(t, c.Dir, "catalog-0", "shard-*")
	c.Start()
	require.NoError(t, c.Admin.Resize(t.Context(), 3))
	harness.AwaitShards(t, c.Admin, 3)
	hears(first.Cursor, "unread")
	_, err = c.Admin.Feed(t.Context(), watch)
	require.NoError(t, err)

	require.NoError(t, c.Stop(syscall.SIGTERM))
	lose(t, c.Dir, "etcd-0", "catalog-0", "shard-*")
	succeed(t, "recover", "--data", c.Dir, "--accept-loss")
	c.Start()
	commit("recovered")
	require.Equal(t, first.Events[0].ID, hears("", "first", "unread", "recovered").Events[0].ID)
	_, err = as(t, c.Admin, "ann").Events(t.Context(), watch.ID, first.Cursor, 10)
	require.Equal(t, http.StatusGone, contract.StatusOf(err))
	_, err = c.Admin.Feed(t.Context(), watch)
	require.Equal(t, http.StatusNotFound, contract.StatusOf(err), "a lost entry may have ended it")

	backup := filepath.Join(t.TempDir(), "backup")
	succeed(t, "backup", "--data", c.Dir, "--to", backup)
	c.Crash()
	c = restore(t, backup)
	commit("restored")
	hears("", "first", "unread", "recovered", "restored")
}

// awaitEvents waits out missing shards, as a follower does.
func awaitEvents(t *testing.T, caller *contract.Client, id, cursor string) (page *contract.Events) {
	harness.Eventually(t, "a watch's events", func(ctx context.Context) (err error) {
		page, err = caller.Events(ctx, id, cursor, 10)
		return err
	})
	return page
}

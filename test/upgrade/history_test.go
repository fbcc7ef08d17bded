//go:build integration

package upgrade_test

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
)

// The last release gave side commits their merge's date, and left out merges inside branches.
func TestTheLastReleasesHistoryIsPutRightWithNoNewEvent(t *testing.T) {
	t.Parallel()
	on := func(day int) time.Time { return time.Date(2025, time.March, day, 0, 0, 0, 0, time.UTC) }
	repo := pushtest.Init(t, filepath.Join(t.TempDir(), "acme/api"))
	repo.At(on(1)).Commit(pushtest.Files{"first": "key\n"})
	repo.Git("switch", "-c", "side")
	repo.At(on(2)).Commit(pushtest.Files{"side": "key\n"})
	repo.Git("switch", "main")
	repo.At(on(3)).Commit(nil)
	repo.Git("switch", "side")
	repo.Git("merge", "--no-commit", "main")
	repo.At(on(4)).Commit(pushtest.Files{"inner": "key\n"})
	repo.Git("switch", "main")
	repo.At(on(9)).Git("merge", "--no-ff", "--message=Merge", "side")
	repo.At(on(9)).Commit(pushtest.Files{"last": "key\n"})

	c := harness.NewCluster(t)
	c.Binary = harness.LastBinary(t)
	c.Start()
	push := func(binary string) {
		cmd := exec.CommandContext(t.Context(), binary, "push", "--wait", "--history=readers", "--server", c.URL, repo.Path)
		cmd.Env = append(cmd.Environ(), "SPUR_TOKEN="+c.AdminToken)
		said, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s", said)
	}
	admin, err := client.New(client.Config{Server: c.URL, Token: c.AdminToken})
	require.NoError(t, err)
	watch, err := admin.Watches().Add(t.Context(), "key")
	require.NoError(t, err)
	read := func(cursor string) (ids []string, next string) {
		page, err := admin.Watches().Events(t.Context(), watch.ID, api.EventsRequest{Cursor: cursor})
		require.NoError(t, err)
		for _, event := range page.Events {
			ids = append(ids, event.ID)
		}
		return ids, page.Cursor
	}
	push(c.Binary)
	ids, cursor := read("")

	require.NoError(t, c.Stop(syscall.SIGTERM))
	c.Binary = harness.Binary(t)
	c.Start()
	admin, err = client.New(client.Config{Server: c.URL, Token: c.AdminToken})
	require.NoError(t, err)
	harness.Eventually(t, "the upgrade to end", func(ctx context.Context) error {
		stored, err := admin.Repo(ctx, "acme/api")
		if err == nil && stored.HistoryChain == nil {
			return errors.New("the history has no chain")
		}
		return err
	})
	push(c.Binary)
	dates := map[string]time.Time{}
	_, err = admin.Export(t.Context(), "type:diff key before:2025-03-09", func(at *api.ExportFile) error {
		dates[at.Path] = at.Date
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, map[string]time.Time{"first": on(1), "side": on(2), "inner": on(4)}, dates)
	all, _ := read("")
	require.Equal(t, ids, all)

	// A rewrite hands on the arrivals of patches that have no record.
	repo.At(on(10)).Git("commit", "--amend", "--message=Amended")
	push(c.Binary)
	later, _ := read(cursor)
	require.Empty(t, later)
	repo.At(on(11)).Git("commit", "--amend", "--message=Amended again")
	push(c.Binary)
	later, _ = read(cursor)
	require.Empty(t, later)
	all, _ = read("")
	require.ElementsMatch(t, ids, all)
}

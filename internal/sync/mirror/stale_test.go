package mirror_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/tier"
)

func TestAFailingRemoteKeepsItsLastCheckThroughRestarts(t *testing.T) {
	tier.Integration(t)
	w := newWorld(t)
	w.repo("o/a", files{"f": "a"})
	w.repo("o/b", files{"f": "b"})
	w.list("o/a", "o/b")
	w.pass()
	checked := w.spur.Repo("o/b").LastChecked
	require.NotZero(t, checked)

	require.NoError(t, os.Rename(w.host.Join("o/b"), w.host.Join("away")))
	w.list("o/a", "o/b", "o/never")
	for range 2 {
		require.Error(t, w.once())
		require.Equal(t, checked, w.spur.Repo("o/b").LastChecked)
		require.Contains(t, w.spur.Repo("o/b").SyncError, "not found")
		require.True(t, w.spur.Repo("o/a").LastChecked.After(checked))
		require.Equal(t, "o/never", w.spur.Report(w.home.Join("urls")).Failing[0].Repo)
		w.loseCache()
	}

	require.NoError(t, os.Rename(w.host.Join("away"), w.host.Join("o/b")))
	w.spur.Share("o/a")
	w.list("o/b")
	w.pass()
	require.Empty(t, w.spur.Report(w.home.Join("urls")).Failing)
	require.True(t, w.spur.Repo("o/b").LastChecked.After(checked))
	require.Empty(t, w.spur.Repo("o/a").Sync, "what has left its list is no mirror")
}

func TestWhatLeavesAListThatHasMovedIsStale(t *testing.T) {
	w := newWorld(t)
	w.repo("o/a", files{"f": "a"})
	w.repo("o/b", files{"f": "b"})
	w.list("o/a", "o/b")
	w.pass()
	require.NoError(t, os.Rename(w.home.Join("urls"), w.home.Join("moved")))
	w.config.Sources = []string{w.home.Join("moved")}
	w.pass()
	checked := w.spur.Repo("o/b").LastChecked
	w.home.Write(files{"moved": w.url + "/o/a"})
	for range 2 {
		w.syncsTo("o/b", files{"f": "b"})
		require.Contains(t, w.spur.Repo("o/b").SyncError, "another sync")
		require.Equal(t, checked, w.spur.Repo("o/b").LastChecked)
	}
}

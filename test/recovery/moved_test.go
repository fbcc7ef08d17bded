//go:build stress

package recovery_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// stopAndMove puts a copy in the place of a cluster's store, and returns where the original now is.
func stopAndMove(t *testing.T, c *harness.Cluster) (original string) {
	require.NoError(t, c.Stop(syscall.SIGTERM))
	store, original := filepath.Join(c.Dir, "objects"), filepath.Join(t.TempDir(), "original")
	require.NoError(t, os.Rename(store, original))
	require.NoError(t, os.CopyFS(store, os.DirFS(original)))
	return original
}

func TestAStoreThatWasLeftAtAStopIsNeverCalledCurrent(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, small...)
	push(t, c.Admin, "o/a", "one")
	ada := as(t, c.Admin, "ada")
	old := stopAndMove(t, c)
	c.Start()
	push(t, c.Admin, "o/b", "later")
	require.NoError(t, c.Stop(syscall.SIGTERM))
	require.Contains(t, fail(t, "backup", "--data", c.Dir, "--store", old, "--to", filepath.Join(t.TempDir(), "backup")), "may lack writes")

	lose(t, c.Dir, "etcd-0", "catalog-0", "shard-*")
	require.Contains(t, fail(t, "recover", "--data", c.Dir, "--store", old), "this store is an old copy")
	succeed(t, "recover", "--data", c.Dir, "--store", old, "--accept-loss")
	c.Start()
	requireSees(t, c.Admin, "o/a@one")
	_, err := ada.Search(t.Context(), contract.Search{Query: "needle"})
	require.Equal(t, http.StatusUnauthorized, contract.StatusOf(err), "the lost writes may have revoked it")
}

func TestAnUnfinishedCopyIsRefusedUntilItIsFinished(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, small...)
	store := filepath.Join(c.Dir, "objects")
	push(t, c.Admin, "o/a", "one")
	archived(t, store)
	archived(t, store) // The push is no longer among the last.
	original := stopAndMove(t, c)
	bundle := glob(t, store, "??", "*.bundle.*")[0]
	require.NoError(t, os.Remove(bundle))

	require.Contains(t, fail(t, "adopt-store", "--data", c.Dir), "lacks "+filepath.Base(bundle))
	require.Contains(t, fail(t, "recover", "--data", c.Dir), "lacks "+filepath.Base(bundle))
	up := harness.NewWorkshop(t).Spawn("refused", "up", "--data", c.Dir, "--listen", harness.FreeAddress(t))
	harness.Eventually(t, "spur up to name what the copy lacks", func(context.Context) error {
		if !strings.Contains(up.Output(), "lacks "+filepath.Base(bundle)) {
			return fmt.Errorf("it has said: %s", up.Output())
		}
		return nil
	})
	up.Stop()

	finished := harness.CopyOfStore(t, original)
	require.Contains(t, succeed(t, "adopt-store", "--data", c.Dir, "--store", finished), "has every object")
	require.Empty(t, glob(t, finished, "_log", "*.adopted.*"), "no loss was accepted")
	c.Start()
	push(t, c.Admin, "o/b", "two")
	requireRebuilds(t, c, "o/a@one", "o/b@two")
}

func TestTheFolderOfAStoppedClusterProvesItsBackup(t *testing.T) {
	t.Parallel()
	for _, members := range []string{"1", "3"} {
		t.Run(fmt.Sprint(members, " of etcd"), func(t *testing.T) {
			t.Parallel()
			c := harness.Up(t, slices.Concat(small, []string{"--etcd-members", members, "--catalogs", members})...)
			backup := filepath.Join(t.TempDir(), "backup")
			push(t, c.Admin, "o/a", "one")
			require.NoError(t, c.Stop(syscall.SIGTERM))
			succeed(t, "backup", "--data", c.Dir, "--to", backup)
			requireSees(t, restore(t, backup).Admin, "o/a@one")
		})
	}
}

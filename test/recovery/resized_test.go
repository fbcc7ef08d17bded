//go:build stress

package recovery_test

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
)

func TestUpJudgesItsFlagsByTheShapeThatAResizeHasSet(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, small...)
	push(t, c.Admin, "o/a", "one")
	resize := harness.Run(t, c.Admin.Token, "resize", "--server", c.Admin.URL, "--shards", "4", "--replicas", "1")
	require.Zero(t, resize.ExitCode, resize.Stderr)

	for _, flags := range [][]string{{"--shards", "4", "--replicas", "1"}, {"--shards", "2", "--nodes", "1"}} {
		require.NoError(t, c.Stop(syscall.SIGTERM))
		c.Start(flags...)
		requireSees(t, c.Admin, "o/a@one")
	}
	require.Contains(t, c.Log(), "--shards 2 has no effect")
}

func TestUpKeepsItsFirstFlagsThoughItsCatalogsDiskIsLostOrOutdated(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, small...)
	push(t, c.Admin, "o/a", "one")
	backup := filepath.Join(t.TempDir(), "backup")
	succeed(t, "backup", "--data", c.Dir, "--to", backup)
	require.NoError(t, c.Admin.Resize(t.Context(), 4))
	restartAfter := func(fault func()) {
		require.NoError(t, c.Stop(syscall.SIGTERM))
		fault()
		c.Start(small...)
		requireSees(t, c.Admin, "o/a@one")
	}
	restartAfter(func() {})
	restartAfter(func() { lose(t, c.Dir, "catalog-0") })
	restartAfter(func() {
		lose(t, c.Dir, "objects")
		succeed(t, "recover", "--data", c.Dir, "--from", backup, "--accept-loss")
	})
}

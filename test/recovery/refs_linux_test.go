//go:build stress

package recovery_test

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestRefsOutliveARecoveryABackupAndAMove(t *testing.T) {
	t.Parallel()
	const dev, v1, gone = "o/a:refs/heads/dev", "o/a:refs/tags/v1", "o/a:refs/heads/gone"
	c := harness.Up(t, "--shards", "3", "--nodes", "2")
	require.NoError(t, c.Admin.PutRepo(t.Context(), "o/a", contract.Settings{Readers: []string{"user:ann"}}))
	for _, name := range []string{"o/a", dev, v1, gone} {
		push(t, c.Admin, name, "first")
	}
	require.NoError(t, c.Admin.DeleteRepo(t.Context(), gone))
	last := "first"
	requireWhole := func(admin *contract.Client, next string) {
		const query = "/^needle / ref:*"
		requireFinds(t, as(t, admin, "ann"), query, "o/a@first", v1+"@first", dev+"@"+last)
		requireFinds(t, as(t, admin, "bob"), query)
		requireSees(t, admin, "o/a@first")
		push(t, admin, dev, next)
		last = next
		verify(t, admin)
	}

	require.NoError(t, c.Stop(syscall.SIGTERM))
	lose(t, c.Dir, "etcd-0", "catalog-0", "shard-*")
	succeed(t, "recover", "--data", c.Dir, "--accept-loss")
	c.Start()
	requireWhole(c.Admin, "recovered")

	backup := filepath.Join(t.TempDir(), "backup")
	succeed(t, "backup", "--data", c.Dir, "--to", backup)
	c.Crash()
	c = restore(t, backup)
	requireWhole(c.Admin, "restored")

	require.NoError(t, c.Stop(syscall.SIGTERM))
	s := newSite(t, 3)
	s.replicas = "2"
	succeed(t, "move", "--data", c.Dir, "--to", s.store)
	s.start()
	requireWhole(s.admin, "moved")
}

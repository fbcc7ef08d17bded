//go:build stress

package recovery_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// splitting returns a cluster that is being rewritten, and has begun to double its shards.
func splitting(t *testing.T) (c *harness.Cluster, w *rewriter, stop func()) {
	c = harness.Up(t, slices.Concat(small, churning)...)
	push(t, c.Admin, "o/steady", "steady")
	w = &rewriter{admin: c.Admin}
	ctx, cancel := context.WithCancel(t.Context())
	var load errgroup.Group
	load.Go(func() error { return w.run(ctx) })
	stop = func() { cancel(); _ = load.Wait() }
	t.Cleanup(stop)
	awaitCollected(t, archived(t, filepath.Join(c.Dir, "objects"))[0])

	status, err := c.Admin.Status(t.Context())
	require.NoError(t, err)
	require.NoError(t, c.Admin.Resize(t.Context(), 2*status.Shards.Total))
	harness.AwaitSplit(t, c.Admin, "a split to begin", func(s *contract.Status) bool { return s.Shards.Split.Shards > 0 })
	return c, w, stop
}

func requireGrows(t *testing.T, c *harness.Cluster) {
	status, err := c.Admin.Status(t.Context())
	require.NoError(t, err)
	require.NotNil(t, status.Shards.Split)
	harness.AwaitGrown(t, c.Admin)
	verify(t, c.Admin)
	for _, path := range glob(t, c.Dir, "logs", "shard-*.log") {
		log, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotContains(t, string(log), "found damage", "the store lacks a checkpoint of a parent or a half")
	}
}

func TestABackupInMidSplitRestoresAClusterThatFinishesIt(t *testing.T) {
	t.Parallel()
	for name, isSwitched := range map[string]bool{"as it begins": false, "after the switch": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, w, stop := splitting(t)
			if isSwitched {
				awaitSwitch(t, c)
			}
			backup := filepath.Join(t.TempDir(), "backup")
			least := w.answered.Load()
			succeed(t, "backup", "--data", c.Dir, "--to", backup)
			most := w.answered.Load() + 1
			stop()
			c.Crash()

			restored := restore(t, backup)
			requireOneMoment(t, restored, least, most)
			requireGrows(t, restored)
			requireOneMoment(t, restored, least, most)
		})
	}
}

func awaitSwitch(t *testing.T, c *harness.Cluster) {
	harness.AwaitSplit(t, c.Admin, "the switch", func(s *contract.Status) bool { return s.Shards.Total == s.Shards.Target })
}

func TestALogThatIsLostInMidSplitIsRecoveredAndTheSplitEnds(t *testing.T) {
	t.Parallel()
	c, w, stop := splitting(t)
	awaitSwitch(t, c)
	stop()
	least := w.answered.Load()
	require.NoError(t, c.Stop(syscall.SIGTERM))
	lose(t, c.Dir, "etcd-*")
	succeed(t, "recover", "--data", c.Dir, "--accept-loss")
	c.Start()
	requireGrows(t, c)
	requireOneMoment(t, c, least, least+1)
}

//go:build stress

package recovery_test

import (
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

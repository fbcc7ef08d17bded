//go:build stress

package recovery_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/procattr"
	"github.com/spur-search/spur/test/harness"
)

func TestASupervisorDoesNotRepeatTheOverrideForAnotherDisk(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, slices.Concat(small, []string{"--etcd-members", "3"})...)
	require.NoError(t, c.Stop(syscall.SIGTERM))
	up := exec.Command(harness.Binary(t), "up", "--data", c.Dir, "--listen", strings.TrimPrefix(c.URL, "http://"), "--restart-after", "100ms")
	up.Env, up.SysProcAttr = []string{"SPUR_UNCHECKED=true"}, procattr.Child()
	require.NoError(t, up.Start())
	defer func() {
		require.NoError(t, up.Process.Signal(syscall.SIGTERM))
		require.NoError(t, up.Wait())
	}()
	harness.Eventually(t, "/readyz", c.Admin.Ready)

	members := c.Processes("etcd")
	log := func() string {
		text, err := os.ReadFile(filepath.Join(c.Dir, "logs", members[0].Name+".log"))
		require.NoError(t, err)
		return string(text)
	}
	members[1].Pause(t)
	before := len(log())
	members[0].Wipe(t)
	harness.Eventually(t, "the emptied member to be held back", func(context.Context) error {
		said := log()[before:]
		require.NotContains(t, said, "starting unchecked")
		if !strings.Contains(said, "held back from voting") {
			return errors.New(said)
		}
		return nil
	})
}

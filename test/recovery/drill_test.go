//go:build stress

package recovery_test

import (
	"context"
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

func TestTheManualsDrill(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/recovery.md")
	require.NoError(t, err)
	_, script, found := strings.Cut(string(page), "```sh\n")
	require.True(t, found)
	script, _, _ = strings.Cut(script, "```")

	t.Run("folder", func(t *testing.T) {
		t.Parallel()
		drill(t, script)
	})
	t.Run("S3", func(t *testing.T) {
		t.Parallel()
		server := harness.NewS3(t)
		buckets := []string{"STORE=" + server.NewBucket(), "BACKUP=" + server.NewBucket(), "NEW_STORE=" + server.NewBucket()}
		drill(t, script, slices.Concat(server.Env, buckets, []string{"SPUR_S3_ENDPOINTS=" + server.Endpoints})...)
	})
}

func drill(t *testing.T, script string, env ...string) {
	dir, home, bin := harness.NewWorkshop(t).Dir, t.TempDir(), t.TempDir()
	require.NoError(t, os.Symlink(harness.Binary(t), filepath.Join(bin, "spur")))
	output, err := os.Create(filepath.Join(dir, "drill.log"))
	require.NoError(t, err)
	defer output.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.Patience)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-c", script)
	// With a home of its own, the drill's commands find no other test's cluster.
	shell.Env = append([]string{"PATH=" + bin + ":" + os.Getenv("PATH"), "HOME=" + home, "SPUR_LISTEN=" + harness.FreeAddress(t)}, env...)
	shell.Dir, shell.Stdout, shell.Stderr, shell.SysProcAttr = dir, output, output, procattr.Child()
	require.NoError(t, shell.Start())
	defer func() { _ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) }() // A drill that fails leaves its cluster running.
	require.NoError(t, shell.Wait())

	said, err := os.ReadFile(output.Name())
	require.NoError(t, err)
	for _, line := range []string{"refused, as it should be", "Recovered 1 repository", "This is a backup", "third came after the backup"} {
		require.Contains(t, string(said), line)
	}
}

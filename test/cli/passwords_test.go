//go:build integration

package cli_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
)

func TestNoCommandRepeatsTheLoginOfAURLThatItRefuses(t *testing.T) {
	t.Parallel()
	u, data := newUser(t), t.TempDir()
	const host = "127.0.0.1:1/acme/web"
	malformed := []string{"https://bot:ab/hunter2@" + host, "https://127.0.0.1:1/hunter2@" + host, "https://bot:hunter2#@" + host}
	run := func(line, address string) string {
		args := strings.Fields(strings.NewReplacer("URL", address, "DATA", data, "SERVER", u.URL).Replace(line))
		out := harness.Run(t, u.AdminToken, args...)
		require.Equal(t, 2, out.ExitCode, "%v: %s", args, out.Stderr)
		return out.Stdout + out.Stderr
	}
	for _, address := range append(malformed, "ssh://git:hunter2@"+host, "bot:hunter2@"+host, "https://bot:hunter2", "https://"+host+"?token=hunter2") {
		require.NotContains(t, run("sync --server SERVER --once --data DATA URL", address), "hunter2")
	}
	for _, address := range malformed {
		for _, line := range []string{
			"URL", "push --server SERVER URL", "status --server URL", "login URL", "sync --server URL --once --data DATA DATA",
			"sync --server SERVER --once --data DATA --gitea URL", "sync --server SERVER --once --data DATA --repo acme/web URL",
			"up --data DATA/up --listen 127.0.0.1:0 URL", "up --data DATA/up --listen 127.0.0.1:0 --public-url URL",
			"up --data DATA/up --listen 127.0.0.1:0 --store s3://bucket --s3-endpoints URL",
		} {
			require.NotContains(t, run(line, address), "hunter2", line)
		}
	}
	require.NotContains(t, run("up --data DATA/up --listen 127.0.0.1:0 --s3-endpoints SERVER --store URL", "s3://key:hunter2/x@bucket"), "hunter2")

	listed := harness.Run(t, u.AdminToken, "mirror", "list", "--server", u.URL).Stdout
	require.Contains(t, listed, "https://***@"+host)
	require.NotContains(t, listed, "hunter2")
	require.NoError(t, filepath.WalkDir(data, func(path string, _ fs.DirEntry, err error) error {
		content, _ := os.ReadFile(path) // A folder has none.
		require.NotContains(t, path+string(content), "hunter2")
		return err
	}))
}

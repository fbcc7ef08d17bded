//go:build integration

package cli_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
)

// startSync runs `spur sync` until stop is called.
func (u user) startSync(args ...string) (stop func()) {
	cmd := u.command(append([]string{"sync"}, args...)...)
	cmd.Stderr = u.t.Output()
	require.NoError(u.t, cmd.Start())
	return func() {
		require.NoError(u.t, cmd.Process.Signal(syscall.SIGTERM))
		require.NoError(u.t, cmd.Wait())
	}
}

func TestSync(t *testing.T) {
	t.Parallel()
	u, root := newUser(t), pushtest.Folder(t, t.TempDir(), nil)
	api, web := pushtest.Init(t, root.Join("acme/api")), pushtest.Init(t, root.Join("acme/web"))
	api.Commit(files{"a": "needle 1\n"})
	web.Commit(files{"w": "needle 2\n"})
	host := httptest.NewServer(pushtest.Backend(t, root.Path))
	defer host.Close()
	root.Write(files{"urls": host.URL + "/acme/api\n" + host.URL + "/acme/web\n", "secret": "s3cret\n"})
	u.must("sync", "--once", root.Join("urls"))
	require.Equal(t, 2, strings.Count(u.must("search", "needle"), "\n"))

	stop := u.startSync("--every=100ms", root.Join("urls"))
	api.Commit(files{"a": "needle 3\n"})
	root.Write(files{"urls": host.URL + "/acme/api\n"})
	u.awaitLines("needle", "acme/api/a:1:needle 3")
	stop()

	api.Commit(files{"a": "needle 4\n"})
	address := harness.FreeAddress(t)
	stop = u.startSync("--every=1h", "--webhook-listen", address, "--webhook-secret-file", root.Join("secret"), root.Join("urls"))
	u.awaitLines("needle", "acme/api/a:1:needle 4")
	api.Commit(files{"a": "needle 5\n"})
	harness.Eventually(t, "the webhook", func(ctx context.Context) error {
		body := strings.NewReader(`{"project": {"path_with_namespace": "acme/api"}}`)
		_, err := (&contract.Client{URL: "http://" + address}).Do(ctx, http.MethodPost, "/", body, http.Header{"X-Gitlab-Token": {"s3cret"}})
		return err
	})
	u.awaitLines("needle", "acme/api/a:1:needle 5")
	stop()

	host.Close()
	require.Equal(t, 2, u.run("sync", "--once", root.Join("urls")).ExitCode)
	require.Equal(t, "acme/api/a:1:needle 5\n", u.must("search", "needle"))
}

func TestPostReceiveHook(t *testing.T) {
	t.Parallel()
	u, bare, work := newUser(t), pushtest.Init(t, filepath.Join(t.TempDir(), "acme/api.git"), "--bare"), pushtest.Init(t, t.TempDir())
	require.NoError(t, os.MkdirAll(bare.Join("hooks"), 0o755))
	require.NoError(t, os.WriteFile(bare.Join("hooks/post-receive"), []byte(u.must("hook")), 0o755))
	bare.Git("config", "spur.server", u.URL)
	tokenFile := filepath.Join(t.TempDir(), "push-token")
	require.NoError(t, os.WriteFile(tokenFile, []byte(u.must("token", "create", "hook", "--push", "acme,other")), 0o600))
	bare.Git("config", "spur.tokenFile", tokenFile)

	work.Commit(files{"a": "needle 1\n"})
	u.gitPush(work, bare)
	u.awaitLines("needle", "acme/api/a:1:needle 1")

	work.Git("mv", "a", "b")
	work.Commit(nil)
	u.gitPush(work, bare)
	u.awaitLines("needle", "acme/api/b:1:needle 1")

	bare.Git("config", "spur.repo", "other/name")
	require.NoError(t, os.Remove(bare.Join("spur-push.log")))
	require.NoError(t, os.Mkdir(bare.Join("spur-push.log"), 0o755)) // Not even root can write that.
	work.Commit(files{"a": "needle 2\n"})
	u.gitPush(work, bare)
	u.awaitLines("needle path:a repo:other/name", "other/name/a:1:needle 2")
}

func TestUpGoesOnFollowingWithANewAdminToken(t *testing.T) {
	t.Parallel()
	repo := pushtest.Init(t, filepath.Join(t.TempDir(), "acme/api"))
	repo.Commit(files{"a": "needle 1\n"})
	u := newUser(t, repo.Path)
	u.awaitLines("needle", "acme/api/a:1:needle 1")
	require.NoError(t, os.WriteFile(filepath.Join(u.Dir, "admin-token"), []byte("spur_"+strings.Repeat("NEW", 9)+"\n"), 0o600))
	harness.Eventually(t, "the old token to end", func(context.Context) error {
		if harness.Run(t, u.AdminToken, "status", "--server", u.URL).ExitCode == 0 {
			return errors.New("it still works")
		}
		return nil
	})
	repo.Commit(files{"a": "needle 2\n"})
	u.awaitLines("needle", "acme/api/a:1:needle 2")
}

//go:build integration

package cli_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
)

// resave rewrites a file with CRLF and a byte-order mark.
func resave(t *testing.T, path string, as encoding.Encoding) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	saved, err := as.NewEncoder().String(strings.ReplaceAll(string(text), "\n", "\r\n"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(saved), 0o600))
}

func TestSecretFilesAsWindowsSavesThem(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	s, utf16 := u.site(t), unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)

	t.Run("a token read by a shell", func(t *testing.T) {
		out := harness.Run(t, "\ufeff"+u.AdminToken+"\r", "status", "--server", u.URL)
		require.Zero(t, out.ExitCode, out.Stderr)
	})
	t.Run("the hook's token", func(t *testing.T) {
		s := u.site(t)
		s.home.Write(files{"token": u.AdminToken + "\n"})
		resave(t, s.home.Join("token"), utf16)
		bare := pushtest.Init(t, s.home.Join("windows/hook.git"), "--bare")
		require.NoError(t, os.MkdirAll(bare.Join("hooks"), 0o755))
		require.NoError(t, os.WriteFile(bare.Join("hooks/post-receive"), []byte(s.must("hook")), 0o755))
		bare.Git("config", "spur.server", u.URL)
		bare.Git("config", "spur.tokenFile", s.home.Join("token"))
		s.gitPush(s.repo("work", "hookword"), bare)
		s.awaitHolders(u.AdminToken, "hookword", "windows/hook")
	})
	t.Run("the webhook secret", func(t *testing.T) {
		s := u.site(t)
		s.repo("windows/api", "webhookword")
		s.home.Write(files{"secret": webhookSecret + "\n"})
		resave(t, s.home.Join("secret"), unicode.UTF8BOM)
		h := hooked{site: s, address: harness.FreeAddress(t)}
		defer s.startSync("--webhook-listen", h.address, "--webhook-secret-file", s.home.Join("secret"), s.list("windows/api"))()
		s.awaitHolders(u.AdminToken, "webhookword", "windows/api")
		h.gitlab(`{"project": {"path_with_namespace": "windows/api"}}`)
	})
	t.Run("the cluster's admin token", func(t *testing.T) {
		require.NoError(t, u.Stop(syscall.SIGTERM))
		resave(t, filepath.Join(u.Dir, "admin-token"), utf16)
		shop := harness.NewWorkshop(t)
		shop.Env = u.Env
		shop.Spawn("up", "up", "--data", u.Dir, "--listen", strings.TrimPrefix(u.URL, "http://"), s.repo("windows/up", "upword").Path)
		u.site(t).awaitLines("upword", "windows/up/f:1:upword")
	})
}

func TestSyncAsksForNoPassword(t *testing.T) {
	t.Parallel()
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("WWW-Authenticate", `Basic realm="git"`)
		w.WriteHeader(http.StatusUnauthorized)
	}))
	defer host.Close()
	s := newUser(t).site(t)
	require.NoError(t, os.WriteFile(s.home.Join("ask"), []byte("#!/bin/sh\ntouch \"$0.ran\"\n"), 0o755))
	s.setenv("GIT_ASKPASS", s.home.Join("ask"))
	s.setenv("SSH_ASKPASS", s.home.Join("ask"))
	require.Equal(t, 2, s.run("sync", "--once", host.URL+"/o/r").ExitCode)
	require.NoFileExists(t, s.home.Join("ask.ran"))
}

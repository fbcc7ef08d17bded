package git

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// withHome returns a repository whose git has only these files for settings.
func withHome(t *testing.T, files map[string]string) Repo {
	home := t.TempDir()
	for name, text := range files {
		require.NoError(t, os.WriteFile(filepath.Join(home, name), []byte(text), 0o600))
	}
	r := Repo{Dir: filepath.Join(home, "clone"), Protocols: "http:https", Env: []string{
		"HOME=" + home, "GIT_CONFIG_GLOBAL=" + filepath.Join(home, "gitconfig"), "GIT_CONFIG_NOSYSTEM=1",
	}}
	_, err := r.Run(t.Context(), "init", "--bare")
	require.NoError(t, err)
	return r
}

func TestALoginThatWentToAnotherHostIsNotTheRemotes(t *testing.T) {
	const login = "Basic Ym90OnNlY3JldA=="
	var hasSignedIn atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		isSignIn := strings.HasPrefix(r.Host, "localhost:")
		switch {
		case isSignIn && r.Header.Get("Authorization") != login:
			rw.Header().Set("WWW-Authenticate", `Basic realm="sign-in"`)
			rw.WriteHeader(http.StatusUnauthorized)
		case isSignIn && strings.HasPrefix(r.URL.Path, "/o/r/"):
			hasSignedIn.Store(true)
			http.Redirect(rw, r, "http://"+strings.Replace(r.Host, "localhost", "127.0.0.1", 1)+r.URL.RequestURI(), http.StatusFound)
		case !isSignIn && !hasSignedIn.Load():
			http.Redirect(rw, r, "http://"+strings.Replace(r.Host, "127.0.0.1", "localhost", 1)+r.URL.RequestURI(), http.StatusFound)
		default:
			rw.Header().Set("Content-Type", "application/x-git-upload-pack-advertisement")
			_, _ = io.WriteString(rw, "001e# service=git-upload-pack\n00000000")
		}
	}))
	defer server.Close()
	remote := server.URL
	r := withHome(t, map[string]string{".netrc": "machine localhost login bot password secret\n"})
	r.Env = append(r.Env, "no_proxy=*")

	require.Equal(t, login, r.LoginSentTo(t.Context(), strings.Replace(remote, "127.0.0.1", "localhost", 1)+"/its/own"))
	require.Empty(t, r.LoginSentTo(t.Context(), remote+"/o/r"))
	require.True(t, hasSignedIn.Load())
}

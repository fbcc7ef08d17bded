package forge

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// group is a GitLab group of three pages. trouble may answer a request in its place.
func group(t *testing.T, tokenFile string, trouble func(http.ResponseWriter, *http.Request) bool) *Org {
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if trouble(w, r) {
			return
		}
		page, _ := strconv.Atoi(r.FormValue("page"))
		if page < 3 {
			w.Header().Set("X-Next-Page", strconv.Itoa(page+1))
		}
		fmt.Fprintf(w, `[{"id": %d, "path_with_namespace": "acme/r%[1]d"}]`, page)
	}))
	t.Cleanup(host.Close)
	account, err := NewAccount(tokenFile)
	require.NoError(t, err)
	org, err := Open(GitLab, host.URL+"/acme", account)
	require.NoError(t, err)
	return org
}

func tokenFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestAPageThatFailsOnceIsAskedForAgain(t *testing.T) {
	for name, fail := range map[string]func(http.ResponseWriter){
		"502":      func(w http.ResponseWriter) { w.WriteHeader(http.StatusBadGateway) },
		"hangs up": func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
		"cut off":  func(w http.ResponseWriter) { fmt.Fprint(w, `[{"id": 3, `) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var failed atomic.Bool
			repos, err := group(t, "", func(w http.ResponseWriter, r *http.Request) bool {
				fails := r.FormValue("page") == "3" && !failed.Swap(true)
				if fails {
					fail(w)
				}
				return fails
			}).List(t.Context())
			require.NoError(t, err)
			require.Len(t, repos, 3)
		})
	}
}

func TestALastingFailureNamesItsRemedy(t *testing.T) {
	file := tokenFile(t, "hunter2")
	for _, c := range []struct {
		status       int
		file, remedy string
	}{
		{401, file, "doesn't accept the token in " + file + ", so put a new one there"},
		{401, "", "give a token with --host-token-file"},
		{403, file, "needs read_api and read_repository"},
		{404, file, "check the address, and that the token in " + file + " can see it"},
		{502, "", "the host or its proxy is failing"},
	} {
		_, err := group(t, c.file, func(w http.ResponseWriter, r *http.Request) bool {
			http.Error(w, fmt.Sprintf(`{"message": %q}`, r.Header.Get("Authorization")), c.status)
			return true
		}).List(t.Context())
		require.ErrorContains(t, err, c.remedy)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func TestANewTokenIsUsedWithoutARestart(t *testing.T) {
	file := tokenFile(t, "old")
	org := group(t, file, func(w http.ResponseWriter, r *http.Request) bool {
		hasEnded := r.Header.Get("Authorization") != "Bearer new"
		if hasEnded {
			w.WriteHeader(http.StatusUnauthorized)
		}
		return hasEnded
	})
	_, err := org.List(t.Context())
	require.Error(t, err)
	// A file that is being rewritten is empty for a moment.
	for _, text := range []string{"new\n", ""} {
		require.NoError(t, os.WriteFile(file, []byte(text), 0o600))
		_, err = org.List(t.Context())
		require.NoError(t, err)
		login, err := org.Login(t.Context(), "acme/r1")
		require.NoError(t, err)
		require.Equal(t, "oauth2:new", login.String())
	}
}

func TestAnEmptyTokenFileAsksForTheHostsToken(t *testing.T) {
	_, err := NewAccount(tokenFile(t, "\n"))
	require.ErrorContains(t, err, "that the code host has made")
	require.NotContains(t, err.Error(), "openssl")
}

package local_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cli/local"
)

func TestOnlyANoteWhoseWriterRunsCounts(t *testing.T) {
	dir := t.TempDir()
	crashed := filepath.Join(dir, "9-9.json")
	require.NoError(t, os.WriteFile(crashed, []byte(`{"url": "http://crashed"}`), 0o600))
	older, newer := local.Cluster{URL: "http://older"}, local.Cluster{URL: "http://newer"}
	withdrawOlder, err := local.Announce(dir, older)
	require.NoError(t, err)
	defer withdrawOlder()
	withdrawNewer, err := local.Announce(dir, newer)
	require.NoError(t, err)

	running, err := local.Running(dir)
	require.NoError(t, err)
	require.Equal(t, []local.Cluster{newer, older}, running)
	require.NoFileExists(t, crashed)

	withdrawNewer()
	running, err = local.Running(dir)
	require.NoError(t, err)
	require.Equal(t, []local.Cluster{older}, running)
}

func TestTheTokenGoesNowhereOnceTheClusterHasStopped(t *testing.T) {
	tokens := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		tokens <- r.Header.Get("Authorization")
		w.Header().Set("Connection", "close")
	}))
	defer server.Close()
	dir := t.TempDir()
	cluster := local.Cluster{URL: "http://spur.invalid", Address: server.Listener.Addr().String(), TokenFile: filepath.Join(t.TempDir(), "token")}
	require.NoError(t, os.WriteFile(cluster.TokenFile, []byte("admin\n"), 0o600))
	transport := cluster.AsAdmin(cluster.WhileRunning(dir))
	call := func() error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.URL, nil)
		require.NoError(t, err)
		response, err := transport.RoundTrip(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	for range 2 {
		withdraw, err := local.Announce(dir, cluster)
		require.NoError(t, err)
		require.NoError(t, call())
		require.Equal(t, "Bearer admin", <-tokens)
		withdraw()
		require.ErrorContains(t, call(), "has stopped")
		require.Empty(t, tokens)
	}
}

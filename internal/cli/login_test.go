package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cli/login"
)

func TestLogoutForgetsAJWT(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))
	defer server.Close()
	require.NoError(t, login.Save(login.Login{Server: server.URL, Token: "header.claims.signature"}))
	logout := logoutCommand()
	logout.SetArgs([]string{server.URL})
	logout.SetOut(io.Discard)
	logout.SetErr(io.Discard)
	require.NoError(t, logout.ExecuteContext(t.Context()))
	saved, err := login.Load()
	require.NoError(t, err)
	_, isKept := saved.Find(server.URL)
	require.False(t, isKept)
}

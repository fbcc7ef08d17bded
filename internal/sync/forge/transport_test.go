package forge

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnUntrustedHostsErrorNamesBothSettings(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	account, err := NewAccount("")
	require.NoError(t, err)
	org, err := Open(Gitea, server.URL+"/acme", account)
	require.NoError(t, err)
	_, err = org.List(t.Context())
	require.ErrorContains(t, err, "SSL_CERT_FILE, and for git in GIT_SSL_CAINFO")
}

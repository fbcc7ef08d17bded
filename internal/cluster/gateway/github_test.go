package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGitHubsLinksKeepToAnHTTPSPublicURLThoughAProxyDoesNotSaySo(t *testing.T) {
	c := start(t, func(cfg *Config) {
		cfg.PublicURL, cfg.Names.Public = "https://localhost:8443", []string{"localhost", "second.example"}
	})
	c.pushPublic(map[string]string{"a.go": "needle one\n", "b.go": "needle two\n"})
	for host, site := range map[string]string{
		"localhost:8443": "https://localhost:8443/", "localhost:7070": "http://localhost:7070/", "second.example": "https://localhost:8443/",
	} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+host+"/api/v3/search/code?q=needle&per_page=1", nil)
		request.Header.Set("Authorization", "Bearer "+root)
		answer := httptest.NewRecorder()
		c.server.ServeHTTP(answer, request)
		require.Equal(t, http.StatusOK, answer.Code, answer.Body.String())
		require.Contains(t, answer.Header().Get("Link"), "<"+site)
	}
}

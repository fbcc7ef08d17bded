package gateway

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/auth"
)

func TestAFloodIsNamedInTheLogWithoutFillingIt(t *testing.T) {
	const refusals = 1000
	var log strings.Builder
	s := New(Config{Queue: admit.New(), Metrics: prometheus.NewRegistry(), Log: slog.New(slog.NewTextHandler(&log, nil))})
	c := newCall(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/api/v1/search", nil), "id", patience)
	c.account = accountOf(auth.Principal{Role: auth.Reader, User: "bot"})
	for range refusals {
		s.log(c, route{who: readers}, api.CodeRateLimited, 0, nil)
	}
	require.Contains(t, log.String(), "outcome=rate_limited ms=0 caller=user:bot")
	require.Less(t, strings.Count(log.String(), "\n"), refusals/10)
}

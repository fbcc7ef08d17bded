package stages

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyWhatHappenedBetweenTheReadingsCounts(t *testing.T) {
	// Before, 1,000 searches took over 20 ms. Meanwhile, 100 take from 10 to 20.
	recent := 0
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `# TYPE spur_search_stage_seconds histogram
spur_search_stage_seconds_bucket{stage="hits",le="0.01"} 0
spur_search_stage_seconds_bucket{stage="hits",le="0.02"} %d
spur_search_stage_seconds_bucket{stage="hits",le="+Inf"} %d
# TYPE spur_build_info gauge
spur_build_info{role="gateway"} 1
`, recent, 1000+recent)
		recent += 100
	}))
	defer server.Close()
	absent := httptest.NewServer(http.NotFoundHandler())
	defer absent.Close()

	var out strings.Builder
	require.NoError(t, Report(t.Context(), &out, []string{server.Listener.Addr().String(), absent.Listener.Addr().String()}, 0, false))
	require.Regexp(t, `a page: hits +15\.0 +19\.0 +19\.9 `, out.String())
	require.Regexp(t, `gateway +`+server.Listener.Addr().String(), out.String())
	require.Contains(t, out.String(), "1 of 2 processes gave no metrics")
}

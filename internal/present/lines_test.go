package present

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

func TestLinesByRefSayWhenRefsMayBeLeftOut(t *testing.T) {
	for name, c := range map[string]struct {
		counted api.CountResponse
		reasons []string
	}{
		"a whole count":   {api.CountResponse{Exact: true}, nil},
		"an estimate":     {api.CountResponse{}, []string{api.ReasonGroups}},
		"too many groups": {api.CountResponse{Exact: true, PartialReasons: []string{api.ReasonGroups}}, []string{api.ReasonGroups}},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Content-Type", "application/json")
				assert.NoError(t, api.Encode(w, c.counted))
			}))
			defer server.Close()
			spur, err := client.New(client.Config{Server: server.URL})
			require.NoError(t, err)
			count, err := NewLineCount(api.ByRef)
			require.NoError(t, err)

			done := new(api.ExportDone)
			require.NoError(t, count.AddRefsWithoutMatch(t.Context(), spur, "word ref:*", done))
			_, covered := count.Largest(10, done)
			require.ElementsMatch(t, c.reasons, covered.Reasons)
		})
	}
}

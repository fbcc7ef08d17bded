package api_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func encode(t *testing.T, v any) string {
	t.Helper()
	var out strings.Builder
	require.NoError(t, api.Encode(&out, v))
	return out.String()
}

func TestEmptyAnswerHasNoNull(t *testing.T) {
	require.JSONEq(t, `{"results": [{"language": "", "locations": [], "lines": []}],
		"partial": false, "partial_reasons": [], "cursor": "", "snapshot": "", "commits": {},
		"shards": {"total": 0, "missing": 0}, "lag": {"repos": 0, "max_seconds": 0, "behind": []},
		"stats": {"took_ms": 0}}`, encode(t, api.SearchResponse{Results: []api.Result{{}}}))
}

func TestEmptyValuesThatMeanSomethingAreWritten(t *testing.T) {
	require.JSONEq(t, `{"path": "a", "content": ""}`, encode(t, api.PushLine{Path: "a", Content: new("")}))
	require.JSONEq(t, `{"readers": []}`, encode(t, api.RepoPatch{Readers: &[]string{}}))
	require.Contains(t, encode(t, api.PushHeader{Base: new("")}), `"base":""`)
	require.NotContains(t, encode(t, api.PushHeader{}), "base")
}

func TestNormalize(t *testing.T) {
	req := api.SearchRequest{Query: "x", MaxLines: 3}
	require.NoError(t, req.Normalize())
	require.Equal(t, api.SearchRequest{Query: "x", Limit: 50, MaxLines: 3, MaxLocations: 5, TimeoutMS: 1000}, req)

	for _, bad := range []api.SearchRequest{{Limit: 1001}, {MaxLines: -1}, {MaxLocations: 10_001}, {Context: 101}, {TimeoutMS: 10_001}} {
		var refusal *api.Error
		require.ErrorAs(t, bad.Normalize(), &refusal)
		require.Equal(t, api.CodeInvalidRequest, refusal.Code)
	}
}

func TestPathsRoundTrip(t *testing.T) {
	for _, path := range []string{"a/b.go", "caf\u00e9", "r\xe9s.txt"} {
		require.Equal(t, path, api.DecodePath(api.EncodePath(path)))
	}
}

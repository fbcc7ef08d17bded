package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestASureSuggestionIsFollowed(t *testing.T) {
	isolate(t)
	const advice = `"done": true, "hint": "It is a name.", "suggestion": "symbol:A.b"`
	const use = `"results": [{"locations": [{"repo": "o/r", "path": "use"}], "lines": [{"number": 1, "text": "A.b()"}]}]`
	answers := map[string]string{
		"A.b":    advice + `, "suggestion_sure": true, ` + use,
		"A::b":   advice + `, "suggestion_sure": true`,
		"unsure": advice,
		"absent": `"results": []`,
		"wrong":  `"suggestion": "absent", "suggestion_sure": true`,
		"loose":  `"suggestion": "absent", "suggestion_sure": true, "suggestion_fallback": "symbol:A.b"`,
		"quoted": `"suggestion": "tests", "suggestion_sure": true, "suggestion_fallback": "symbol:A.b"`,
		"tests":  `"lacks_source": true, ` + use,
		"symbol:A.b": `"partial_reasons": ["shards_missing"], "shards": {"total": 4, "missing": 1},
			"results": [{"locations": [{"repo": "o/r", "path": "def"}], "lines": [{"number": 7, "text": "def b"}]}]`,
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request api.SearchRequest
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&request))
		fmt.Fprint(w, "{"+answers[strings.Trim(request.Query, `"`)]+"}")
	}))
	defer server.Close()
	t.Setenv("SPUR_SERVER", server.URL)

	const followed = "# Results of the suggested query 'symbol:A.b'\no/r/def:7:def b\n# partial answer: 1 of 4 shards are missing, and so are their matches\n\n"
	stdout, stderr, status := run(t, "search", "A.b")
	require.Equal(t, []any{followed + "# Results of the query as typed\no/r/use:1:A.b()\n", "spur: It is a name.\n", 0}, []any{stdout, stderr, status})
	for _, query := range []string{"A::b", "loose", "quoted"} {
		stdout, _, status = run(t, "search", query)
		require.Equal(t, []any{followed + "# The query as typed found nothing\n", 1}, []any{stdout, status})
	}

	for _, args := range []string{
		"search unsure", "search wrong", "search --json A::b", "search -c A::b", "search -l A::b", "search -o A::b", "search -F A::b",
		"search --all A::b", "count A::b", "export A::b", "export --csv A::b",
	} {
		stdout, stderr, _ := run(t, strings.Fields(args)...)
		require.NotContains(t, stdout, "def", args)
		require.NotContains(t, stdout, "#", args)
		require.Contains(t, stderr, "try this query", args)
	}
}

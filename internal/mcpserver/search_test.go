package mcpserver_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

// searching serves the pages that answer makes.
func searching(t *testing.T, answer func(api.SearchRequest) api.SearchResponse) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var request api.SearchRequest
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&request))
		assert.NoError(t, api.Encode(w, answer(request)))
	}
}

func oneLine(path, text string) api.Result {
	return api.Result{Locations: []api.Location{{Repo: "o/r", Path: path}}, Lines: []api.Line{{Number: 1, Text: text}}}
}

func TestASureSuggestionIsFollowed(t *testing.T) {
	server := searching(t, func(request api.SearchRequest) api.SearchResponse {
		if request.Query == "symbol:A.b" {
			return api.SearchResponse{Snapshot: "S", Results: []api.Result{oneLine("def", "def b")}}
		}
		return api.SearchResponse{
			Snapshot: "S", Results: []api.Result{oneLine("use", "A.b()")},
			Hint: "It is a name.", Suggestion: "symbol:A.b", SuggestionSure: request.Query == "A.b",
		}
	})
	text, _ := call(t, server, "search", arguments{"query": "A.b", "limit": nil, "cursor": nil})
	require.Equal(t, `SUGGESTED query, which was run for you: symbol:A.b
Complete answer: 1 file, at snapshot S.

repo=o/r path="def"
1:def b

AS TYPED
Literal matches only: 1 file, at snapshot S.
- It is a name.
- Try this query: symbol:A.b

repo=o/r path="use"
1:A.b()
`, text)
	text, _ = call(t, server, "search", arguments{"query": "unsure"})
	require.NotContains(t, text, "def b")
}

func TestOnlyAWholeAnswerIsCalledComplete(t *testing.T) {
	for _, c := range []struct{ page, cursor, state string }{
		{`{"results": []}`, "", "Complete answer"},
		{`{"results": []}`, "C", "Last page"},
		{`{"lag": {"repos": 1, "behind": [{"repo": "o/r"}]}}`, "", "LAGGING answer"},
		{`{"lag": {"repos": 1, "behind": [{"repo": "o/r"}]}, "cursor": "C"}`, "", "LAGGING answer"},
		{`{"lag": {"repos": 1, "behind": [{"repo": "o/r"}]}}`, "C", "LAGGING answer"},
		{`{"lag": {"repos": 1, "behind": [{"repo": "o/r"}]}, "partial_reasons": ["a_new_one"]}`, "", "PARTIAL, LAGGING answer"},
		{`{"stale": {"repos": 1, "behind": [{"repo": "o/r"}]}}`, "", "STALE answer"},
		{`{"suggestion": "y", "suggestion_sure": true}`, "", "Literal matches only"},
		{`{"partial_reasons": ["a_new_one"]}`, "", "PARTIAL answer"},
		{`{"partial_reasons": ["locations"]}`, "", "All distinct files"},
	} {
		text, _ := call(t, answering(c.page), "search", arguments{"query": "x", "cursor": c.cursor})
		require.Regexp(t, "^"+c.state+":", text)
	}
}

func TestAnyLimitFitsAndTheCursorSkipsNothing(t *testing.T) {
	const files = 1000
	server := searching(t, func(request api.SearchRequest) (page api.SearchResponse) {
		first, _ := strconv.Atoi(request.Cursor) // The first page has none.
		end := min(first+request.Limit, files)
		for i := first; i < end; i++ {
			page.Results = append(page.Results, oneLine(fmt.Sprintf("%d/%s", i, strings.Repeat("p", 200)), strings.Repeat("x", 300)))
		}
		if end < files {
			page.Cursor, page.PartialReasons = strconv.Itoa(end), []string{api.ReasonLimit}
		}
		return page
	})
	var all, cursor string
	for {
		text, _ := call(t, server, "search", arguments{"query": "x", "limit": files, "cursor": cursor})
		require.Less(t, len(text), 61_000)
		all += text
		next := regexp.MustCompile(`cursor=(\d+)`).FindStringSubmatch(text)
		if next == nil {
			break
		}
		cursor = next[1]
	}
	for i := range files {
		require.Equal(t, 1, strings.Count(all, fmt.Sprintf(`path="%d/`, i)))
	}
}

package mcpserver_test

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestFollowingSaysWhatFailed(t *testing.T) {
	text, failed := call(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/api/v1/search" {
			w.WriteHeader(http.StatusUnprocessableEntity)
			fmt.Fprint(w, `{"error": {"code": "too_broad", "message": "it is too broad"}}`)
			return
		}
		fmt.Fprint(w, `{"name": "save!", "snapshot": "S", "partial_reasons": ["limit", "shards_missing"], "shards": {"total": 8, "missing": 2}}`)
	}, "follow_name", arguments{"repo": "o/r", "path": "a.rb", "name": "save!"})
	require.False(t, failed)
	require.Equal(t, `DEFINITION of save!: PARTIAL answer, none found, at snapshot S.
- 2 of 8 shards of the index are down, so matches may be missing. Try again later.
- There may be others. Search with symbol: for all of them.

USES, as search gives them for: uses:save! repo:o/r
That search FAILED: it is too broad
`, text)
}

// outlined serves a file of long lines with this outline, and only at the outline's snapshot.
func outlined(t *testing.T, symbols []api.Symbol) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/api/v1/outline" {
			assert.NoError(t, api.Encode(w, api.Outline{Symbols: symbols, Snapshot: "S"}))
			return
		}
		assert.Equal(t, "S", r.FormValue("snapshot"))
		first, _ := strconv.Atoi(r.FormValue("start_line"))
		last, _ := strconv.Atoi(r.FormValue("end_line"))
		w.Header().Set("Spur-Blob", "b")
		fmt.Fprint(w, strings.Repeat(strings.Repeat("x", 995)+"\n", last-first+1))
	}
}

func TestLongOutlinesAndSymbolsSayHowToGoOn(t *testing.T) {
	symbols := []api.Symbol{{Name: "Big", Kind: "type", Line: 1, EndLine: 500}}
	for line := 1001; line <= 9000; line++ {
		symbols = append(symbols, api.Symbol{Name: "f", Kind: "function", Line: line, EndLine: line})
	}
	for range 9000 {
		symbols = append(symbols, api.Symbol{Name: "minified", Kind: "function", Line: 9001, EndLine: 9001})
	}
	for _, c := range []struct {
		tool, key string
		value     any
		ending    string
	}{
		{"outline", "start_line", 1, "3855-3855 function f\nThe outline goes on; continue with start_line=3856.\n"},
		{"outline", "start_line", 9001, "The rest of line 9001 is left out; continue with start_line=9002.\n"},
		{"read_file", "symbol", "Big", "x\nThe definition goes on; continue with start_line=62 in place of symbol.\n"},
		{"read_file", "symbol", "f", "x\nThe file has 7990 more of this name, from line 1011 on. Call outline for their lines.\n"},
	} {
		text, failed := call(t, outlined(t, symbols), c.tool, arguments{"repo": "o/r", "path": "a.js", c.key: c.value})
		require.False(t, failed)
		require.Less(t, len(text), 65_000)
		require.Equal(t, c.ending, text[len(text)-len(c.ending):])
	}
}

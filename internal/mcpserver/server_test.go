package mcpserver_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/mcpserver"
)

type arguments = map[string]any

// call makes one tool call over HTTP, to a server whose API is the given handler.
func call(t *testing.T, serve http.HandlerFunc, tool string, args arguments) (text string, failed bool) {
	t.Helper()
	server := httptest.NewServer(mcpserver.Handler(serve, "test"))
	defer server.Close()
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(t.Context(), &mcp.StreamableClientTransport{Endpoint: server.URL}, nil)
	require.NoError(t, err)
	defer session.Close()
	result, err := session.CallTool(t.Context(), &mcp.CallToolParams{Name: tool, Arguments: args})
	require.NoError(t, err)
	return result.Content[0].(*mcp.TextContent).Text, result.IsError
}

func answering(body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, body) }
}

func TestPartialAnswerIsSaidFirst(t *testing.T) {
	text, failed := call(t, answering(`{"partial": true, "partial_reasons": ["limit", "shards_missing"], "cursor": "C", "snapshot": "S",
		"shards": {"total": 8, "missing": 2}, "lag": {"repos": 1, "max_seconds": 70, "behind": [{"repo": "big/mono"}]},
		"results": [{"locations": [{"repo": "o/r", "path": "a b"}], "lines": [{"number": 2, "text": "x", "before": ["w"]}]}]}`), "search", arguments{"query": "x"})
	require.False(t, failed)
	require.Equal(t, `PARTIAL, LAGGING answer: 1 file, at snapshot S.
- More files match. Narrow the query, or repeat it with cursor=C
- 2 of 8 shards of the index are down, so matches may be missing. Try again later.
- Recent changes may be absent: the index of big/mono is 70 s behind its pushes.

repo=o/r path="a b"
1-w
2:x
`, text)
}

func TestLongAnswerIsCutButNamesEveryFile(t *testing.T) {
	var page api.SearchResponse
	for i := range 200 {
		page.Results = append(page.Results, api.Result{
			Locations: []api.Location{{Repo: "o/r", Path: fmt.Sprint(i)}},
			Lines:     []api.Line{{Number: 1, Text: strings.Repeat("x", 1000)}},
		})
	}
	text, _ := call(t, func(w http.ResponseWriter, _ *http.Request) { _ = api.Encode(w, page) }, "search", arguments{"query": "x"})
	require.True(t, strings.HasPrefix(text, "All distinct files"))
	require.Contains(t, text, "listed without their lines")
	require.Equal(t, 200, strings.Count(text, "repo=o/r"))
	require.Less(t, len(text), 70_000)
}

func TestReadFile(t *testing.T) {
	for _, c := range []struct {
		file        string
		first, last int
		want        string
	}{
		{"a\n\nc\n", 0, 0, "1:a\n2:\n3:c\nThe file ends at line 3.\n"},
		{"a\nb\nc", 2, 2, "2:b\nThe file goes on; continue with start_line=3.\n"},
		{"a\nb", 2, 2, "2:b\nThe file ends at line 2.\n"},
		{"a", 7, 0, "The file ends before line 7.\n"},
		{"", 0, 0, "The file is empty, or a symbolic link.\n"},
		{"x" + strings.Repeat("é", 9000) + "\nb", 0, 0, "1:x" + strings.Repeat("é", 2047) + "… [the rest of this line is left out]\n2:b\nThe file ends at line 2.\n"},
	} {
		server := func(w http.ResponseWriter, r *http.Request) {
			first := max(1, c.first)
			assert.Equal(t, fmt.Sprint(first), r.FormValue("start_line"))
			lines := strings.SplitAfter(c.file, "\n")
			w.Header().Set("Spur-Blob", "b")
			fmt.Fprint(w, strings.Join(lines[min(first-1, len(lines)):], ""))
		}
		text, failed := call(t, server, "read_file", arguments{"repo": "o/r", "path": "p", "start_line": c.first, "end_line": c.last})
		require.False(t, failed)
		require.Equal(t, c.want, text)
	}
}

func TestFailuresReachTheAgent(t *testing.T) {
	text, failed := call(t, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusUnprocessableEntity)
		_ = api.Encode(w, api.ErrorResponse{Error: api.Errorf(api.CodeTooBroad, "Add repo:.", "too broad")})
	}, "search", arguments{"query": "/./"})
	require.True(t, failed)
	require.Equal(t, "too_broad: too broad\nAdd repo:.\nThese tools have no export and no timeout_ms, so narrow the query", text)

	_, failed = call(t, func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(w, "half a file")
		panic(http.ErrAbortHandler)
	}, "read_file", arguments{"repo": "o/r", "path": "p"})
	require.True(t, failed)

	_, failed = call(t, answering("a"), "read_file", arguments{"repo": "o/r", "path": "p", "start_line": 3, "end_line": 2})
	require.True(t, failed)
}

func TestAPartOfAFileIsAskedForAndReadToItsEnd(t *testing.T) {
	sent := make(chan error, 1)
	text, _ := call(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("end_line") != "2" {
			sent <- fmt.Errorf("it asked for %s", r.URL)
			return
		}
		w.Header().Set("Spur-Blob", "b")
		_, err := fmt.Fprint(w, "a\n", strings.Repeat("b", 1<<20), "\n")
		sent <- err
	}, "read_file", arguments{"repo": "o/r", "path": "p", "end_line": 1})
	require.NoError(t, <-sent)
	require.Equal(t, "1:a\nThe file goes on; continue with start_line=2.\n", text)
}

func TestAPathThatIsNotUTF8CanBeOpenedAsItIsShown(t *testing.T) {
	found := `{"results": [{"locations": [{"repo": "o/r", "path": "caf\ufffd", "path_base64": "Y2Fm6Q=="}]}]}`
	text, _ := call(t, answering(found), "search", arguments{"query": "x"})
	require.Contains(t, text, `path="caf\xe9"`)
	text, _ = call(t, answering(`{"entries": [{"name": "caf\ufffd", "name_base64": "Y2Fm6Q=="}]}`), "list_folder", arguments{"repo": "o/r"})
	require.Contains(t, text, `"caf\xe9"`)

	for given, want := range map[string]string{`caf\xe9`: "caf\xe9", `a\xff`: `a\xff`, `caf\xc3\xa9\x2d.mount`: `caf\xc3\xa9\x2d.mount`} {
		var firstAsked atomic.Pointer[string]
		server := func(w http.ResponseWriter, r *http.Request) {
			firstAsked.CompareAndSwap(nil, new(r.FormValue("path")))
			if r.FormValue("path") != want {
				w.WriteHeader(http.StatusNotFound)
				_ = api.Encode(w, api.ErrorResponse{Error: api.Errorf(api.CodeNotFound, "", "no such path")})
				return
			}
			w.Header().Set("Spur-Blob", "b")
			fmt.Fprint(w, `{"entries": []}`)
		}
		for _, tool := range []string{"read_file", "list_folder"} {
			_, failed := call(t, server, tool, arguments{"repo": "o/r", "path": given})
			require.False(t, failed, "%s of %s", tool, given)
			require.Equal(t, given, *firstAsked.Swap(nil), "a file that has the very name comes first")
		}
	}
}

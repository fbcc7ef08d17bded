//go:build integration

package api_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
)

func TestOrderAfterARemoval(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"a right that has ended shapes only the searches that had begun": lostRightShapesNoNewQuery,
		"only an export that had begun is told what it has lost":         resumedExportTellsOfItsLoss,
		"an export of a ref is told that it is lost":                     resumedExportTellsOfALostRef,
	})
}

func lostRightShapesNoNewQuery(w *world) {
	readers := []string{"user:" + w.owner}
	w.put("lib", contract.Settings{Public: true})
	w.push("lib", files{"lib.py": "x = 1\n", "tests/__init__.py": "# " + w.owner + "\n"})
	w.put("plans", contract.Settings{Readers: readers})
	w.push("plans", files{"secret/__init__.py": "# " + w.owner + "\n"})
	ask := func(snapshot, cursor string) (path string, page api.SearchResponse) {
		request := api.SearchRequest{Query: w.expand("repo:@/lib OR (org:@ path:secret)"), Limit: 1, TimeoutMS: 10_000, Snapshot: snapshot, Cursor: cursor}
		body, err := w.user.JSON(w.Context(), http.MethodPost, "/api/v1/search", request)
		require.NoError(w, err)
		require.NoError(w, json.Unmarshal(body, &page))
		require.Len(w, page.Results, 1)
		locations := page.Results[0].Locations
		return locations[len(locations)-1].Path, page
	}
	path, before := ask("", "")
	require.Equal(w, "tests/__init__.py", path, "its private copy is no test")

	w.patch("plans", contract.Patch{"readers": []string{}})
	path, _ = ask("", before.Cursor)
	require.Equal(w, "lib.py", path, "a search that had begun keeps its order")
	path, after := ask(before.Snapshot, "")
	require.Equal(w, "lib.py", path, "the order tells that the private path fits the query")

	w.patch("plans", contract.Patch{"readers": readers})
	path, _ = ask("", after.Cursor)
	require.Equal(w, "tests/__init__.py", path, "the right's return moves nothing between pages")
}

// closingOf sends one request of an export as the user, and returns its last line.
func closingOf(w *world, query string, request api.ExportRequest) (closing api.ExportDone) {
	request.Query = w.expand(query)
	body, err := w.user.JSON(w.Context(), http.MethodPost, "/api/v1/export", request)
	require.NoError(w, err)
	lines := bytes.Split(bytes.TrimSpace(body), []byte("\n"))
	require.NoError(w, json.Unmarshal(lines[len(lines)-1], &closing))
	return closing
}

func resumedExportTellsOfItsLoss(w *world) {
	w.create("plans")
	w.push("plans", numbered(5000, "needle"))
	const query = "org:@ needle"
	first := closingOf(w, query, api.ExportRequest{TimeoutMS: 1})
	require.NotEmpty(w, first.Cursor)

	w.patch("plans", contract.Patch{"readers": []string{}})
	require.Contains(w, closingOf(w, query, api.ExportRequest{Cursor: first.Cursor}).PartialReasons, api.ReasonAccessLost)
	require.Empty(w, closingOf(w, query, api.ExportRequest{Snapshot: first.Snapshot}).PartialReasons)
}

func resumedExportTellsOfALostRef(w *world) {
	w.create("plans")
	w.send(contract.Push{Repo: w.name("plans:refs/heads/dev"), Commit: "c1", Files: numbered(5000, "needle").list(), Wait: true})
	const query = "org:@ ref:dev needle"
	first := closingOf(w, query, api.ExportRequest{TimeoutMS: 1})
	require.NotEmpty(w, first.Cursor)

	w.patch("plans", contract.Patch{"readers": []string{}})
	last := closingOf(w, query, api.ExportRequest{Cursor: first.Cursor})
	require.Contains(w, last.PartialReasons, api.ReasonAccessLost)
	require.Empty(w, last.Hint)
	require.Empty(w, closingOf(w, query, api.ExportRequest{Snapshot: first.Snapshot}).PartialReasons)
}

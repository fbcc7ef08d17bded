package gateway

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func (c *cluster) tokenThatPushes() string {
	return as[api.Token](c, c.ok(root, "POST tokens", `{"user": "ci", "push": ["o"]}`)).Token
}

func TestAPushTokenWritesNothingThatASyncTrusts(t *testing.T) {
	tier.Integration(t)
	c := start(t)
	ci := c.tokenThatPushes()
	const details = `"host_id": "1", "sync": "ab", "runner": "cd", "host_closed_ms": 5`
	c.ok(root, "PUT repos/o/mirrored", `{"origin": {"place": "host/o/mirrored", `+details+`}}`)
	c.ok(root, "PUT repos/o/plain", `{"source": "ci"}`)
	push := func(repo, claim string) string {
		return `{"repo": "` + repo + `", "commit": "c", "full": true, "files": 0, "take_over": true, ` + claim + `}`
	}
	for _, claim := range []string{
		`"origin": {"place": "host/hr/pay", "host_id": "2"}`, `"origin": {"place": "host/hr/pay", "sync": "ab", "runner": "cd"}`,
		`"origin": {"place": "ci", "remote_closed_ms": 1}`, `"origin": {"place": "ci", "host_closed_ms": 1}`, `"origin": {"place": "ci", "former": true}`,
		`"origin": {"place": "ci", "doubted": "c1"}`, `"origin": {"place": "ci", "trusted": true}`,
		`"source": "host/hr/pay (id 2)"`, `"source": "host/hr/pay (sync ab)"`,
	} {
		for _, repo := range []string{"o/mirrored", "o/plain"} {
			c.refused(api.CodeForbidden, ci, "PATCH repos/"+repo, "{"+claim+"}")
			c.refused(api.CodeForbidden, ci, "POST push", push(repo, claim))
		}
		c.refused(api.CodeForbidden, ci, "POST push", push("o/new", claim))
		c.refused(api.CodeForbidden, ci, "PUT repos/o/new", "{"+claim+"}", "If-None-Match", "*")
	}
	for _, claim := range []string{`"origin": {"place": "host/hr/pay", ` + details + `}`, `"origin": {"place": "host/o/mirrored"}`, `"source": "host/hr/pay"`, `"source": ""`} {
		c.refused(api.CodeForbidden, ci, "PATCH repos/o/mirrored", "{"+claim+"}")
	}
	c.ok(ci, "POST push", push("o/mirrored", `"origin": {"place": "host/o/mirrored", "branch": "12", `+details+`}`))
	c.ok(ci, "POST push", push("o/plain", `"source": "elsewhere"`))
}

func TestAResetLeavesNoCopiedRight(t *testing.T) {
	c := start(t)
	c.ok(root, "PUT teams/host/team/4", `{"members": ["host:2"]}`)
	c.ok(root, "PUT teams/own", `{"members": ["ann"]}`)
	c.ok(root, "PUT repos/o/r", `{"origin": {"place": "host/o/r", "host_id": "1"}, "readers": ["team:host/accounts", "team:host/team/4", "user:host:2", "team:own"]}`)
	c.ok(root, "PUT repos/o/wiki", `{"readers": ["team:host/accounts", "user:*", "user:host:2"]}`)
	c.ok(root, "DELETE permissions", "")

	require.Equal(t, []string{"team:own"}, as[api.Repo](c, c.ok(root, "GET repos/o/r", "")).Readers)
	require.ElementsMatch(t, []string{"team:host/accounts", "user:*"}, as[api.Repo](c, c.ok(root, "GET repos/o/wiki", "")).Readers)
	require.Empty(t, as[api.TeamState](c, c.ok(root, "GET teams/host/team/4", "")).Members)
	require.Equal(t, []string{"ann"}, as[api.TeamState](c, c.ok(root, "GET teams/own", "")).Members)
}

// pausingClient is a client that does something between an answer's first piece and its second.
type pausingClient struct {
	*httptest.ResponseRecorder
	meanwhile  func()
	firstPiece int
}

func (w *pausingClient) Write(piece []byte) (int, error) {
	if w.firstPiece == 0 {
		w.firstPiece = len(piece)
		w.meanwhile()
	}
	return w.ResponseRecorder.Write(piece)
}

// restOf returns what follows the first piece of the answer to a GET.
func (c *cluster) restOf(token, path string, meanwhile func()) string {
	w := &pausingClient{ResponseRecorder: httptest.NewRecorder(), meanwhile: meanwhile}
	r := httptest.NewRequestWithContext(c.Context(), http.MethodGet, "http://localhost/api/v1/"+path, nil)
	r.Header.Set("Authorization", "Bearer "+token)
	c.server.ServeHTTP(w, r)
	require.Equal(c, http.StatusOK, w.Code)
	return w.Body.String()[w.firstPiece:]
}

func longFile(name, word string, lines int) string {
	return fmt.Sprintf(`{"path": %q, "content": %q}`, name, strings.Repeat(word+" in "+name+strings.Repeat("x", 900)+"\n", lines))
}

func TestARemovalHoldsForEveryLaterPieceOfAnAnswer(t *testing.T) {
	tier.Integration(t)
	c := start(t)
	c.push("c1", longFile("a.txt", "secret", 4000))
	for _, path := range []string{"export?q=secret", "search?q=secret&max_lines=10000&timeout_ms=10000", "file?repo=o/r&path=a.txt"} {
		for removal, body := range map[string]string{
			"GET permissions": "", "PATCH teams/host/accounts": `{"remove": ["host:7"]}`, "PATCH repos/o/r": `{"readers": []}`, "DELETE tokens": `{"user": "host:7"}`,
		} {
			c.ok(root, "PUT teams/host/accounts", `{"members": ["host:7"]}`)
			c.ok(root, "PATCH repos/o/r", `{"readers": ["user:host:7"]}`)
			rest := c.restOf(c.token("host:7"), path, func() { c.ok(root, removal, body) })
			removesNothing := body == ""
			require.Equal(t, removesNothing, strings.Contains(rest, "secret"), "%s, with %s", path, removal)
		}
	}
}

func TestAnExportThatLosesItsReaderSaysSo(t *testing.T) {
	c := start(t)
	var files []string
	for i := range 40 {
		files = append(files, longFile(fmt.Sprint(i), "secret", 20))
	}
	c.push("c1", files...)
	c.ok(root, "PATCH repos/o/r", `{"readers": ["user:ann"]}`)
	rest := c.restOf(c.token("ann"), "export?q=secret", func() { c.ok(root, "DELETE tokens", `{"user": "ann"}`) })
	lines := bufio.NewScanner(strings.NewReader(rest))
	require.True(t, lines.Scan())
	require.Equal(t, api.CodeUnauthenticated, as[api.ErrorResponse](c, reply{body: lines.Bytes()}).Error.Code)
	require.False(t, lines.Scan())
}

func TestAnExportThatLosesARepositoryGoesOnWithoutIt(t *testing.T) {
	c := start(t)
	// The copies of a file come in one round, so all are on their way when the first has gone out.
	for _, lines := range []int{1, 200} {
		var copies []string
		for i := range 10 {
			copies = append(copies, fmt.Sprintf(`{"path": "%d", "content": %q}`, i, strings.Repeat("secret"+strings.Repeat("x", 900)+"\n", lines)))
		}
		c.push(fmt.Sprint("c", lines), copies...)
		c.ok(root, "PATCH repos/o/r", `{"readers": ["user:ann"]}`)
		rest := c.restOf(c.token("ann"), "export?q=secret", func() { c.ok(root, "PATCH repos/o/r", `{"readers": []}`) })
		require.NotContains(t, rest, "secret")
		closing := as[api.ExportDone](c, reply{body: []byte(rest)})
		require.True(t, closing.Done, rest)
		require.Equal(t, 1, closing.Files)
		require.Equal(t, []string{api.ReasonAccessLost}, closing.PartialReasons)
	}
}

// losingExport writes a file for each of its lengths. From the second on, every other is of a repository that is lost.
type losingExport struct {
	Searcher
	lengths []int
}

func (l losingExport) Export(_ context.Context, _ *wire.Credentials, _ *api.ExportRequest, out searcher.ExportOutput) (*api.ExportDone, error) {
	out.DropLost(func(repos *roaring.Bitmap) (*roaring.Bitmap, error) {
		return roaring.And(repos, roaring.BitmapOf(1)), nil
	})
	for i, length := range l.lengths {
		file := &api.ExportFile{Path: fmt.Sprint(i), Blob: blob.Empty.String()}
		out.BeginFile(uint32(i%2), file)
		for range length {
			out.AddLine(&api.Line{Number: 1, Text: strings.Repeat("x", 1000)})
		}
		if err := out.EndFile(file); err != nil {
			return nil, err
		}
	}
	return &api.ExportDone{Done: true}, nil
}

func TestDroppedLinesLeaveTheOthersOfAnExportWhole(t *testing.T) {
	lengths := []int{1, 1, 1, 1, 1, 900, 900, 1, 1, 1, 100, 200, 1, 1}
	c := start(t, func(cfg *Config) { cfg.Searcher = losingExport{cfg.Searcher, lengths} })
	lines := bytes.Split(bytes.TrimSpace(c.ok(root, "GET export?q=a", "").body), []byte("\n"))
	require.Len(t, lines, len(lengths)/2+1)
	for i, line := range lines[:len(lines)-1] {
		file := as[api.ExportFile](c, reply{body: line})
		require.Equal(t, fmt.Sprint(2*i), file.Path)
		require.Len(t, file.Lines, lengths[2*i])
	}
	require.Equal(t, len(lengths)/2, as[api.ExportDone](c, reply{body: lines[len(lines)-1]}).Files)
}

func TestAPageOutlastsTheDeletionOfWhatItHasSent(t *testing.T) {
	c := start(t)
	c.push("c1", longFile("a.txt", "secret", 2000))
	c.ok(root, "POST push?wait=true", `{"repo": "o/first", "commit": "c1", "files": 1}`+"\n"+`{"path": "secret.txt", "content": "secret"}`)
	rest := c.restOf(root, "search?q=secret&max_lines=10000&timeout_ms=10000", func() { c.ok(root, "DELETE repos/o/first", "") })
	require.Contains(t, rest, `"partial":false`)
}

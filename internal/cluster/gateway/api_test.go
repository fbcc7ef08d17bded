package gateway

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/wire"
)

func TestSearchAndExportByBothMethods(t *testing.T) {
	c := start(t)
	c.push("c1", `{"path": "a.go", "content": "one\nneedle\nneedle\n"}`, `{"path_base64": "culz", "content": "needle\n"}`)
	post := as[api.SearchResponse](c, c.ok(root, "POST search", `{"query": "needle", "limit": 1, "max_lines": 1, "context": 1}`))
	get := as[api.SearchResponse](c, c.ok(root, "GET search?q=needle&limit=1&max_lines=1&context=1&max_locations=5&timeout_ms=9000", ""))
	require.Len(t, post.Results, 1)
	require.Equal(t, post.Results, get.Results)
	next := as[api.SearchResponse](c, c.ok(root, "GET search?q=needle&cursor="+get.Cursor, ""))
	require.Len(t, next.Results, 1)
	require.NotEqual(t, get.Results[0].Blob, next.Results[0].Blob)
	require.Empty(t, as[api.SearchResponse](c, c.ok("", "GET search?q=needle", "")).Results, "a pushed repository is private")

	download := c.ok(root, "GET export?q=needle", "")
	require.Contains(t, download.Header.Get("Content-Disposition"), "attachment")
	for _, r := range []reply{download, c.ok(root, "POST export", `{"query": "needle"}`)} {
		lines := strings.Split(strings.TrimSpace(string(r.body)), "\n")
		require.Len(t, lines, 3)
		require.Contains(t, lines[2], `"done":true,"files":2`)
	}
	require.Equal(t, "needle", as[api.Status](c, c.ok(root, "GET status", "")).SlowQueries[0].Query)
}

func TestFilesAndFolders(t *testing.T) {
	c := start(t)
	c.push("first commit", `{"path": "dir/page.html", "content": "<script>\r\n"}`, `{"path": "dir/sub/x", "content": ""}`,
		`{"path_base64": "culz", "content_base64": "Y2Fm6Qo="}`, `{"path": "bin", "content": "\u0000"}`, `{"path": "big", "oversized": true}`)
	snapshot := as[api.SearchResponse](c, c.ok(root, "GET search?q=script", "")).Snapshot

	page := c.ok(root, "GET file?repo=O/R&path=dir/page.html", "")
	require.Equal(t, "<script>\n", string(page.body))
	require.Equal(t, []string{"text/plain; charset=utf-8", "nosniff", "first%20commit"},
		[]string{page.Header.Get("Content-Type"), page.Header.Get("X-Content-Type-Options"), page.Header.Get("Spur-Commit")})
	for _, path := range []string{"path=r%E9s", "path_base64=culz"} {
		lossy := c.ok(root, "GET file?repo=o/r&"+path, "")
		require.Equal(t, "caf\uFFFD\n", string(lossy.body))
		require.Equal(t, "true", lossy.Header.Get("Spur-Lossy"))
	}
	c.refused(api.CodeInvalidRequest, root, "GET file?repo=o/r&path=bin", "")
	c.refused(api.CodeTooLarge, root, "GET file?repo=o/r&path=big", "")
	c.refused(api.CodeNotFound, root, "GET file?repo=o/r&path=dir", "")
	c.refused(api.CodeNotFound, root, "GET tree?repo=o/r&path=di", "")
	top := as[api.Tree](c, c.ok(root, "GET tree?repo=o/r", "")).Entries
	require.Len(t, top, 4)
	require.Equal(t, api.TreeEntry{Name: "dir", Type: api.EntryFolder}, top[2])
	require.Equal(t, "r\xe9s", string(top[3].NameBase64))
	require.Equal(t, []api.TreeEntry{{Name: "x", Type: api.EntryFile, Blob: blob.Empty.String()}},
		as[api.Tree](c, c.ok(root, "GET tree?repo=o/r&path=dir/sub/", "")).Entries)

	c.push("second")
	c.refused(api.CodeNotFound, root, "GET file?repo=o/r&path=dir/page.html", "")
	require.Equal(t, page.body, c.ok(root, "GET file?repo=o/r&path=dir/page.html&snapshot="+snapshot, "").body)
	then := as[api.Repo](c, c.ok(root, "GET repos/o/r?snapshot="+snapshot, ""))
	require.Equal(t, []string{"first commit", "second"}, []string{then.IndexedCommit, then.AcknowledgedCommit})
	c.refused(api.CodeInvalidRequest, root, "GET repos/o/r?snapshot=other"+snapshot, "")
}

func TestSettings(t *testing.T) {
	c := start(t)
	member := c.token("u1")
	// A repository that can't be read must look like one that doesn't exist.
	reads := []string{"GET repos/o/r", "GET file?repo=o/r&path=a", "GET tree?repo=o/r"}
	absent := map[string]string{}
	for _, read := range reads {
		absent[read] = string(c.refused(api.CodeNotFound, member, read, "").body)
	}
	c.ok(root, "PUT repos/o/r", `{"readers": ["team:o/eng", "user:u2", "user:u2"], "stars": 7}`)
	c.push("c1", `{"path": "a", "content": "x"}`)
	for _, read := range reads {
		require.Equal(t, absent[read], string(c.refused(api.CodeNotFound, member, read, "").body))
	}

	c.ok(root, "PUT teams/o/eng", `{"members": ["u1"]}`)
	renamed := as[api.Change](c, c.ok(root, "PATCH repos/o%2Fr", `{"name": "o/new", "fork": true}`))
	want := api.Repo{Name: "o/new", Stars: 7, Fork: true, AcknowledgedCommit: "c1", IndexedCommit: "c1"}
	require.Equal(t, want, as[api.Repo](c, c.ok(member, "GET repos/o/new", "")))
	want.Readers = []string{"team:o/eng", "user:u2"}
	want.Version, want.NeedsDates, want.DefaultHistory = renamed.Version, true, new(api.History)
	want.Shared, want.Evidence = true, api.EvidenceNamed
	require.Equal(t, want, as[api.Repo](c, c.ok(root, "GET repos/o/new", "")))
	c.ok(root, "PUT repos/o/new", "")
	c.refused(api.CodeNotFound, member, "GET repos/o/new", "")

	c.ok(root, "PUT repos/o/other", `{"public": true}`)
	first := as[api.RepoList](c, c.ok(root, "GET repos?limit=1", ""))
	rest := as[api.RepoList](c, c.ok(root, "GET repos?cursor="+first.Cursor, ""))
	require.Equal(t, []string{"o/new", "o/other", ""}, []string{first.Repos[0].Name, rest.Repos[0].Name, rest.Cursor})
	c.ok(root, "DELETE repos/o/other", "")
	c.refused(api.CodeNotFound, root, "PATCH repos/o/other", `{"public": true}`)
	require.Contains(t, c.logs.String(), "method=DELETE path=/api/v1/repos/o/other outcome=ok")

	for _, draining := range []bool{true, false} {
		c.ok(root, "POST machines/m0/drain", fmt.Sprintf(`{"draining": %t}`, draining))
		c.eventually(func() bool { return as[api.Status](c, c.ok(root, "GET status", "")).Machines[0].Draining == draining })
	}
}

func TestBadRequests(t *testing.T) {
	c := start(t)
	list := func(item string, n int) string { return strings.TrimSuffix(strings.Repeat(`"`+item+`",`, n), ",") }
	var longNames []string
	for i := range 3000 {
		longNames = append(longNames, fmt.Sprintf(`"%0200d"`, i))
	}
	for code, requests := range map[string][][2]string{
		api.CodeInvalidQuery: {{"POST search", `{"query": "/(/"}`}, {"GET search", ""}, {"POST export", `{"query": "/(/"}`}},
		api.CodeNotFound:     {{"GET nothing", ""}, {"DELETE search", ""}, {"GET /api/v2/search", ""}, {"DELETE repos/o/r", ""}},
		api.CodeInvalidRequest: {
			{"POST search", `{"query": "a", "limit": 1001}`}, {"POST search", `{"query": "a", "limt": 1}`}, {"POST search", `{"query": "a"} x`},
			{"POST search", `{"query": "a", "cursor": "x"}`}, {"GET search?q=a&limit=ten", ""}, {"GET search?q=a%zz", ""}, {"GET export?q=a;b", ""},
			{"PUT repos/name", ""}, {"PUT repos/a/b/c/", ""}, {"PUT repos/a/" + url.PathEscape("<b>"), ""}, {"GET repos/o/r?snapshot=x", ""},
			{"PUT repos/o/r", `{"private": true}`}, {"PUT repos/o/r", `{"readers": ["u1"]}`}, {"PUT repos/o/r", `{"readers": ["user:"]}`},
			{"PUT repos/o/r", `{"stars": -1}`}, {"PATCH repos/o/r", `{"name": ""}`}, {"GET repos?limit=-1", ""}, {"GET repos?cursor=-1", ""},
			{"PUT teams/", `{}`}, {"PUT teams/t", `{"members": ["a\u0000"]}`}, {"POST tokens", `{}`}, {"DELETE tokens", `{}`},
			{"POST tokens", `{"user": "u", "ttl_seconds": -1}`}, {"POST tokens", `{"user": "u", "ttl_seconds": 9223372036854775807}`},
			{"POST blobs/missing", `{"blobs": ["abc"]}`}, {"POST push?wait=soon", ""}, {"POST push", "{}"},
			{"GET file?path=a", ""}, {"GET file?repo=o/r&path_base64=!", ""},
		},
		api.CodeTooLarge: {
			{"POST search", strings.Repeat(" ", limits.RequestBytes+1)},
			{"PUT repos/o/r", `{"readers": [` + list("user:u", limits.Readers+1) + `]}`},
			{"PATCH teams/t", `{"add": [` + strings.Join(longNames, ",") + `]}`},
			{"POST blobs/missing", `{"blobs": [` + list(blob.Empty.String(), api.MaxBlobList+1) + `]}`},
		},
	} {
		for _, request := range requests {
			c.refused(code, root, request[0], request[1])
		}
	}
	require.Zero(t, as[api.Status](c, c.ok(root, "GET status", "")).Repos)
}

func TestRefusalReachesAClientThatSendsEverythingFirst(t *testing.T) {
	c := start(t)
	conn, err := net.Dial("tcp", strings.TrimPrefix(c.url, "http://"))
	require.NoError(t, err)
	defer conn.Close()
	body := `{"repo": "o/r", "commit": "c2", "base": "c1", "files": 1}` + "\n" + strings.Repeat("x", 32<<20)
	_, err = fmt.Fprintf(conn, "POST /api/v1/push HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", root, len(body), body)
	require.NoError(t, err)
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer resp.Body.Close()
	require.Equal(t, http.StatusConflict, resp.StatusCode)
}

func TestWithShardsDown(t *testing.T) {
	c := startWithoutShards(t)
	c.ok("", "GET /healthz", "")
	require.Equal(t, "1", c.refused(api.CodeUnavailable, "", "GET /readyz", "").Header.Get("Retry-After"))
	c.startNode()
	c.push("c1", `{"path": "a", "content": ""}`)
	ask := `{"blobs": ["` + blob.Empty.String() + `"]}`
	require.Empty(t, as[api.BlobList](c, c.ok(root, "POST blobs/missing", ask)).Blobs)
	report := as[api.VerifyReport](c, c.ok(root, "POST verify", ""))
	require.Equal(t, api.VerifyReport{Snapshot: report.Snapshot, Repos: 1, Files: 1, Shards: api.Shards{Total: 4}, Mismatches: []api.Mismatch{}}, report)

	c.stopNode()
	c.eventually(func() bool { return as[api.Status](c, c.ok(root, "GET status", "")).Shards.Serving == 0 })
	c.ok("", "GET /readyz", "")
	c.ok(root, "POST push", `{"repo": "o/r2", "commit": "c1", "files": 1}`+"\n"+`{"path": "a", "content": "x"}`)
	require.JSONEq(t, ask, string(c.ok(root, "POST blobs/missing", ask).body))
	c.refused(api.CodeUnavailable, root, "GET file?repo=o/r&path=a", "")
	report = as[api.VerifyReport](c, c.ok(root, "POST verify", ""))
	require.Equal(t, 4, report.Shards.Missing)
	require.Empty(t, report.Mismatches)
}

// failingExport breaks after so many lines.
type failingExport struct {
	Searcher
	lines *int
}

func (f failingExport) Export(_ context.Context, _ *wire.Credentials, _ *api.ExportRequest, out searcher.ExportOutput) (*api.ExportDone, error) {
	for range *f.lines {
		file := &api.ExportFile{Blob: blob.Empty.String()}
		out.BeginFile(1, file)
		if err := out.EndFile(file); err != nil {
			return nil, err
		}
	}
	return nil, errors.New("secret/repo is damaged")
}

func TestInternalErrorsGoToTheLogOnly(t *testing.T) {
	lines := 0
	c := start(t, func(cfg *Config) { cfg.Searcher = failingExport{cfg.Searcher, &lines} })
	r := c.refused(api.CodeUnavailable, "", "GET export?q=a", "", "X-Request-Id", "from-the-proxy")
	require.NotContains(t, string(r.body), "secret")
	require.Contains(t, string(r.body), "from-the-proxy")
	c.eventually(func() bool { return strings.Contains(c.logs.String(), "request=from-the-proxy") })
	require.Contains(t, c.logs.String(), "secret/repo is damaged")

	lines = 3
	req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.url+"/api/v1/export?q=a", nil)
	require.NoError(t, err)
	req.Header.Set("X-Request-Id", "not <plain>")
	resp, err := http.DefaultClient.Do(req)
	require.NoError(t, err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF, "a download of an export that failed must fail too")
	require.Equal(t, http.StatusOK, resp.StatusCode)
	require.Regexp(t, `^(\{"repo".*\n){3}\{"error":\{"code":"unavailable".*\n$`, string(body))
	c.requireDescribed(req, "", reply{resp, body})
	require.Regexp(t, `^\w{8}-\d+$`, resp.Header.Get("X-Request-Id"))
}

func TestStopLetsAPushFinish(t *testing.T) {
	c := start(t)
	body, upload := io.Pipe()
	req, err := http.NewRequest(http.MethodPost, c.url+"/api/v1/push", body)
	require.NoError(t, err)
	req.Header = http.Header{"Authorization": {"Bearer " + root}, "Expect": {"100-continue"}}
	go func() {
		// The client asks for this only once the handler has begun to read.
		fmt.Fprintln(upload, `{"repo": "o/r", "commit": "c1", "files": 1}`)
		go c.stopServer()
		for !c.server.draining.Load() {
			time.Sleep(time.Millisecond)
		}
		fmt.Fprintln(upload, `{"path": "a", "content": "x"}`)
		upload.Close()
	}()
	resp, err := (&http.Transport{ExpectContinueTimeout: patience}).RoundTrip(req)
	require.NoError(t, err)
	defer resp.Body.Close()
	require.Equal(t, http.StatusOK, resp.StatusCode)
}

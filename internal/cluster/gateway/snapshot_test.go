package gateway

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestSearchCountAndExportAtANamedSnapshot(t *testing.T) {
	c := start(t)
	ann, bob := c.token("ann"), c.token("bob")
	c.ok(root, "PUT repos/o/r", `{"readers": ["user:ann"]}`)
	c.push("c1", `{"path": "a", "content": "needle 1\n"}`, `{"path": "b", "content": "needle 2\n"}`)
	first := as[api.SearchResponse](c, c.ok(ann, "GET search?q=needle&limit=1", ""))
	c.push("c2", `{"path": "c", "content": "needle 3\n"}`)

	requireFiles := func(token string, want int) {
		t.Helper()
		for _, ask := range []func(endpoint string) reply{
			func(endpoint string) reply {
				return c.ok(token, "GET "+endpoint+"?q=needle&snapshot="+first.Snapshot, "")
			},
			func(endpoint string) reply {
				return c.ok(token, "POST "+endpoint, `{"query": "needle", "snapshot": "`+first.Snapshot+`"}`)
			},
		} {
			page, counted, exported := as[api.SearchResponse](c, ask("search")), as[api.CountResponse](c, ask("count")), string(ask("export").body)
			require.Equal(t, []int{want, want, want}, []int{len(page.Results), int(counted.Files), strings.Count(exported, `"commit":"c1"`)})
			require.Equal(t, []string{first.Snapshot, first.Snapshot}, []string{page.Snapshot, counted.Snapshot})
			require.Contains(t, exported, first.Snapshot)
		}
	}
	requireFiles(ann, 2)

	later := "GET search?q=needle&cursor=" + first.Cursor + "&snapshot="
	require.Len(t, as[api.SearchResponse](c, c.ok(ann, later+first.Snapshot, "")).Results, 1)
	c.refused(api.CodeInvalidRequest, ann, later+as[api.SearchResponse](c, c.ok(ann, "GET search?q=needle", "")).Snapshot, "")
	for _, endpoint := range []string{"search", "count", "export"} {
		c.refused(api.CodeInvalidRequest, ann, "GET "+endpoint+"?q=needle&snapshot=x", "")
		c.refused(api.CodeInvalidRequest, ann, "GET "+endpoint+"?q=needle&snapshot=other"+first.Snapshot, "")
	}

	// A snapshot carries no rights: ann could read then and bob can now, but neither could at both times.
	c.ok(root, "PATCH repos/o/r", `{"readers": ["user:bob"]}`)
	requireFiles(ann, 0)
	requireFiles(bob, 0)
	requireFiles(root, 2)
}

func TestAFileNamedByItsBlobIsThatTextOrNone(t *testing.T) {
	c := start(t)
	c.push("c1", `{"path": "a", "content": "one\n"}`)
	read := "GET file?repo=o/r&path=a&blob=" + c.ok(root, "GET file?repo=o/r&path=a", "").Header.Get("Spur-Blob")
	require.Equal(t, "one\n", string(c.ok(root, read, "").body))
	c.push("c2", `{"path": "a", "content": "two\n"}`)
	require.Contains(t, string(c.refused(api.CodeSnapshotExpired, root, read, "").body), "has changed")
}

func TestARenameEndsASnapshotForTheNamesThatItMoves(t *testing.T) {
	c := start(t)
	c.push("c1", `{"path": "a", "content": "needle\n"}`)
	at := "&snapshot=" + as[api.SearchResponse](c, c.ok(root, "GET search?q=needle", "")).Snapshot
	c.ok(root, "PATCH repos/o/r", `{"name": "p/s"}`)
	for _, endpoint := range []string{"search", "count", "export"} {
		c.ok(root, "GET "+endpoint+"?q=needle"+at, "")
		c.refused(api.CodeSnapshotExpired, root, "GET "+endpoint+"?q=needle+repo:p/s"+at, "")
	}
}

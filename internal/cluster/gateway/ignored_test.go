package gateway

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestAURLThatNamesARevisionIsRefused(t *testing.T) {
	c := start(t)
	c.push("c1", `{"path": "go.mod", "content": "module main"}`)
	status := func(line string) int {
		code, _ := c.exchange(root, line, "")
		return code
	}
	for _, line := range []string{"GET /api/v1/file?repo=o/r&path=go.mod&", "GET /api/v1/tree?repo=o/r&", "GET /api/v1/search?q=main&",
		"GET /file?repo=o/r&path=go.mod&", "DELETE /api/v1/repos/o/r?"} {
		for _, param := range []string{"ref=v1", "ref=", "rev=v1", "Ref=v1", "branch=dev", "tag=v1", "sha=c0"} {
			require.Equal(t, http.StatusBadRequest, status(line+param), line+param)
		}
	}
	require.Equal(t, http.StatusBadRequest, status("GET /api/v1/file?repo=o/r&path=go.mod&commit=c0"))
	require.Equal(t, http.StatusBadRequest, status("DELETE /api/v1/repos/o/r?path=go.mod"))
	require.Equal(t, http.StatusBadRequest, status("DELETE /api/v1/repos/o/r?ref=v1;"))
	require.Equal(t, http.StatusOK, status("GET /file?repo=o/r&path=go.mod&commit=c0"))
	require.Equal(t, http.StatusOK, status("GET /api/v1/file?repo=o/r&path=go.mod&utm_source=mail"))
}

func TestAPushWithAConditionInItsHeadersIsRefused(t *testing.T) {
	c := startWithoutShards(t)
	const empty = `{"repo": "o/r", "commit": "c1", "full": true, "files": 0}` + "\n"
	c.refused(api.CodeInvalidRequest, root, "POST push", empty, "If-Match", `"1"`)
	c.refused(api.CodeInvalidRequest, root, "POST push", empty, "If-None-Match", "*")
	c.ok(root, "POST push", empty)
}

func TestAWriteThatWouldBeTakenOnlyInPartIsRefused(t *testing.T) {
	c := startWithoutShards(t)
	c.ok(root, "PUT repos/o/r", `{}`)
	for _, line := range []string{"DELETE repos/o/r", "DELETE permissions", "DELETE permissions/shares/a", "DELETE syncs/s", "POST upgrade/finish", "POST etcd/move"} {
		c.refused(api.CodeInvalidRequest, root, line, `{"ref": "refs/heads/dev"}`)
		c.refused(api.CodeInvalidRequest, root, line+"?dry_run=true", "")
	}
	c.refused(api.CodeInvalidRequest, root, "DELETE permissions?forget=true", "")
	c.refused(api.CodeInvalidRequest, root, "DELETE permissions", "", "If-Match", `"1"`)
	c.refused(api.CodeInvalidRequest, root, "PUT repos/o/r?visibility=private", `{}`)
	c.refused(api.CodeInvalidRequest, root, "GET repos/o/r", `{"ref": "refs/heads/dev"}`)
	c.ok(root, "GET repos/o/r", "")
	status, _ := c.exchange(root, "DELETE /api/v1/repos/o/r", `{}`)
	require.Equal(t, http.StatusOK, status)
}

func TestEachRouteTakesWhatOpenAPISays(t *testing.T) {
	for _, route := range new(Server).routes() {
		method, path, _ := strings.Cut(strings.Replace(route.pattern, "...", "", 1), " ")
		item := described(t).Paths.Value(path)
		listed := intake{body: item.GetOperation(method).RequestBody != nil}
		for _, param := range slices.Concat(item.Parameters, item.GetOperation(method).Parameters) {
			if param.Value.In == "query" && param.Value.Name != "session" && method != http.MethodGet {
				listed.params = append(listed.params, param.Value.Name)
			}
			listed.conditions = listed.conditions || param.Value.Name == "If-Match"
		}
		assert.Equal(t, listed, intakeOf(route.pattern), route.pattern)
	}
}

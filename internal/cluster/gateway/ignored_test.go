package gateway

import (
	"net/http"
	"testing"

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

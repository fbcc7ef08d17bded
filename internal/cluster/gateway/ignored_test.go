package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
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

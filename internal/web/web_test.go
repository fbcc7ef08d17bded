package web

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func get(path, etag string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path, nil)
	r.Header.Set("If-None-Match", etag)
	Handler().ServeHTTP(w, r)
	return w
}

func TestFilesHaveTheirTypeAndThePolicy(t *testing.T) {
	for path, contentType := range map[string]string{
		"/?q=x": "text/html", "/file?repo=a/b": "text/html", "/status": "text/html",
		"/assets/main.js": "javascript", "/assets/style.css": "text/css", "/assets/logo.svg": "image/svg+xml",
	} {
		w := get(path, "")
		require.Equal(t, http.StatusOK, w.Code, path)
		require.Contains(t, w.Header().Get("Content-Type"), contentType, path)
		require.Equal(t, policy, w.Header().Get("Content-Security-Policy"), path)
		require.Equal(t, http.StatusNotModified, get(path, w.Header().Get("ETag")).Code, path)
	}
}

func TestOnlyFilesOfThisVersionMayBeKept(t *testing.T) {
	index := get("/", "")
	require.Equal(t, askEachTime, index.Header().Get("Cache-Control"))
	script := regexp.MustCompile(`src="(\S+/main.js)"`).FindStringSubmatch(index.Body.String())[1]
	for path, caching := range map[string]string{script: keepForGood, "/page/another/assets/main.js": askEachTime, "/assets/main.js": askEachTime} {
		w := get(path, "")
		require.Equal(t, http.StatusOK, w.Code, path)
		require.Equal(t, caching, w.Header().Get("Cache-Control"), path)
	}
}

func TestNothingElseIsServed(t *testing.T) {
	for _, path := range []string{"/assets/", "/assets/prism", "/assets/absent.js", "/assets/%2e%2e/index.html", "/api/v1/absent"} {
		require.Equal(t, http.StatusNotFound, get(path, "").Code, path)
	}
}

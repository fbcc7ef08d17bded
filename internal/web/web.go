// Package web serves the web page: static files that get all their data from the public API.
//
// The page builds its DOM from text nodes and never parses HTML. The content security
// policy has the browser enforce that, and refuse anything from another site.
package web

import (
	"bytes"
	"fmt"
	"net/http"
	"time"

	"github.com/klauspost/compress/gzhttp"
)

// With Trusted Types required and no policy allowed, innerHTML and its kin always throw.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'self'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// Handler serves the page. It must be mounted at the root.
func Handler() http.Handler {
	mux := http.NewServeMux()
	// These are the routes of assets/main.js.
	for _, route := range []string{"/{$}", "/file", "/tree", "/trend", "/watches", "/repos", "/status", "/tokens", "/oauth/authorize", "/signin", "/signin/callback"} {
		mux.HandleFunc("GET "+route, func(w http.ResponseWriter, r *http.Request) { serve(w, r, "index.html", askEachTime) })
	}
	// A browser asks for this when it shows plain text, such as a raw file.
	mux.HandleFunc("GET /favicon.ico", func(w http.ResponseWriter, r *http.Request) { serve(w, r, "assets/logo.svg", askEachTime) })
	mux.HandleFunc("GET /edit-query", serveEdit)
	mux.HandleFunc("GET /assets/{name...}", serveAsset)
	mux.HandleFunc("GET /page/{version}/assets/{name...}", serveAsset)
	return gzhttp.GzipHandler(mux)
}

// The values of Cache-Control.
const (
	askEachTime = "no-cache"
	keepForGood = "max-age=31536000, immutable"
)

// serveAsset lets a browser keep only what it asked for by this version. During an upgrade, another gateway may have given it another.
func serveAsset(w http.ResponseWriter, r *http.Request) {
	caching := askEachTime
	if r.PathValue("version") == built().version {
		caching = keepForGood
	}
	serve(w, r, "assets/"+r.PathValue("name"), caching)
}

func serve(w http.ResponseWriter, r *http.Request, name, caching string) {
	content, ok := built().files[name]
	if !ok {
		http.NotFound(w, r)
		return
	}
	h := w.Header()
	h.Set("Content-Security-Policy", policy)
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Referrer-Policy", "same-origin")
	h.Set("Cross-Origin-Opener-Policy", "same-origin")
	h.Set("Cache-Control", caching)
	h.Set("ETag", fmt.Sprintf(`W/"%s"`, built().version)) // It is weak because of compression.
	http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(content))
}

// Package web serves the web page: static files that get all their data from the public API.
//
// The page builds its DOM from text nodes and never parses HTML. The content security
// policy has the browser enforce that, and refuse anything from another site.
package web

import (
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/gzhttp"
)

//go:embed index.html assets
var files embed.FS

// With Trusted Types required and no policy allowed, innerHTML and its kin always throw.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'self'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// Handler serves the page. It must be mounted at the root.
func Handler() http.Handler {
	mux := http.NewServeMux()
	// These are the routes of assets/main.js.
	for _, route := range []string{"/{$}", "/file", "/tree", "/repos", "/status", "/tokens", "/oauth/authorize", "/signin", "/signin/callback"} {
		mux.HandleFunc("GET "+route, func(w http.ResponseWriter, r *http.Request) { serve(w, r, "index.html") })
	}
	// A browser asks for this when it shows plain text, such as a raw file.
	mux.HandleFunc("GET /favicon.ico", func(w http.ResponseWriter, r *http.Request) { serve(w, r, "assets/logo.svg") })
	mux.HandleFunc("GET /edit-query", serveEdit)
	mux.HandleFunc("GET /assets/dialects.js", serveDialects)
	mux.HandleFunc("GET /assets/{name...}", func(w http.ResponseWriter, r *http.Request) { serve(w, r, "assets/"+r.PathValue("name")) })
	return gzhttp.GzipHandler(mux)
}

func serve(w http.ResponseWriter, r *http.Request, name string) {
	tag, ok := etags()[name]
	if !ok {
		http.NotFound(w, r)
		return
	}
	h := w.Header()
	h.Set("Content-Security-Policy", policy)
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Referrer-Policy", "same-origin")
	h.Set("Cross-Origin-Opener-Policy", "same-origin")
	// The browser asks each time, so an upgrade never mixes old modules with new.
	h.Set("Cache-Control", "no-cache")
	h.Set("ETag", tag)
	http.ServeFileFS(w, r, files, name)
}

// etags has a tag for each file, and none for a folder. They are weak because of compression.
var etags = sync.OnceValue(func() map[string]string {
	tags := map[string]string{}
	_ = fs.WalkDir(files, ".", func(name string, _ fs.DirEntry, _ error) error {
		if content, err := files.ReadFile(name); err == nil {
			tags[name] = fmt.Sprintf(`W/"%x"`, xxhash.Sum64(content))
		}
		return nil
	})
	return tags
})

package web

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"

	"github.com/go-enry/go-enry/v2/data"

	"github.com/spur-search/spur/internal/search/linguist"
)

// dialectsModule tells the page what lang: finds, so that a filter's number can be that of its results.
var dialectsModule = sync.OnceValue(func() []byte {
	var entries [][2]any
	for _, language := range slices.Sorted(maps.Keys(data.IDByLanguage)) {
		if found := linguist.WithDialects(language); len(found) > 1 {
			entries = append(entries, [2]any{language, found})
		}
	}
	list, _ := json.Marshal(entries) // Strings always encode.
	return fmt.Appendf(nil, "export const dialects = new Map(%s);\n", list)
})

func serveDialects(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "text/javascript; charset=utf-8")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-cache")
	_, _ = w.Write(dialectsModule()) // If the client has gone, there is no one to tell.
}

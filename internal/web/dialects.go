package web

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/go-enry/go-enry/v2/data"

	"github.com/spur-search/spur/internal/search/linguist"
)

// dialectsModule tells the page what lang: finds, so that a filter's number can be that of its results.
func dialectsModule() []byte {
	var entries [][2]any
	for _, language := range slices.Sorted(maps.Keys(data.IDByLanguage)) {
		if found := linguist.WithDialects(language); len(found) > 1 {
			entries = append(entries, [2]any{language, found})
		}
	}
	list, _ := json.Marshal(entries) // Strings always encode.
	return fmt.Appendf(nil, "export const dialects = new Map(%s);\n", list)
}

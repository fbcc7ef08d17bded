package scan

import (
	"sync"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/planner"
)

// A variant of a known file, such as Dockerfile.prod, is stored with no language. Searches give it one,
// since a stored language would change its tier.

// languageAt returns a location's language.
func languageAt(at locations.Ref) string {
	language := at.Language()
	if language != "" || at.Is(locations.IsBinary) {
		return language
	}
	return linguist.OfVariant(at.FilePath())
}

// variantPaths finds a superset of the paths of variants.
var variantPaths = sync.OnceValue(func() *segment.Query {
	return segment.Compile(&planner.Plan{Op: planner.Literal, Literal: linguist.InEveryVariant}, false).ForPaths()
})

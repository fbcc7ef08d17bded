package present

import (
	"context"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

// followedFiles are enough to hold the one that was meant, and few enough to leave the query's own results in sight.
const followedFiles = 5

// Followed is a suggested query with its best files.
type Followed struct {
	Query string
	Page  *api.SearchResponse
}

// Follow runs the sure suggestion of a first page, and its fallback if that finds no source, at that page's snapshot. It follows no further one.
// It returns nil if there is none, or if they find nothing or fail: the page's own hint still offers the suggestion.
func Follow(ctx context.Context, c *client.Client, asked api.SearchRequest, page *api.SearchResponse) *Followed {
	if !page.SuggestionSure || asked.Cursor != "" {
		return nil
	}
	asked.Limit, asked.Snapshot = min(asked.Limit, followedFiles), page.Snapshot
	var quoted *Followed
	for _, query := range []string{page.Suggestion, page.SuggestionFallback} {
		if query == "" {
			break
		}
		asked.Query = query
		answer, err := c.Search(ctx, asked)
		switch {
		case err != nil:
			return quoted
		case len(answer.Results) == 0:
		case !answer.LacksSource:
			return &Followed{query, answer}
		case quoted == nil:
			quoted = &Followed{query, answer}
		}
	}
	return quoted
}

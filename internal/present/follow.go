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

// Follow runs the sure suggestion of a first page, and its fallback if that finds nothing, at that page's snapshot. It follows no further one.
// It returns nil if there is none, or if they find nothing or fail: the page's own hint still offers the suggestion.
func Follow(ctx context.Context, c *client.Client, asked api.SearchRequest, page *api.SearchResponse) *Followed {
	if !page.SuggestionSure || asked.Cursor != "" {
		return nil
	}
	asked.Limit, asked.Snapshot = min(asked.Limit, followedFiles), page.Snapshot
	for _, query := range []string{page.Suggestion, page.SuggestionFallback} {
		if query == "" {
			return nil
		}
		asked.Query = query
		answer, err := c.Search(ctx, asked)
		if err != nil {
			return nil
		}
		if len(answer.Results) > 0 {
			return &Followed{query, answer}
		}
	}
	return nil
}

package present

import (
	"context"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

// followedFiles are enough to hold the one that was meant, and few enough to leave the query's own results in sight.
const followedFiles = 5

// Follow runs the sure suggestion of a first page, and returns its best files. It follows no further one.
// It returns nil if there is none, or if it finds nothing or fails: the page's own hint still offers it.
func Follow(ctx context.Context, c *client.Client, asked api.SearchRequest, page *api.SearchResponse) *api.SearchResponse {
	if !page.SuggestionSure || page.Suggestion == "" || asked.Cursor != "" {
		return nil
	}
	asked.Query, asked.Limit = page.Suggestion, min(asked.Limit, followedFiles)
	followed, err := c.Search(ctx, asked)
	if err != nil || len(followed.Results) == 0 {
		return nil
	}
	return followed
}

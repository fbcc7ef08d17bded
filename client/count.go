package client

import (
	"context"
	"net/http"

	"github.com/spur-search/spur/api"
)

// Count returns how many locations match a query. Check Exact and Partial before taking the number as the whole truth.
func (c *Client) Count(ctx context.Context, count api.CountRequest) (*api.CountResponse, error) {
	return call[api.CountResponse](ctx, c, request{method: http.MethodPost, path: "count"}, count)
}

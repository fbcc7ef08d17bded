package client

import (
	"context"

	"github.com/spur-search/spur/api"
)

// Count returns how many locations match a query. Check Exact and Partial before taking the number as the whole truth.
func (c *Client) Count(ctx context.Context, count api.CountRequest) (*api.CountResponse, error) {
	return callWithin[api.CountResponse](ctx, c, "count", count.TimeoutMS, count)
}

package catalogclient

import (
	"context"

	"github.com/spur-search/spur/internal/wire"
)

// Pace is a pacing.Ask.
func (c *Client) Pace(ctx context.Context, req *wire.PaceRequest) (*wire.PaceResponse, error) {
	return lead(ctx, c, wire.CatalogClient.Pace, req)
}

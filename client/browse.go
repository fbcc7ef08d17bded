package client

import (
	"context"
	"net/http"

	"github.com/spur-search/spur/api"
)

// Tree lists a folder at a snapshot, or at the newest one if snapshot is "". A path of "" is the top folder.
func (c *Client) Tree(ctx context.Context, repo, path, snapshot string) (*api.Tree, error) {
	return call[api.Tree](ctx, c, request{method: http.MethodGet, path: "tree", query: locate(repo, path, snapshot)}, nil)
}

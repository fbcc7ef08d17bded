package client

import (
	"context"
	"net/http"
	"strconv"

	"github.com/spur-search/spur/api"
)

// Outline lists what a file defines, at a snapshot, or at the newest one if snapshot is "". For a ref, repo is its long name.
func (c *Client) Outline(ctx context.Context, repo, path, snapshot string) (*api.Outline, error) {
	return call[api.Outline](ctx, c, request{method: http.MethodGet, path: "outline", query: locate(repo, path, snapshot)}, nil)
}

// Definitions finds the definitions of the name at a place in the text that File gives.
func (c *Client) Definitions(ctx context.Context, repo, path, snapshot string, click api.Click) (*api.DefinitionList, error) {
	query := locate(repo, path, snapshot)
	query.Set("line", strconv.Itoa(click.Line))
	query.Set("offset", strconv.Itoa(click.Offset))
	query.Set("name", click.Name)
	query.Set("timeout_ms", strconv.Itoa(click.TimeoutMS))
	return call[api.DefinitionList](ctx, c, request{method: http.MethodGet, path: "definitions", query: query}, nil)
}

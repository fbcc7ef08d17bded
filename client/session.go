package client

import (
	"context"
	"net/http"

	"github.com/spur-search/spur/api"
)

// Session says whom the client's token stands for.
func (c *Client) Session(ctx context.Context) (*api.Session, error) {
	return call[api.Session](ctx, c, request{method: http.MethodGet, path: "session"}, nil)
}

// RevokeOwnToken ends the client's own token.
func (c *Client) RevokeOwnToken(ctx context.Context) error {
	_, err := call[api.Revocation](ctx, c, request{method: http.MethodDelete, path: "me/tokens"}, api.RevokeRequest{Token: c.link.token()})
	return err
}

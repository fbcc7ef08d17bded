package client

import (
	"context"
	"net/http"

	"github.com/spur-search/spur/api"
)

// BeginPass begins a pass of copying permissions from a code host, and ends any earlier one. Read the host only after it.
// It returns a client whose writes belong to that pass: they fail with api.CodeChanged once a later one has begun.
func (c *Client) BeginPass(ctx context.Context, pass api.PassRequest) (*Client, error) {
	begun, err := call[api.Pass](ctx, c, request{method: http.MethodPost, path: "permissions/begin"}, pass)
	if err != nil {
		return nil, err
	}
	inPass := *c
	inPass.link.pass = begun.Pass
	return &inPass, nil
}

// Pass returns the number of the pass of a client from BeginPass.
func (c *Client) Pass() string { return c.link.pass }

// FinishPass renews the lease, for a client from BeginPass that has written every removal.
func (c *Client) FinishPass(ctx context.Context) error {
	return do[api.Pass](ctx, c, request{method: http.MethodPost, path: "permissions/finish"}, nil)
}

// Permissions says whether permissions are copied from a code host, and for how long they still count.
func (c *Client) Permissions(ctx context.Context) (*api.Permissions, error) {
	return call[api.Permissions](ctx, c, request{method: http.MethodGet, path: "permissions"}, nil)
}

// ResetPermissions ends the lease, empties the roster, removes the copied rights, and ends the tokens and sessions of all the host's users.
func (c *Client) ResetPermissions(ctx context.Context) error {
	return do[api.Permissions](ctx, c, request{method: http.MethodDelete, path: "permissions", once: true}, nil)
}

// EndShare ends the lease of one of several syncs, and takes away the rights that it has copied.
func EndShare(ctx context.Context, c *Client, share string) error {
	return do[api.Permissions](ctx, c, request{method: http.MethodDelete, path: "permissions/shares/" + share, once: true}, nil)
}

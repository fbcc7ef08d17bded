package client

import (
	"context"
	"net/http"

	"github.com/spur-search/spur/api"
)

// Verify compares every repository's stored tree with what the shards hold, at one snapshot.
func (c *Client) Verify(ctx context.Context) (*api.VerifyReport, error) {
	return call[api.VerifyReport](ctx, c, request{method: http.MethodPost, path: "verify", unbounded: true}, nil)
}

// VerifyInParts is Verify for a large cluster. It calls progress every few seconds with the totals so far.
func (c *Client) VerifyInParts(ctx context.Context, progress func(*api.VerifyReport)) (*api.VerifyReport, error) {
	all := new(api.VerifyReport)
	for req := (api.VerifyRequest{InParts: true}); ; {
		part, err := call[api.VerifyReport](ctx, c, request{method: http.MethodPost, path: "verify"}, req)
		if err != nil {
			return nil, err
		}
		all.Snapshot = part.Snapshot
		all.Repos += part.Repos
		all.Files += part.Files
		all.Mismatches = append(all.Mismatches, part.Mismatches...)
		all.Damaged = append(all.Damaged, part.Damaged...)
		all.BadTrees = append(all.BadTrees, part.BadTrees...)
		if part.Shards.Missing >= all.Shards.Missing {
			all.Shards = part.Shards
		}
		if part.Cursor == "" || len(all.Mismatches)+len(all.BadTrees) >= api.MaxMismatches {
			return all, nil
		}
		progress(all)
		req.Cursor = part.Cursor
	}
}

package contract

import (
	"context"
	"net/http"
)

// Count is the answer of POST /api/v1/count.
type Count struct {
	Coverage
	Files  int     `json:"files"`
	Exact  bool    `json:"exact"`
	Groups []Group `json:"groups,omitempty"`
	// High comes with an estimate.
	High *int `json:"high,omitempty"`
}

// Group is one repository's or ref's part of a Count.
type Group struct {
	Name  string `json:"name"`
	Files int    `json:"files"`
	// Commit comes with a count by ref.
	Commit string `json:"commit,omitempty"`
}

// CountBy counts the locations that match, by "repo" or "ref".
func (c *Client) CountBy(ctx context.Context, by, query string) (*Count, error) {
	return decode[Count](c.JSON(ctx, http.MethodPost, "/api/v1/count", map[string]string{"query": query, "by": by}))
}

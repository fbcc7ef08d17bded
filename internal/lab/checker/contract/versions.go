package contract

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
)

// Receipt answers a change of settings, of a team or of tokens.
type Receipt struct {
	// ETag is the version that the change made, from the answer's header.
	ETag string `json:"etag,omitempty"`
	// Pending says that new readers must still wait for earlier pushes.
	Pending bool `json:"pending,omitempty"`
}

// Change sends a value, or no body for nil. Unless ifMatch is empty, it is to hold only at that version.
func (c *Client) Change(ctx context.Context, method, path string, value any, ifMatch string) (*Receipt, error) {
	var body bytes.Buffer
	if value != nil {
		if err := json.NewEncoder(&body).Encode(value); err != nil {
			return nil, err
		}
	}
	condition := http.Header{}
	if ifMatch != "" {
		condition.Set("If-Match", ifMatch)
	}
	answer, header, err := c.Exchange(ctx, method, path, &body, condition)
	receipt, err := decode[Receipt](answer, err)
	if err != nil {
		return nil, err
	}
	receipt.ETag = header.Get("ETag")
	return receipt, nil
}

// Team is a team's state.
type Team struct {
	Members []string `json:"members"`
	// ETag is its version, from the answer's header.
	ETag string `json:"etag,omitempty"`
}

// Team returns a team's state.
func (c *Client) Team(ctx context.Context, name string) (*Team, error) {
	body, header, err := c.Exchange(ctx, http.MethodGet, "/api/v1/teams/"+name, nil, nil)
	team, err := decode[Team](body, err)
	if err != nil {
		return nil, err
	}
	team.ETag = header.Get("ETag")
	return team, nil
}

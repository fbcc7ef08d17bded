package contract

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"time"
)

// ReasonHistory says that a history in scope is withheld, or hasn't been pushed.
const ReasonHistory = "history"

// HistoryPush keeps a repository's history up to Base, and replaces the rest.
type HistoryPush struct {
	Repo    string   `json:"repo"`
	Commit  string   `json:"commit"`
	Base    string   `json:"base"`
	Commits []Commit `json:"commits"`
	// Unfinished says that Commits stop short of Commit.
	Unfinished bool `json:"unfinished,omitempty"`
	Wait       bool `json:"wait,omitempty"`
}

// Commit is one of a history. Each of its files holds a patch.
type Commit struct {
	ID      string    `json:"commit"`
	Parent  string    `json:"parent,omitempty"`
	Side    bool      `json:"side,omitempty"`
	Date    time.Time `json:"date,omitzero"`
	Patches []File    `json:"patches,omitempty"`
}

// PushHistory sends a push to a history once.
func (c *Client) PushHistory(ctx context.Context, push HistoryPush) (*Ack, error) {
	var lines []any
	for _, commit := range push.Commits {
		patches := commit.Patches
		commit.Patches = nil
		lines = append(lines, commit)
		for _, patch := range patches {
			lines = append(lines, patch)
		}
	}
	header := map[string]any{"repo": push.Repo + ":history", "commit": push.Commit, "base": push.Base, "unfinished": push.Unfinished, "files": len(lines)}
	var body bytes.Buffer
	for _, line := range append([]any{header}, lines...) {
		if err := json.NewEncoder(&body).Encode(line); err != nil {
			return nil, err
		}
	}
	return c.postPush(ctx, body.Bytes(), push.Wait)
}

func (c *Client) postPush(ctx context.Context, body []byte, wait bool) (*Ack, error) {
	path := "/api/v1/push"
	if wait {
		path += "?wait=true"
	}
	return decode[Ack](c.Do(ctx, http.MethodPost, path, bytes.NewReader(body), nil))
}

package contract

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
)

// Watch is a saved query.
type Watch struct {
	ID    string `json:"id"`
	Query string `json:"query"`
	Feed  string `json:"feed"`
}

// Event is a patch that matches a watch.
type Event struct {
	ID string `json:"id"`
	Exported
}

// Events is a page of a watch.
type Events struct {
	Events   []Event  `json:"events"`
	Cursor   string   `json:"cursor"`
	More     bool     `json:"more"`
	Reasons  []string `json:"partial_reasons"`
	Withheld []string `json:"withheld"`
}

// AddWatch makes a watch of the caller's.
func (c *Client) AddWatch(ctx context.Context, query string) (*Watch, error) {
	return decode[Watch](c.JSON(ctx, http.MethodPost, "/api/v1/watches", map[string]string{"query": query}))
}

// DeleteWatch ends a watch.
func (c *Client) DeleteWatch(ctx context.Context, id string) error {
	_, err := c.Do(ctx, http.MethodDelete, "/api/v1/watches/"+id, nil, nil)
	return err
}

// Events returns a watch's first events after a cursor, which may be "".
func (c *Client) Events(ctx context.Context, id, cursor string, limit int) (*Events, error) {
	query := url.Values{"cursor": {cursor}, "limit": {strconv.Itoa(limit)}}
	return decode[Events](c.Do(ctx, http.MethodGet, "/api/v1/watches/"+id+"/events?"+query.Encode(), nil, nil))
}

// Feed returns the text of a watch's feed. It asks this client's gateway, and sends no token.
func (c *Client) Feed(ctx context.Context, watch *Watch) (string, error) {
	feed, err := url.Parse(watch.Feed)
	if err != nil {
		return "", err
	}
	text, err := (&Client{URL: c.URL}).Do(ctx, http.MethodGet, feed.RequestURI(), nil, nil)
	return string(text), err
}

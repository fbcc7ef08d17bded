package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/spur-search/spur/api"
)

// Watches has the calls on the caller's watches.
type Watches struct{ client *Client }

// Watches needs a user's token, or the admin's.
func (c *Client) Watches() Watches { return Watches{c} }

// Add saves a query. After an error for which IsUnanswered holds, List tells whether it was saved.
func (w Watches) Add(ctx context.Context, query string) (*api.Watch, error) {
	return call[api.Watch](ctx, w.client, request{method: http.MethodPost, path: "watches", once: true}, api.WatchRequest{Query: query})
}

// List returns them all, oldest first.
func (w Watches) List(ctx context.Context) ([]api.Watch, error) {
	list, err := call[api.WatchList](ctx, w.client, request{method: http.MethodGet, path: "watches"}, nil)
	if err != nil {
		return nil, err
	}
	return list.Watches, nil
}

// Delete ends a watch and its feed.
func (w Watches) Delete(ctx context.Context, id string) error {
	if err := api.CheckWatchID(id); err != nil {
		return err
	}
	return do[api.Deletion](ctx, w.client, request{method: http.MethodDelete, path: "watches/" + id, once: true}, nil)
}

// Events returns a page of a watch's events. To miss none, save a cursor only once the events before it are handled.
func (w Watches) Events(ctx context.Context, id string, page api.EventsRequest) (*api.Events, error) {
	if err := api.CheckWatchID(id); err != nil {
		return nil, err
	}
	params := url.Values{"cursor": {page.Cursor}, "limit": {strconv.Itoa(page.Limit)}, "newest": {strconv.FormatBool(page.Newest)}}
	return call[api.Events](ctx, w.client, request{method: http.MethodGet, path: "watches/" + id + "/events", query: params}, nil)
}

package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"

	"github.com/spur-search/spur/api"
)

// ReportSync replaces a sync's report.
func (c *Client) ReportSync(ctx context.Context, name string, report api.SyncReport) error {
	return do[api.SyncName](ctx, c, request{method: http.MethodPut, path: "syncs/" + name}, report)
}

// RetireSync forgets a sync's report, so that its repositories no longer count as mirrors. Its next report undoes that.
func (c *Client) RetireSync(ctx context.Context, name string) error {
	return do[api.SyncName](ctx, c, request{method: http.MethodDelete, path: "syncs/" + name, once: true}, nil)
}

// SetWait makes a repository stale until its next push. If awaited is "", it ends that.
func (c *Client) SetWait(ctx context.Context, repo string, awaited api.Awaited) error {
	return do[api.SyncName](ctx, c, request{method: http.MethodPut, path: "waits/" + repo}, api.Wait{For: awaited})
}

// Syncs yields every sync that has reported. It ends after an error.
func (c *Client) Syncs(ctx context.Context) iter.Seq2[api.Sync, error] {
	return pages(ctx, c, "syncs", url.Values{}, func(page *api.SyncList) ([]api.Sync, string) { return page.Syncs, page.Cursor })
}

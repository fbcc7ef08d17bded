package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/spur-search/spur/api"
)

// ErrCutOff marks an export that ended without its closing line.
var ErrCutOff = errors.New("the export was cut off")

// Search returns one page of results. Check Partial before taking it as complete.
func (c *Client) Search(ctx context.Context, search api.SearchRequest) (*api.SearchResponse, error) {
	return callWithin[api.SearchResponse](ctx, c, "search", search.TimeoutMS, search)
}

// Export calls each for every location that matches, at one snapshot, and stops
// at its first error. Unless Export returns the closing line, files are missing.
// Where the server ends a request at its deadline, Export resumes it with another.
func (c *Client) Export(ctx context.Context, query string, each func(*api.ExportFile) error) (*api.ExportDone, error) {
	req, files := api.ExportRequest{Query: query}, 0
	for {
		done, err := c.ExportPart(ctx, req, each)
		if err != nil {
			return nil, err
		}
		files += done.Files
		if done.Cursor == "" {
			done.Files = files
			return done, nil
		}
		req.Cursor = done.Cursor
	}
}

// ExportPart is one request of Export. If its closing line has a Cursor, there is more.
func (c *Client) ExportPart(ctx context.Context, req api.ExportRequest, each func(*api.ExportFile) error) (*api.ExportDone, error) {
	body, err := c.link.open(ctx, request{method: http.MethodPost, path: "export"}, req)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	lines := jsontext.NewDecoder(body)
	for {
		var line struct {
			api.ExportFile
			api.ExportDone
			api.ErrorResponse
		}
		err := json.UnmarshalDecode(lines, &line)
		switch {
		case err != nil:
			return nil, fmt.Errorf("%w: %w", ErrCutOff, err)
		case line.Error != nil:
			return nil, fmt.Errorf("%w: %w", ErrCutOff, line.Error)
		case line.Done:
			return &line.ExportDone, nil
		}
		if err := each(&line.ExportFile); err != nil {
			return nil, err
		}
	}
}

// File streams a file's text at a snapshot, or at the newest one if snapshot is "".
// The caller closes it.
func (c *Client) File(ctx context.Context, repo, path, snapshot string) (io.ReadCloser, error) {
	return c.link.openFile(ctx, locate(repo, path, snapshot))
}

func (l *link) openFile(ctx context.Context, query url.Values) (io.ReadCloser, error) {
	return l.open(ctx, request{method: http.MethodGet, path: "file", query: query, proof: "Spur-Blob"}, nil)
}

func locate(repo, path, snapshot string) url.Values {
	query := url.Values{"repo": {repo}, "path": {path}}
	if snapshot != "" {
		query.Set("snapshot", snapshot)
	}
	return query
}

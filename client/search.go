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

// StreamSearch is Search for a page that may be too large to hold. It returns the answer's JSON as that arrives, and the caller closes it.
func (c *Client) StreamSearch(ctx context.Context, search api.SearchRequest) (io.ReadCloser, error) {
	return c.link.open(ctx, request{method: http.MethodPost, path: "search"}, search)
}

// Export calls each for every location that matches, at one snapshot, and stops
// at its first error. Unless Export returns the closing line, files are missing.
// Where the server ends a request at its deadline, Export resumes it with another.
func (c *Client) Export(ctx context.Context, query string, each func(*api.ExportFile) error) (*api.ExportDone, error) {
	return resuming(query, func(req api.ExportRequest) (*api.ExportDone, error) { return c.ExportPart(ctx, req, each) })
}

// CountLines is Export, but gives each the number of a file's lines in place of them. So its memory doesn't grow with a file.
func (c *Client) CountLines(ctx context.Context, query string, each func(file *api.ExportFile, lines int)) (*api.ExportDone, error) {
	return resuming(query, func(req api.ExportRequest) (*api.ExportDone, error) { return c.CountLinesPart(ctx, req, each) })
}

// resuming makes one request of an export after another, until one has no cursor.
func resuming(query string, part func(api.ExportRequest) (*api.ExportDone, error)) (*api.ExportDone, error) {
	req, files := api.ExportRequest{Query: query}, 0
	for {
		done, err := part(req)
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
	return c.exportPart(ctx, req, each)
}

// CountLinesPart is one request of CountLines.
func (c *Client) CountLinesPart(ctx context.Context, req api.ExportRequest, each func(file *api.ExportFile, lines int)) (*api.ExportDone, error) {
	lines := 0
	count := json.UnmarshalFromFunc(func(d *jsontext.Decoder, _ *[]api.Line) error {
		if open, err := d.ReadToken(); err != nil || open.Kind() != '[' {
			return err
		}
		for ; d.PeekKind() != ']'; lines++ {
			if err := d.SkipValue(); err != nil {
				return err
			}
		}
		_, err := d.ReadToken()
		return err
	})
	return c.exportPart(ctx, req, func(file *api.ExportFile) error {
		each(file, lines)
		lines = 0
		return nil
	}, json.WithUnmarshalers(count))
}

func (c *Client) exportPart(ctx context.Context, req api.ExportRequest, each func(*api.ExportFile) error, options ...json.Options) (*api.ExportDone, error) {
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
		err := json.UnmarshalDecode(lines, &line, options...)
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

package contract

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
)

// ErrMalformed marks a complete answer with status 200 that isn't what the API describes.
var ErrMalformed = errors.New("malformed answer")

// idleConnections keeps a connection for every concurrent caller of a check, so that a long run
// doesn't use up the machine's ports.
const idleConnections = 256

var shared = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: idleConnections}}

// Client is one caller of one gateway. An empty Token is the anonymous caller.
type Client struct {
	URL   string
	Token string

	transport http.RoundTripper // nil for the shared connections
}

// As returns a client of the same gateway with another token.
func (c *Client) As(token string) *Client { return &Client{URL: c.URL, Token: token} }

// Do sends any request and returns the answer's body. A status other than 200 is a *Refusal.
func (c *Client) Do(ctx context.Context, method, path string, body io.Reader, header http.Header) ([]byte, error) {
	answer, _, err := c.Exchange(ctx, method, path, body, header)
	return answer, err
}

// Exchange is Do, and returns the answer's header too.
func (c *Client) Exchange(ctx context.Context, method, path string, body io.Reader, header http.Header) ([]byte, http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.URL+path, body)
	if err != nil {
		return nil, nil, err
	}
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	maps.Copy(request.Header, header)
	sender := shared
	if c.transport != nil {
		sender = &http.Client{Transport: c.transport}
	}
	response, err := sender.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, nil, refusalOf(response, answer)
	}
	return answer, response.Header, nil
}

func refusalOf(response *http.Response, body []byte) *Refusal {
	var answer struct {
		Error Refusal `json:"error"`
	}
	if json.Unmarshal(body, &answer) != nil {
		answer.Error.Message = string(body)
	}
	answer.Error.Status = response.StatusCode
	answer.Error.RetryAfter = response.Header.Get("Retry-After")
	return &answer.Error
}

// JSON is Do with a value as the request's body.
func (c *Client) JSON(ctx context.Context, method, path string, value any) ([]byte, error) {
	body, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	return c.Do(ctx, method, path, bytes.NewReader(body), nil)
}

func decode[T any](body []byte, err error) (*T, error) {
	if err != nil {
		return nil, err
	}
	value := new(T)
	if err := json.Unmarshal(body, value); err != nil {
		return nil, fmt.Errorf("%w: %w: %.200q", ErrMalformed, err, body)
	}
	return value, nil
}

// NewToken returns a token that makes its bearer this user for ttlSeconds. With pushTo, it can only push, to those owners.
func (c *Client) NewToken(ctx context.Context, user string, ttlSeconds int, pushTo ...string) (string, error) {
	request := map[string]any{"user": user, "ttl_seconds": ttlSeconds}
	if len(pushTo) > 0 {
		request["push"] = pushTo
	}
	answer, err := decode[struct {
		Token string `json:"token"`
	}](c.JSON(ctx, http.MethodPost, "/api/v1/tokens", request))
	if err != nil {
		return "", err
	}
	return answer.Token, nil
}

// PutRepo creates a repository, or replaces its settings.
func (c *Client) PutRepo(ctx context.Context, name string, settings Settings) error {
	_, err := c.JSON(ctx, http.MethodPut, "/api/v1/repos/"+name, settings)
	return err
}

// PatchRepo changes some of a repository's settings, or its name.
func (c *Client) PatchRepo(ctx context.Context, name string, patch Patch) error {
	_, err := c.JSON(ctx, http.MethodPatch, "/api/v1/repos/"+name, patch)
	return err
}

// DeleteRepo deletes a repository.
func (c *Client) DeleteRepo(ctx context.Context, name string) error {
	_, err := c.Do(ctx, http.MethodDelete, "/api/v1/repos/"+name, nil, nil)
	return err
}

// PutTeam replaces a team's members.
func (c *Client) PutTeam(ctx context.Context, name string, members ...string) error {
	_, err := c.JSON(ctx, http.MethodPut, "/api/v1/teams/"+name, map[string][]string{"members": append([]string{}, members...)})
	return err
}

// Repo returns a repository's state, at a snapshot unless that is empty.
func (c *Client) Repo(ctx context.Context, name, snapshot string) (*Repo, error) {
	path := "/api/v1/repos/" + name
	if snapshot != "" {
		path += "?snapshot=" + url.QueryEscape(snapshot)
	}
	body, header, err := c.Exchange(ctx, http.MethodGet, path, nil, nil)
	repo, err := decode[Repo](body, err)
	if err != nil {
		return nil, err
	}
	repo.ETag = header.Get("ETag")
	return repo, nil
}

// Tree lists a repository's top folder, at a snapshot unless that is empty.
func (c *Client) Tree(ctx context.Context, repo, snapshot string) (*Tree, error) {
	query := url.Values{"repo": {repo}}
	if snapshot != "" {
		query.Set("snapshot", snapshot)
	}
	return decode[Tree](c.Do(ctx, http.MethodGet, "/api/v1/tree?"+query.Encode(), nil, nil))
}

// File returns a file's text, at a snapshot unless that is empty.
func (c *Client) File(ctx context.Context, repo, path, snapshot string) (string, error) {
	query := url.Values{"repo": {repo}, "path": {path}}
	if snapshot != "" {
		query.Set("snapshot", snapshot)
	}
	text, err := c.Do(ctx, http.MethodGet, "/api/v1/file?"+query.Encode(), nil, nil)
	return string(text), err
}

// Status returns the cluster's state.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	return decode[Status](c.Do(ctx, http.MethodGet, "/api/v1/status", nil, nil))
}

// Resize asks for more shards.
func (c *Client) Resize(ctx context.Context, shards int) error {
	_, err := c.JSON(ctx, http.MethodPatch, "/api/v1/cluster", map[string]int{"shards": shards})
	return err
}

// Ready returns nil once searches and pushes work.
func (c *Client) Ready(ctx context.Context) error {
	_, err := c.Do(ctx, http.MethodGet, "/readyz", nil, nil)
	return err
}

// Search returns one page.
func (c *Client) Search(ctx context.Context, search Search) (*Page, error) {
	body, err := c.JSON(ctx, http.MethodPost, "/api/v1/search", search)
	page, err := decode[Page](body, err)
	if err == nil && len(body) > 1<<20 {
		page.Bytes = len(body)
	}
	return page, err
}

// Export returns every match. An export without its closing line is io.ErrUnexpectedEOF.
func (c *Client) Export(ctx context.Context, query string) (*Export, error) {
	return c.ExportPart(ctx, Search{Query: query})
}

// ExportPart is Export with a search's Cursor and TimeoutMS.
func (c *Client) ExportPart(ctx context.Context, part Search) (*Export, error) {
	body, err := c.JSON(ctx, http.MethodPost, "/api/v1/export", Search{Query: part.Query, Cursor: part.Cursor, TimeoutMS: part.TimeoutMS})
	if err != nil {
		return nil, err
	}
	export := &Export{}
	for line := range bytes.Lines(body) {
		if export.Closing.Done {
			return nil, fmt.Errorf("%w: a line follows the closing line", ErrMalformed)
		}
		entry, err := decode[struct {
			Exported
			Closing
		}](line, nil)
		switch {
		case err != nil:
			return nil, err
		case entry.Done:
			export.Closing = entry.Closing
		case entry.Repo == "":
			return nil, fmt.Errorf("export ends with %.300q: %w", line, io.ErrUnexpectedEOF)
		default:
			export.Files = append(export.Files, entry.Exported)
		}
	}
	if !export.Closing.Done {
		return nil, fmt.Errorf("export has no closing line: %w", io.ErrUnexpectedEOF)
	}
	return export, nil
}

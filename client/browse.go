package client

import (
	"context"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strconv"

	"github.com/spur-search/spur/api"
)

// Tree lists a folder at a snapshot, or at the newest one if snapshot is "". A path of "" is the top folder.
func (c *Client) Tree(ctx context.Context, repo, path, snapshot string) (*api.Tree, error) {
	return call[api.Tree](ctx, c, request{method: http.MethodGet, path: "tree", query: locate(repo, path, snapshot)}, nil)
}

// Refs lists a repository's indexed branches and tags, with their commits at a snapshot, or at the newest one if snapshot is "".
// Their long names work in Push, File, Tree, Repo and DeleteRepo.
func (c *Client) Refs(ctx context.Context, repo, snapshot string) (*api.RefList, error) {
	query := url.Values{"repo": {repo}}
	if snapshot != "" {
		query.Set("snapshot", snapshot)
	}
	return call[api.RefList](ctx, c, request{method: http.MethodGet, path: "refs", query: query}, nil)
}

// FileLines is File for some of a file's lines.
func (c *Client) FileLines(ctx context.Context, repo, path, snapshot string, lines api.FileRange) (io.ReadCloser, error) {
	query := locate(repo, path, snapshot)
	query.Set("start_line", strconv.Itoa(lines.StartLine))
	query.Set("end_line", strconv.Itoa(lines.EndLine))
	return c.link.openFile(ctx, query)
}

// noBlob is an id that no content has.
const noBlob = "ffffffffffffffffffffffffffffffffffffffff"

// HasFile reports whether a readable repository has a file of any kind at a path, at its indexed commit. It needs no shard to be up.
func (c *Client) HasFile(ctx context.Context, repo, path string) (bool, error) {
	query := locate(repo, path, "")
	query.Set("blob", noBlob) // The server refuses another content before it turns to a shard.
	text, err := c.link.openFile(ctx, query)
	switch {
	case api.HasCode(err, api.CodeNotFound):
		return false, nil
	case api.HasCode(err, api.CodeSnapshotExpired), api.HasCode(err, api.CodeTooLarge):
		return true, nil
	case err != nil:
		return false, err
	}
	return true, text.Close()
}

// ReadablePage returns a page of the repositories that the caller can read.
// An owner of "" is any, a cursor of "" the start, and a limit of 0 the default.
func (c *Client) ReadablePage(ctx context.Context, owner, cursor string, limit int) (*api.RepoList, error) {
	query := url.Values{"owner": {owner}, "cursor": {cursor}, "limit": {strconv.Itoa(limit)}}
	return call[api.RepoList](ctx, c, request{method: http.MethodGet, path: "readable", query: query}, nil)
}

// Readable yields every repository that the caller can read, of one owner unless that is "". It ends after an error.
func (c *Client) Readable(ctx context.Context, owner string) iter.Seq2[api.Repo, error] {
	return func(yield func(api.Repo, error) bool) {
		cursor := ""
		for {
			page, err := c.ReadablePage(ctx, owner, cursor, 0)
			if err != nil {
				yield(api.Repo{}, err)
				return
			}
			for _, repo := range page.Repos {
				if !yield(repo, nil) {
					return
				}
			}
			if page.Cursor == "" {
				return
			}
			cursor = page.Cursor
		}
	}
}

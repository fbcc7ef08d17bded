package client

import (
	"context"
	"iter"
	"maps"
	"net/http"
	"net/url"

	"github.com/spur-search/spur/api"
)

// Repo returns a repository's settings and commits. One that the caller can't
// read is api.CodeNotFound, like one that doesn't exist.
func (c *Client) Repo(ctx context.Context, name string) (*api.Repo, error) {
	return call[api.Repo](ctx, c, request{method: http.MethodGet, path: "repos/" + name}, nil)
}

// Repos yields every repository, a page at a time. It ends after an error.
func (c *Client) Repos(ctx context.Context) iter.Seq2[api.Repo, error] {
	return pages(ctx, c, "repos", url.Values{}, func(page *api.RepoList) ([]api.Repo, string) { return page.Repos, page.Cursor })
}

// FormerNames yields the names that repositories with a source have lost: all, or unless it is empty, only that one. It ends after an error.
func (c *Client) FormerNames(ctx context.Context, name string) iter.Seq2[api.FormerName, error] {
	split := func(page *api.FormerNameList) ([]api.FormerName, string) { return page.Names, page.Cursor }
	return pages(ctx, c, "former-names", url.Values{"name": {name}}, split)
}

// pages yields the items of a list. split returns a page's items and its cursor.
func pages[Page, Item any](ctx context.Context, c *Client, path string, query url.Values, split func(*Page) ([]Item, string)) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		req := request{method: http.MethodGet, path: path, query: maps.Clone(query)}
		for {
			page, err := call[Page](ctx, c, req, nil)
			if err != nil {
				var none Item
				yield(none, err)
				return
			}
			items, cursor := split(page)
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			if cursor == "" {
				return
			}
			req.query.Set("cursor", cursor)
		}
	}
}

// PutRepo creates a repository, or replaces all its settings.
func (c *Client) PutRepo(ctx context.Context, name string, settings api.RepoSettings) error {
	return do[api.Change](ctx, c, request{method: http.MethodPut, path: "repos/" + name, once: true}, settings)
}

// PatchRepo changes the settings that the patch names, or renames the repository.
func (c *Client) PatchRepo(ctx context.Context, name string, patch api.RepoPatch) error {
	_, err := c.ChangeRepo(ctx, name, patch)
	return err
}

// ChangeRepo is PatchRepo, and says whether new readers still wait.
func (c *Client) ChangeRepo(ctx context.Context, name string, patch api.RepoPatch) (*api.Change, error) {
	return call[api.Change](ctx, c, request{method: http.MethodPatch, path: "repos/" + name, once: true}, patch)
}

// DeleteRepo deletes a repository. A later one of that name starts empty.
func (c *Client) DeleteRepo(ctx context.Context, name string) error {
	return do[api.Deletion](ctx, c, request{method: http.MethodDelete, path: "repos/" + name, once: true}, nil)
}

// PutTeam replaces a team's members.
func (c *Client) PutTeam(ctx context.Context, name string, members []string) error {
	_, err := c.ReplaceTeam(ctx, name, members)
	return err
}

// ReplaceTeam is PutTeam, and says whether new members still wait.
func (c *Client) ReplaceTeam(ctx context.Context, name string, members []string) (*api.Change, error) {
	return call[api.Change](ctx, c, request{method: http.MethodPut, path: "teams/" + name, once: true}, api.Team{Members: members})
}

// PatchTeam adds and removes members of a team, and creates it if need be.
func (c *Client) PatchTeam(ctx context.Context, name string, patch api.TeamPatch) error {
	_, err := c.ChangeTeam(ctx, name, patch)
	return err
}

// ChangeTeam is PatchTeam, and says whether new members still wait.
func (c *Client) ChangeTeam(ctx context.Context, name string, patch api.TeamPatch) (*api.Change, error) {
	return call[api.Change](ctx, c, request{method: http.MethodPatch, path: "teams/" + name, once: true}, patch)
}

// Teams yields every team's name. It ends after an error.
func (c *Client) Teams(ctx context.Context) iter.Seq2[string, error] {
	return pages(ctx, c, "teams", url.Values{}, func(page *api.TeamList) ([]string, string) { return page.Teams, page.Cursor })
}

// Tokens yields a user's unexpired tokens, or everyone's if user is empty. It ends after an error.
func (c *Client) Tokens(ctx context.Context, user string) iter.Seq2[api.TokenInfo, error] {
	query := url.Values{}
	if user != "" {
		query.Set("user", user)
	}
	return pages(ctx, c, "tokens", query, func(page *api.TokenList) ([]api.TokenInfo, string) { return page.Tokens, page.Cursor })
}

// CreateToken makes a token that reads as the given user, or one that can only push.
func (c *Client) CreateToken(ctx context.Context, token api.TokenRequest) (*api.Token, error) {
	return call[api.Token](ctx, c, request{method: http.MethodPost, path: "tokens"}, token)
}

// RevokeTokens ends one token, or all of a user's.
func (c *Client) RevokeTokens(ctx context.Context, revoke api.RevokeRequest) error {
	_, err := c.Revoke(ctx, revoke)
	return err
}

// Revoke is RevokeTokens, and says how many tokens it ended.
func (c *Client) Revoke(ctx context.Context, revoke api.RevokeRequest) (*api.Revocation, error) {
	return call[api.Revocation](ctx, c, request{method: http.MethodDelete, path: "tokens", once: revoke.User != ""}, revoke)
}

// Status describes the cluster.
func (c *Client) Status(ctx context.Context) (*api.Status, error) {
	return call[api.Status](ctx, c, request{method: http.MethodGet, path: "status"}, nil)
}

// Resize changes the cluster's shape. Shards are then split, and replicas built or dropped, in the background.
func (c *Client) Resize(ctx context.Context, shape api.Shape) error {
	return do[api.Shape](ctx, c, request{method: http.MethodPatch, path: "cluster", once: true}, shape)
}

// Weigh has the cluster give quicker machines more of the shards, and returns their weights.
func (c *Client) Weigh(ctx context.Context, req api.WeighRequest) (*api.Weights, error) {
	return call[api.Weights](ctx, c, request{method: http.MethodPost, path: "cluster/weights", once: true}, req)
}

// FinishUpgrade turns on a new release's formats. It fails while some process runs the old release.
func (c *Client) FinishUpgrade(ctx context.Context) (*api.FinishedUpgrade, error) {
	return call[api.FinishedUpgrade](ctx, c, request{method: http.MethodPost, path: "upgrade/finish"}, nil)
}

// MoveEtcd moves the log to the etcd that the catalogs were given as the next, and returns once it is there.
func (c *Client) MoveEtcd(ctx context.Context) (*api.MovedEtcd, error) {
	return call[api.MovedEtcd](ctx, c, request{method: http.MethodPost, path: "etcd/move"}, nil)
}

// HoldMoves keeps replicas where they are while hosts are restarted, or ends that.
func (c *Client) HoldMoves(ctx context.Context, hold api.HoldRequest) error {
	return do[api.HoldRequest](ctx, c, request{method: http.MethodPut, path: "cluster/hold"}, hold)
}

// Drain starts or stops moving shards off a machine.
func (c *Client) Drain(ctx context.Context, drain api.DrainRequest) error {
	return do[api.DrainRequest](ctx, c, request{method: http.MethodPost, path: "machines/" + drain.Machine + "/drain", once: true}, drain)
}

package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/spur-search/spur/api"
)

// The calls in this file write only if what the caller read still holds, and
// otherwise fail with api.CodeChanged. A retry of a write that landed unanswered
// fails in that way too, so read again before deciding what to do.

func ifMatch(version string) http.Header {
	return http.Header{"If-Match": {`"` + version + `"`}}
}

// CreateRepo creates a repository, if there is none of that name.
func (c *Client) CreateRepo(ctx context.Context, name string, settings api.RepoSettings) (*api.Change, error) {
	absent := http.Header{"If-None-Match": {"*"}}
	return call[api.Change](ctx, c, request{method: http.MethodPut, path: "repos/" + name, header: absent, once: true}, settings)
}

// PatchRepoAt is PatchRepo, if the repository's settings are at this version.
func (c *Client) PatchRepoAt(ctx context.Context, name, version string, patch api.RepoPatch) (*api.Change, error) {
	return call[api.Change](ctx, c, request{method: http.MethodPatch, path: "repos/" + name, header: ifMatch(version)}, patch)
}

// DeleteRepoAt is DeleteRepo, if the repository's settings are at this version.
func (c *Client) DeleteRepoAt(ctx context.Context, name, version string) error {
	return do[api.Deletion](ctx, c, request{method: http.MethodDelete, path: "repos/" + name, header: ifMatch(version)}, nil)
}

// ForgetRepoAt is DeleteRepoAt, and leaves nothing in FormerNames.
func (c *Client) ForgetRepoAt(ctx context.Context, name, version string) error {
	req := request{method: http.MethodDelete, path: "repos/" + name, query: url.Values{"forget": {"true"}}, header: ifMatch(version)}
	return do[api.Deletion](ctx, c, req, nil)
}

// Team returns all of a team's members, and the version that it had at its first page.
func (c *Client) Team(ctx context.Context, name string) (*api.TeamState, error) {
	team, err := call[api.TeamState](ctx, c, request{method: http.MethodGet, path: "teams/" + name}, nil)
	if err != nil {
		return nil, err
	}
	for team.Cursor != "" {
		page, err := call[api.TeamState](ctx, c, request{method: http.MethodGet, path: "teams/" + name, query: url.Values{"cursor": {team.Cursor}}}, nil)
		if err != nil {
			return nil, err
		}
		team.Members, team.Cursor = append(team.Members, page.Members...), page.Cursor
	}
	return team, nil
}

// PutTeamAt is PutTeam, if the team is at this version.
func (c *Client) PutTeamAt(ctx context.Context, name, version string, members []string) (*api.Change, error) {
	return call[api.Change](ctx, c, request{method: http.MethodPut, path: "teams/" + name, header: ifMatch(version)}, api.Team{Members: members})
}

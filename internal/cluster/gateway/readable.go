package gateway

import (
	"cmp"
	"encoding/base64"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/wire"
)

// listReadable lists the caller's repositories. The cursor is only a place in that list, so it carries no rights.
func (s *Server) listReadable(c *call) error {
	p := c.params()
	limit, owner := cmp.Or(p.number("limit"), limits.RepoPage), p.Get("owner")
	if p.err != nil {
		return p.err
	}
	after, err := base64.RawURLEncoding.DecodeString(p.Get("cursor"))
	if err != nil || limit < 0 || limit > limits.RepoPage {
		return api.Errorf(api.CodeInvalidRequest, "Leave both out for the first page.",
			"limit must be between 1 and %d, and cursor that of the page before", limits.RepoPage)
	}
	if owner != "" && (strings.Contains(owner, "/") || limits.CheckRepoName(owner+"/r") != nil) {
		return api.Errorf(api.CodeInvalidRequest, "Give the first part of a repository's name, as acme for acme/api.", "%.80q is not an owner", owner)
	}
	ctx, cancel := c.briefly()
	defer cancel()
	page, err := s.cfg.Catalog.ListReadable(ctx, &wire.ListReadableRequest{Credentials: c.caller, Owner: owner, After: after, Limit: uint32(limit)})
	if err != nil {
		return err
	}
	list := api.RepoList{Cursor: base64.RawURLEncoding.EncodeToString(page.Last)}
	for _, row := range page.Repos {
		repo := describe(row, c.caller)
		repo.Damaged = slices.Contains(page.Damaged, row.Id)
		list.Repos = append(list.Repos, repo)
	}
	return c.answer(list)
}

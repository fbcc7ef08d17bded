package forge

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
)

// ConfirmGone asks for a repository that a listing has lost, and fails unless the host's answer explains that.
//
// A listing shows only what its token may see, and shrinks with no error when that token loses a right. So a repository has gone
// only if its path leads nowhere or to another, or if it has left the organisation or can no longer be fetched.
// If it has moved to another organisation, it is returned as it is there. The error is ErrLowRank if the host refuses the token.
func (o *Org) ConfirmGone(ctx context.Context, was Repo) (moved *Repo, _ error) {
	owner, _, _ := strings.Cut(was.Path, "/")
	if o.Kind == GitHub && o.isWholeHost() {
		owners, _, err := o.gitHubOwners(ctx)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(owners, func(listed string) bool { return strings.EqualFold(listed, owner) }) {
			return nil, o.confirmOwnerGone(ctx, owner, owners[0])
		}
	}
	now, err := o.Get(ctx, was.Path)
	switch {
	case hasStatus(err, http.StatusNotFound):
		return nil, nil
	case hasStatus(err, http.StatusForbidden):
		return nil, fmt.Errorf("%w: %w", ErrLowRank, err)
	case err != nil:
		return nil, err
	case now.ID != was.ID, api.CreatedApart(was.Created, now.Created):
		return nil, nil
	case now.hasNoCode:
		return nil, nil
	case !strings.HasPrefix(strings.ToLower(now.Path), strings.ToLower(o.Folder())):
		return &now, nil
	}
	if o.Kind == Gitea {
		inactive, err := giteaAPI{o}.inactiveOwners(ctx)
		if err != nil || inactive[now.owner] {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%s still has %s, though it doesn't list it", o, was.Path)
}

// confirmOwnerGone tells a deleted organisation at GitHub from one that the token has lost. An App asks with its token for another.
func (o *Org) confirmOwnerGone(ctx context.Context, owner, another string) error {
	if isAbsent(ctx, o.rest(another, nil), "orgs/"+url.PathEscape(owner)) {
		return nil
	}
	return errors.New("the token or the App has lost its access to " + owner + "; restore that, or remove its repositories with 'spur repo delete'")
}

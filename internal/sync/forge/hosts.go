package forge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"code.gitea.io/sdk/gitea"
	"github.com/google/go-github/v93/github"
	gitlab "gitlab.com/gitlab-org/api/client-go/v3"
	"golang.org/x/time/rate"
)

// Each client's own handling of rate limits is off, since transport does that for all of them.

type gitHubAPI struct{ *Org }

// clientFor makes a client for one organisation, since an App has a token for each.
func (a gitHubAPI) clientFor(owner string) (*github.Client, error) {
	api := a.rest(owner, nil)
	return github.NewClient(github.WithHTTPClient(api.client), github.WithURLs(&api.base, &api.base), github.WithDisableRateLimitCheck())
}

// gitHubOwners returns the organisation. For the whole host, it returns those that have the token's user as a member, or have installed the App.
// isPartial says that GitHub has left out some, for whose single sign-on the token isn't authorized.
func (o *Org) gitHubOwners(ctx context.Context) (owners []string, isPartial bool, err error) {
	switch {
	case !o.isWholeHost():
		return []string{o.name}, false, nil
	case o.account.app != nil:
		owners, err = o.listInstalled(ctx)
	default:
		api := o.rest("", nil)
		api.onPage = func(header http.Header) {
			isPartial = isPartial || strings.HasPrefix(header.Get("X-GitHub-SSO"), "partial-results")
		}
		var orgs []struct{ Login string }
		orgs, err = list[struct{ Login string }](ctx, api, "user/orgs")
		for _, org := range orgs {
			owners = append(owners, org.Login)
		}
	}
	if err == nil && len(owners) == 0 {
		err = errors.New("the token or the App belongs to no organisation; give each organisation's URL")
	}
	slices.Sort(owners)
	return owners, isPartial, err
}

func (a gitHubAPI) list(ctx context.Context) ([]Repo, error) {
	owners, _, err := a.gitHubOwners(ctx) // ConfirmGone notices an owner that has been left out.
	if err != nil {
		return nil, err
	}
	byOwner, limited := make([][]Repo, len(owners)), make([]error, len(owners))
	err = a.forEachOwner(ctx, owners, func(ctx context.Context, i int) error {
		// Oldest first, so that a new repository doesn't shift the pages.
		path := "orgs/" + url.PathEscape(owners[i]) + "/repos?type=all&sort=created&direction=asc"
		listed, err := list[*github.Repository](ctx, a.polling(owners[i]), path)
		if a.account.app != nil && errors.Is(err, ErrLimited) {
			limited[i] = err
			return nil
		}
		for _, r := range listed {
			byOwner[i] = append(byOwner[i], fromGitHub(r))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return slices.Concat(byOwner...), unlistedAmong(owners, limited)
}

func (a gitHubAPI) get(ctx context.Context, path string) (Repo, error) {
	owner, name, _ := strings.Cut(path, "/")
	client, err := a.clientFor(owner)
	if err != nil {
		return Repo{}, err
	}
	r, _, err := client.Repositories.Get(ctx, owner, name)
	return fromGitHub(r), err
}

func fromGitHub(r *github.Repository) Repo {
	if r == nil {
		return Repo{}
	}
	public := r.Private != nil && !*r.Private && (r.Visibility == nil || *r.Visibility == "public")
	return Repo{
		ID: r.GetID(), Created: unixTime(r.CreatedAt.GetTime()), Path: r.GetFullName(), SSHURL: r.GetSSHURL(),
		Private: !public, Fork: r.GetFork(), Archived: r.GetArchived(), Stars: r.GetStargazersCount(), Reach: reachOf(r.GetVisibility()),
		Topics: TopicsOf(r.Topics), Activity: activityOf(r.PushedAt.GetTime(), r.GetDefaultBranch()),
	}
}

type gitLabAPI struct {
	*Org
	client *gitlab.Client
}

func newGitLab(o *Org) (hostAPI, error) {
	c, err := gitlab.NewAuthSourceClient(gitlab.Unauthenticated{}, gitlab.WithBaseURL(o.root.String()), gitlab.WithHTTPClient(o.rest("", nil).client),
		gitlab.WithCustomRetryMax(0), gitlab.WithCustomLimiter(rate.NewLimiter(rate.Inf, 0)))
	return gitLabAPI{o, c}, err
}

// gitLabKeyset pages by id. GitLab refuses numbered pages past 50,000 projects or users.
const gitLabKeyset = "pagination=keyset&order_by=id&sort=asc"

// gitLabProjectsPath lists the projects of a group, or with "", all.
func gitLabProjectsPath(group string) string {
	if group == "" {
		return "projects?" + gitLabKeyset
	}
	return "groups/" + url.PathEscape(group) + "/projects?include_subgroups=true&with_shared=false&order_by=id&sort=asc"
}

func (a gitLabAPI) list(ctx context.Context) ([]Repo, error) {
	if a.isWholeHost() {
		if err := a.requireAdmin(ctx); err != nil {
			return nil, err
		}
	}
	listed, err := list[*gitlab.Project](ctx, a.polling(""), gitLabProjectsPath(a.name))
	return a.withCode(listed), err
}

// requireAdmin refuses a token that would be shown every public project, which on GitLab.com is millions.
func (a gitLabAPI) requireAdmin(ctx context.Context) error {
	self, _, err := a.client.Users.CurrentUser(gitlab.WithContext(ctx))
	if err != nil {
		return err
	}
	if !self.IsAdmin {
		return errors.New("only an admin's token lists a whole GitLab; give each group's URL")
	}
	return requireAdminMode(ctx, a.rest("", nil))
}

// requireAdminMode makes a call that only a GitLab's admins may make. Under Admin Mode, an admin's
// token without that scope is shown what any user's is, though GitLab still calls its user an admin.
func requireAdminMode(ctx context.Context, api rest) error {
	_, _, err := get[struct{}](ctx, api, "application/appearance")
	if hasStatus(err, http.StatusForbidden) {
		return fmt.Errorf("%w, since it lacks the scope admin_mode", ErrLowRank)
	}
	return err
}

func (a gitLabAPI) withCode(listed []*gitlab.Project) (repos []Repo) {
	for _, p := range listed {
		if repo := a.repo(p); !repo.hasNoCode {
			repos = append(repos, repo)
		}
	}
	return repos
}

func (a gitLabAPI) get(ctx context.Context, path string) (Repo, error) {
	p, _, err := a.client.Projects.GetProject(path, nil, gitlab.WithContext(ctx))
	return a.repo(p), err
}

func (a gitLabAPI) repo(p *gitlab.Project) Repo {
	if p == nil {
		return Repo{}
	}
	// Without a token GitLab shows only public projects, and older releases leave out their visibility.
	isVisible := p.Visibility == gitlab.PublicVisibility || (a.account.isAnonymous() && p.Visibility == "")
	// A public project can keep its code to its members.
	public := isVisible && p.RepositoryAccessLevel != gitlab.PrivateAccessControl
	return Repo{
		ID: p.ID, Created: unixTime(p.CreatedAt), Path: p.PathWithNamespace, SSHURL: p.SSHURLToRepo,
		Private: !public, Fork: p.ForkedFromProject != nil, Archived: p.Archived, Stars: int(p.StarCount), Topics: TopicsOf(p.Topics),
		Reach:     gitLabReach(string(p.Visibility), string(p.RepositoryAccessLevel)),
		hasNoCode: p.MarkedForDeletionOn != nil || p.RepositoryAccessLevel == gitlab.DisabledAccessControl,
	}
}

type giteaAPI struct{ *Org }

// giteaReposPath lists the repositories of an organisation, or with "", of every owner.
func giteaReposPath(org string) string {
	if org == "" {
		return "repos/search?sort=id&order=asc"
	}
	return "orgs/" + url.PathEscape(org) + "/repos"
}

// giteaDetails adds a field that Gitea's client lacks.
type giteaDetails struct {
	gitea.Repository
	// HasCode is nil before Gitea 1.25.
	HasCode *bool `json:"has_code"`
}

// listings is the API for any token's listings.
func (a giteaAPI) listings() rest {
	api := a.polling("")
	api.ignoresTotals = true
	return api
}

// inactiveOwners is empty unless the token is an admin's. For any other, those users' repositories are listed, and their fetches fail.
func (a giteaAPI) inactiveOwners(ctx context.Context) (map[int64]bool, error) {
	var users []giteaUser
	if a.isWholeHost() && !a.account.isAnonymous() {
		var err error
		users, err = list[giteaUser](ctx, a.listings(), "admin/users?is_active=false")
		if err != nil && !hasStatus(err, http.StatusForbidden) {
			return nil, err
		}
	}
	return inactiveAmong(users), nil
}

// list leaves out what can't be fetched.
func (a giteaAPI) list(ctx context.Context) (repos []Repo, _ error) {
	inactive, err := a.inactiveOwners(ctx)
	if err != nil {
		return nil, err
	}
	listed, err := list[giteaDetails](ctx, a.listings(), giteaReposPath(a.name))
	for _, details := range listed {
		if repo := fromGitea(details); !repo.hasNoCode && !inactive[repo.owner] {
			repos = append(repos, repo)
		}
	}
	return repos, err
}

func (a giteaAPI) get(ctx context.Context, path string) (Repo, error) {
	r, _, err := get[giteaDetails](ctx, a.rest("", nil), "repos/"+path)
	return fromGitea(r), err
}

func fromGitea(r giteaDetails) Repo {
	// Gitea marks a repository neither private nor internal when its owner is for signed-in users only.
	owner := cmp.Or(r.Owner, &gitea.User{})
	public := !r.Private && !r.Internal && owner.Visibility == gitea.VisibleTypePublic
	pushed := &r.Updated
	if r.Mirror {
		pushed = nil // It has the date of its newest commit, which a fetch may leave as it is.
	}
	return Repo{
		ID: r.ID, Created: unixTime(&r.Created), Path: r.FullName, SSHURL: r.SSHURL,
		Private: !public, Fork: r.Fork, Archived: r.Archived, Stars: r.Stars, Reach: giteaReach(r.Private, string(owner.Visibility)),
		hasNoCode: r.HasCode != nil && !*r.HasCode, owner: owner.ID, Topics: TopicsOf(r.Topics), Activity: activityOf(pushed, r.DefaultBranch),
	}
}

// activityOf is for GitHub and Gitea. GitLab moves its own time at most once an hour.
func activityOf(pushed *time.Time, defaultBranch string) string {
	if unixTime(pushed) == 0 {
		return ""
	}
	return fmt.Sprint(pushed.Unix(), " ", defaultBranch)
}

func unixTime(t *time.Time) int64 {
	if t == nil {
		return 0
	}
	return max(t.Unix(), 0)
}

package forge

import (
	"context"
	"net/http"
	"net/url"
	"strings"
	"time"

	"code.gitea.io/sdk/gitea"
	"github.com/google/go-github/v93/github"
	gitlab "gitlab.com/gitlab-org/api/client-go/v3"
	"golang.org/x/time/rate"
)

// Each client's own handling of rate limits is off, since transport does that for all of them.

type gitHubAPI struct{ client *github.Client }

// gitHubEndpoint is on a host of its own for GitHub's cloud, and under a path for Enterprise Server.
func gitHubEndpoint(root url.URL) url.URL {
	if root.Host == "github.com" || strings.HasSuffix(root.Host, ".ghe.com") {
		return url.URL{Scheme: "https", Host: "api." + root.Host, Path: "/"}
	}
	root.Path = "/api/v3/"
	return root
}

func newGitHub(endpoint string, client *http.Client) (hostAPI, error) {
	c, err := github.NewClient(github.WithHTTPClient(client), github.WithURLs(&endpoint, &endpoint), github.WithDisableRateLimitCheck())
	return gitHubAPI{c}, err
}

func (a gitHubAPI) page(ctx context.Context, org string, number int) (repos []Repo, next int, err error) {
	// Oldest first, so that a new repository doesn't shift the pages.
	options := &github.RepositoryListByOrgOptions{Type: "all", Sort: "created", Direction: "asc"}
	options.Page, options.PerPage = number, pageSize
	listed, response, err := a.client.Repositories.ListByOrg(ctx, org, options)
	if err != nil {
		return nil, 0, err
	}
	for _, r := range listed {
		repos = append(repos, fromGitHub(r))
	}
	return repos, response.NextPage, nil
}

func (a gitHubAPI) get(ctx context.Context, path string) (Repo, error) {
	owner, name, _ := strings.Cut(path, "/")
	r, _, err := a.client.Repositories.Get(ctx, owner, name)
	return fromGitHub(r), err
}

func fromGitHub(r *github.Repository) Repo {
	if r == nil {
		return Repo{}
	}
	public := r.Private != nil && !*r.Private && (r.Visibility == nil || *r.Visibility == "public")
	return Repo{
		ID: r.GetID(), Created: unixTime(r.CreatedAt.GetTime()), Path: r.GetFullName(), SSHURL: r.GetSSHURL(),
		Private: !public, Fork: r.GetFork(), Archived: r.GetArchived(), Stars: r.GetStargazersCount(),
	}
}

type gitLabAPI struct {
	client    *gitlab.Client
	anonymous bool
}

func newGitLab(endpoint string, client *http.Client, anonymous bool) (hostAPI, error) {
	c, err := gitlab.NewAuthSourceClient(gitlab.Unauthenticated{}, gitlab.WithBaseURL(endpoint), gitlab.WithHTTPClient(client),
		gitlab.WithCustomRetryMax(0), gitlab.WithCustomLimiter(rate.NewLimiter(rate.Inf, 0)))
	return gitLabAPI{c, anonymous}, err
}

func (a gitLabAPI) page(ctx context.Context, group string, number int) (repos []Repo, next int, err error) {
	options := &gitlab.ListGroupProjectsOptions{IncludeSubGroups: new(true), WithShared: new(false), OrderBy: new("id"), Sort: new("asc")}
	options.Page, options.PerPage = int64(number), pageSize
	listed, response, err := a.client.Groups.ListGroupProjects(group, options, gitlab.WithContext(ctx))
	if err != nil {
		return nil, 0, err
	}
	for _, p := range listed {
		hasNoCode := p != nil && (p.MarkedForDeletionOn != nil || p.RepositoryAccessLevel == gitlab.DisabledAccessControl)
		if !hasNoCode {
			repos = append(repos, a.repo(p))
		}
	}
	return repos, int(response.NextPage), nil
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
	isVisible := p.Visibility == gitlab.PublicVisibility || (a.anonymous && p.Visibility == "")
	// A public project can keep its code to its members.
	public := isVisible && p.RepositoryAccessLevel != gitlab.PrivateAccessControl
	return Repo{
		ID: p.ID, Created: unixTime(p.CreatedAt), Path: p.PathWithNamespace, SSHURL: p.SSHURLToRepo,
		Private: !public, Fork: p.ForkedFromProject != nil, Archived: p.Archived, Stars: int(p.StarCount),
	}
}

type giteaAPI struct {
	endpoint string
	client   *http.Client
}

// with makes a client for one call, since Gitea's holds its context.
func (a giteaAPI) with(ctx context.Context) (*gitea.Client, error) {
	return gitea.NewClient(a.endpoint, gitea.SetHTTPClient(a.client), gitea.SetContext(ctx), gitea.SetGiteaVersion(""))
}

func (a giteaAPI) page(ctx context.Context, org string, number int) (repos []Repo, next int, err error) {
	client, err := a.with(ctx)
	if err != nil {
		return nil, 0, err
	}
	listed, response, err := client.ListOrgRepos(org, gitea.ListOrgReposOptions{ListOptions: gitea.ListOptions{Page: number, PageSize: pageSize}})
	if err != nil {
		return nil, 0, err
	}
	for _, r := range listed {
		repos = append(repos, fromGitea(r))
	}
	return repos, response.NextPage, nil
}

func (a giteaAPI) get(ctx context.Context, path string) (Repo, error) {
	client, err := a.with(ctx)
	if err != nil {
		return Repo{}, err
	}
	owner, name, _ := strings.Cut(path, "/")
	r, _, err := client.GetRepo(owner, name)
	return fromGitea(r), err
}

func fromGitea(r *gitea.Repository) Repo {
	if r == nil {
		return Repo{}
	}
	// Gitea marks a repository neither private nor internal when its owner is for signed-in users only.
	public := !r.Private && !r.Internal && r.Owner != nil && r.Owner.Visibility == gitea.VisibleTypePublic
	return Repo{
		ID: r.ID, Created: unixTime(&r.Created), Path: r.FullName, SSHURL: r.SSHURL,
		Private: !public, Fork: r.Fork, Archived: r.Archived, Stars: r.Stars,
	}
}

func unixTime(t *time.Time) int64 {
	if t == nil {
		return 0
	}
	return max(t.Unix(), 0)
}

package forge

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"
)

const (
	// identifyTimeout is the most that a request which hangs holds up a mirror.
	identifyTimeout = 10 * time.Second
	// loginTimeout is for finding a login, which may take a listing of the remote's branches.
	loginTimeout = 15 * time.Second
	// quietFor is how long a site or a URL that has given no id is spared the questions that nothing waits for.
	quietFor = 10 * time.Minute
)

// ErrNoID says that a host has answered, and has no id to give. Any other failure may pass.
var ErrNoID = errors.New("it gives no id")

var (
	errNoAPI   = fmt.Errorf("%w, and answers as no Gitea, GitHub or GitLab", ErrNoID)
	errDenied  = fmt.Errorf("%w, and may need a token in --host-token-file", ErrNoID)
	errDetours = fmt.Errorf("%w, since git's url.insteadOf leads to another address", ErrNoID)
)

// followNone keeps a login to the address that it was meant for.
func followNone(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// followWithinSite lets an API lead to a repository that has been renamed.
func followWithinSite(next *http.Request, earlier []*http.Request) error {
	if len(earlier) > maxRedirects || SiteOf(next.URL.String()) != SiteOf(earlier[0].URL.String()) {
		return http.ErrUseLastResponse
	}
	return nil
}

// Identifier asks the host of a plain git URL for the id of the repository there. It is safe for concurrent use.
//
// A URL doesn't say which kind of host it has, so the Identifier tries the API of each, and begins with the one that
// last answered on that site. Git's own login goes only to a Gitea, whose API takes it at git's own address.
type Identifier struct {
	// Account's token is sent to the API of Site, a scheme and a host, and nowhere else. Site may be empty.
	Site    string
	Account *Account

	limits Limits
	// kinds has the Kind of each site that has given an id.
	kinds sync.Map
	// failures has a recentFailure for each site that has no API or can't be reached, and for each URL that its API denies.
	failures sync.Map
}

type recentFailure struct {
	err error
	at  time.Time
}

// Question is about one http or https URL.
type Question struct {
	URL string
	// IsAwaited says that a commit waits for the answer, so the host is asked even if it has just failed to give one.
	IsAwaited bool
	// IsDirect reports whether git itself goes to that address.
	IsDirect func() bool
	// Transport returns git's way to a URL's host.
	Transport func(ctx context.Context, url string) http.RoundTripper
	// Logins each return a header Authorization that git has for a URL, or "". They are tried in turn, once a Gitea has refused a stranger.
	Logins []func(ctx context.Context, url string) string
}

// SiteOf returns the scheme and host of an http or https URL, or else "".
func SiteOf(address string) string {
	u, err := url.Parse(address)
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") {
		return ""
	}
	return u.Scheme + "://" + strings.ToLower(u.Host)
}

// Identify returns a Repo that has only its ID, Created, Path and Reach, or why the host doesn't tell those.
func (i *Identifier) Identify(ctx context.Context, q Question) (Repo, error) {
	site := SiteOf(q.URL)
	if err := cmp.Or(i.failedLately(site), i.failedLately(q.URL)); err != nil && !q.IsAwaited {
		return Repo{}, err
	}
	if !q.IsDirect() {
		return Repo{}, errDetours
	}
	lookups := i.lookups(q.URL)
	failure, failed := errNoAPI, site
	if _, hasAPI := i.kinds.Load(site); hasAPI || len(lookups) == 0 {
		failed = q.URL // Its neighbours may still have ids.
	}
	for _, api := range lookups {
		answer, err := i.askWithLogins(ctx, q, api)
		if _, isRefusal := errors.AsType[*Refusal](err); isRefusal {
			return Repo{}, err // That passes, and a new repository should get its id before anyone is given it.
		}
		if err != nil {
			failure, failed = err, site
			break
		}
		if answer.ID != 0 {
			i.kinds.Store(site, api.kind)
			i.failures.Delete(site)
			i.failures.Delete(q.URL)
			return answer.repo(api.kind), nil
		}
		if answer.isJSON {
			failure, failed = errDenied, q.URL
		}
	}
	i.failures.Store(failed, recentFailure{failure, time.Now()})
	return Repo{}, failure
}

func (i *Identifier) failedLately(key string) error {
	stored, _ := i.failures.Load(key)
	if failure, _ := stored.(recentFailure); time.Since(failure.at) < quietFor {
		return failure.err
	}
	return nil
}

// lookup is the address at which one kind of host would describe a repository.
type lookup struct {
	kind    Kind
	address string
}

// lookups returns those for a git URL: all, or the ones of the kind that its site is known to be.
func (i *Identifier) lookups(gitURL string) (all []lookup) {
	u, err := url.Parse(gitURL)
	if err != nil {
		return nil
	}
	site := SiteOf(gitURL)
	parts := strings.Split(strings.TrimSuffix(strings.Trim(u.Path, "/"), ".git"), "/")
	if len(parts) < 2 {
		return nil
	}
	known, _ := i.kinds.Load(site)
	if isGitHubCloud(*u) {
		known = GitHub
	}
	// A host may be served under a path. The repository's own path begins after the first `prefix` parts.
	add := func(kind Kind, prefix int) {
		if known != nil && known != kind {
			return
		}
		host := Org{Kind: kind, root: url.URL{Scheme: u.Scheme, Host: u.Host, Path: strings.Join(append([]string{""}, parts[:prefix]...), "/")}}
		endpoint, path := host.endpoint(), strings.Join(parts[prefix:], "/")
		if kind == GitLab {
			all = append(all, lookup{kind, endpoint.String() + "projects/" + url.PathEscape(path)})
		} else {
			all = append(all, lookup{kind, endpoint.JoinPath("repos", path).String()})
		}
	}
	add(Gitea, len(parts)-2)
	add(GitLab, 0)
	if len(parts) == 2 {
		add(GitHub, 0)
	} else {
		add(GitLab, 1)
	}
	return all
}

// described is what an API says of a repository, or its refusal.
type described struct {
	ID           int64
	Created      time.Time `json:"created_at"`
	Message, URL string
	isJSON       bool

	FullName   string `json:"full_name"`
	GitLabPath string `json:"path_with_namespace"`
	Private    bool
	Visibility string
	CodeAccess string `json:"repository_access_level"`
	Owner      struct {
		ID         int64
		Visibility string
	}
}

func (d described) repo(kind Kind) Repo {
	repo := Repo{ID: d.ID, Created: unixTime(&d.Created), Path: cmp.Or(d.FullName, d.GitLabPath), Reach: reachOf(d.Visibility)}
	switch kind {
	case Gitea:
		repo.Reach, repo.owner = giteaReach(d.Private, d.Owner.Visibility), d.Owner.ID
	case GitLab:
		repo.Reach = gitLabReach(d.Visibility, d.CodeAccess)
	}
	return repo
}

// MayOpenToMembers reports a Gitea's repository, which its owner's members read unless it is private.
func (r Repo) MayOpenToMembers() bool { return r.owner != 0 }

// isGiteasRefusal knows Gitea's errors by their link to its API's manual. A site that shows strangers nothing gives no link.
func (d described) isGiteasRefusal() bool {
	return strings.HasSuffix(d.URL, "/api/swagger") || strings.HasPrefix(d.Message, "Only signed in user")
}

func (i *Identifier) askWithLogins(ctx context.Context, q Question, api lookup) (described, error) {
	client := &http.Client{Transport: q.Transport(ctx, api.address), CheckRedirect: followWithinSite}
	tried := ""
	if i.Site != "" && i.Site == SiteOf(q.URL) {
		tried = "Bearer " + i.Account.token()
	}
	answer, err := i.ask(ctx, client, api.address, tried)
	if err != nil || api.kind != Gitea || !answer.isGiteasRefusal() {
		return answer, err
	}
	client.CheckRedirect = followNone
	for _, find := range q.Logins {
		finding, cancel := context.WithTimeout(ctx, loginTimeout)
		login := find(finding, q.URL)
		cancel()
		if login == "" || login == tried {
			continue
		}
		if again, err := i.ask(ctx, client, api.address, login); err != nil || again.ID != 0 {
			return again, err
		}
		tried = login
	}
	return answer, nil
}

// ask fails if the host gives no answer, is failing, or wants a pause. Any other refusal has no ID.
func (i *Identifier) ask(ctx context.Context, client *http.Client, address, login string) (described, error) {
	ctx, cancel := context.WithTimeout(ctx, identifyTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return described{}, err
	}
	if login != "" {
		request.Header.Set("Authorization", login)
	}
	if err := i.limits.Await(ctx, request.Host); err != nil {
		return described{}, fmt.Errorf("its API wants a pause: %w", err)
	}
	response, err := client.Do(request)
	if err != nil {
		return described{}, errors.Unwrap(err) // The long address would hide the cause.
	}
	defer response.Body.Close()
	if i.limits.Note(request.Host, response.StatusCode, response.Header, nil) || response.StatusCode >= http.StatusInternalServerError {
		return described{}, refusalIn(response)
	}
	var answer described
	answer.isJSON = json.NewDecoder(io.LimitReader(response.Body, maxAnswer)).Decode(&answer) == nil
	if !answer.isJSON || response.StatusCode != http.StatusOK {
		answer.ID = 0
	}
	return answer, nil
}

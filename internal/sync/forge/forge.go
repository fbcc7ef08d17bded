// Package forge asks GitHub, GitLab and Gitea which repositories an organisation has and who may read them, and any git host whether one is open to all.
//
// A listing is whole or it is an error. The token goes only to the host that the user named: the
// hosts' clients never see it, and a repository's URL is built from that host's address, not read from its answer.
package forge

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
)

// Kind is the software that a host runs.
type Kind string

// The kinds of host.
const (
	GitHub Kind = "github"
	GitLab Kind = "gitlab"
	Gitea  Kind = "gitea"
)

const (
	// pageSize is the most that GitHub and GitLab give. Gitea gives fewer, as its admin has set.
	pageSize = 100
	// maxPages ends a listing that would never end. At Gitea's 50 a page, it holds the largest roster.
	maxPages = 100_000
	// everyOwner ends the URL of a whole host that is served under a path, which would otherwise be an organisation's.
	everyOwner = "*"
)

// Repo is what a host says about a repository.
type Repo struct {
	// ID and Created, a Unix time, stay the same through renames. Only together do they identify
	// it, since a host that is restored from a backup uses ids again. Created is 0 if the host doesn't say.
	ID, Created int64
	// Path is its whole name on the host, such as acme/backend/api.
	Path string
	// SSHURL is its git URL for ssh, if the host gives one. Its host's name and port may not be the web's.
	SSHURL string
	// Private is set unless the host calls its code public. Only TryAccess can tell that it is.
	Private        bool
	Fork, Archived bool
	Stars          int
	Topics         Topics
	Reach          Reach
	// Activity changes with each push in a later second, and with the default branch. It is "" if the host gives no such sign.
	Activity string

	// hasNoCode says that its code is switched off, or that it awaits its deletion.
	hasNoCode bool
	// owner is the id of its owner at Gitea.
	owner int64
}

// Reach is how far a repository's visibility opens its code, besides to those who were given it. A greater one includes a lesser.
type Reach int

// The reaches.
const (
	OnlyGranted Reach = iota
	OwnersMembers
	SignedIn
	Strangers
)

// reachOf takes a host's word for a visibility.
func reachOf(visibility string) Reach {
	return map[string]Reach{"internal": SignedIn, "limited": SignedIn, "public": Strangers}[strings.ToLower(visibility)]
}

func giteaReach(isPrivate bool, ownersVisibility string) Reach {
	if isPrivate {
		return OnlyGranted
	}
	return max(OwnersMembers, reachOf(ownersVisibility))
}

func gitLabReach(visibility, codeAccess string) Reach {
	if codeAccess == "private" {
		return OnlyGranted
	}
	return reachOf(visibility)
}

// hostAPI is what differs between the kinds of host.
type hostAPI interface {
	list(ctx context.Context) ([]Repo, error)
	get(ctx context.Context, path string) (Repo, error)
}

// Org is an organisation, a GitLab group with its subgroups, or every owner of a host. It is safe for concurrent use.
type Org struct {
	Kind Kind
	// root is the host's address, with no slash at its end.
	root url.URL
	// name is empty for the whole host.
	name    string
	account *Account
	api     hostAPI
	// lastReadings is rest.lastReadings for the listings of each pass.
	lastReadings sync.Map
	// querySizes is rest.querySizes.
	querySizes sync.Map
}

// Open reads the URL of an organisation's web page, or of the host. It sends no request.
func Open(kind Kind, address string, account *Account) (*Org, error) {
	root, name, err := splitAddress(kind, address)
	if err != nil {
		return nil, err
	}
	o := &Org{Kind: kind, root: root, name: name, account: account}
	isApp := account != nil && account.app != nil
	if isApp && kind != GitHub {
		return nil, errors.New("a GitHub App is only for --github")
	}
	// A stranger's code would be mirrored, and their members would join the roster.
	if isApp && o.isWholeHost() && root.Host == "github.com" {
		return nil, errors.New("on github.com, strangers can install a public App too; give each organisation's URL")
	}
	switch kind {
	case GitHub:
		o.api = gitHubAPI{o}
	case GitLab:
		o.api, err = newGitLab(o)
	case Gitea:
		o.api = giteaAPI{o}
	default:
		err = fmt.Errorf("%q is not a kind of host", kind)
	}
	return o, err
}

// splitAddress doesn't repeat the address in an error, since it may hold a password.
func splitAddress(kind Kind, address string) (root url.URL, name string, err error) {
	invalid := fmt.Errorf("--%s takes the URL of an organisation's page, such as https://HOST/acme, or of the whole host", kind)
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || (u.Scheme != "https" && u.Scheme != "http") || u.RawQuery != "" || u.Fragment != "" {
		return root, "", invalid
	}
	if strings.Contains(address, "@") {
		return root, "", errors.New("an organisation's URL can't hold a login; put the token in --host-token-file")
	}
	parts := strings.FieldsFunc(u.Path, func(c rune) bool { return c == '/' })
	if len(parts) == 0 {
		parts = []string{everyOwner}
	}
	if kind == GitHub && len(parts) > 1 {
		return root, "", invalid
	}
	// A host may be served under a path. GitLab's groups nest, so only "groups" can mark where that ends.
	prefix, org := parts[:len(parts)-1], parts[len(parts)-1:]
	if org[0] == everyOwner {
		org = nil
	} else if kind == GitLab {
		mark := slices.Index(prefix, "groups")
		prefix, org = parts[:max(mark, 0)], parts[mark+1:]
	}
	root = url.URL{Scheme: u.Scheme, Host: strings.ToLower(u.Host)}
	if len(prefix) > 0 {
		root.Path = "/" + strings.Join(prefix, "/")
	}
	return root, strings.Join(org, "/"), nil
}

// String is the organisation's URL.
func (o *Org) String() string { return strings.TrimSuffix(o.PageURL(o.name), "/") }

func (o *Org) isWholeHost() bool { return o.name == "" }

// Folder begins the path of each of its repositories. It is empty, or ends with a slash.
func (o *Org) Folder() string { return strings.TrimPrefix(o.name+"/", "/") }

// Site is the scheme, host and port to which the token is sent.
func (o *Org) Site() string { return o.root.Scheme + "://" + o.root.Host }

// PageURL is the web address of a path on the host.
func (o *Org) PageURL(path string) string {
	page := o.root
	page.Path += "/" + path
	return page.String()
}

// Login is what git gives the host for a repository's path, or nil if there is no token.
func (o *Org) Login(ctx context.Context, path string) (*url.Userinfo, error) {
	owner, _, _ := strings.Cut(path, "/")
	token, err := o.token(ctx, owner)
	switch {
	case token == "":
		return nil, err
	case o.Kind == GitHub:
		return url.UserPassword("x-access-token", token), nil
	}
	return url.UserPassword("oauth2", token), nil
}

// LoginHash is the same for organisations that have one token or App, and so see the same repositories.
func (o *Org) LoginHash() string {
	login := "none"
	switch {
	case o.account.app != nil:
		login = fmt.Sprint("app ", o.account.app.id)
	case !o.account.isAnonymous():
		login = "token " + o.account.token()
	}
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(login)))
}

// PagesOf is about how many requests a listing of so many repositories takes.
func PagesOf(repos int) int { return repos/pageSize + 1 }

// passShares are the parts of a limit by the hour that listings and surveys may use, on average. At GitHub each has a
// limit of its own, and at GitLab they share one with git.
var passShares = map[Kind]struct{ listings, surveys float64 }{GitHub: {0.72, 0.72}, GitLab: {listingsPart, 0.5}, Gitea: {listingsPart, 0.5}}

// ListingInterval is how far apart listings must begin, if each spends so much. See Pacer.Spent.
func (o *Org) ListingInterval(spent time.Duration) time.Duration {
	return time.Duration(float64(spent) / passShares[o.Kind].listings)
}

// List returns every repository that the token has been able to see since the last listing began. One may still be
// missed while it moves from one owner to another, so an absence needs a second listing. An *UnlistedError comes with all the rest.
func (o *Org) List(ctx context.Context) ([]Repo, error) {
	repos, err := o.api.list(ctx)
	if _, isPartial := errors.AsType[*UnlistedError](err); err != nil && !isPartial {
		return nil, o.failure("list "+o.String(), err)
	}
	if slices.ContainsFunc(repos, func(r Repo) bool { return r.ID == 0 || !strings.Contains(r.Path, "/") }) {
		return nil, fmt.Errorf("%s lists a repository with no id or name; is it a %s host?", o, o.Kind)
	}
	return repos, err
}

var errEndlessPages = errors.New("its pages don't come to an end")

// Get returns the repository that a path leads to now.
func (o *Org) Get(ctx context.Context, path string) (Repo, error) {
	repo, err := o.api.get(ctx, path)
	if err != nil {
		return Repo{}, o.failure("look up "+o.PageURL(path), err)
	}
	return repo, nil
}

func (o *Org) failure(action string, err error) error {
	if request, hasURL := errors.AsType[*url.Error](err); hasURL {
		err = request.Err // The page's long URL would hide the cause.
	}
	err = fmt.Errorf("can't %s: %w", action, err)
	refusal, isRefusal := errors.AsType[*Refusal](err)
	if !isRefusal {
		return err
	}
	return o.Advise(err, refusal.Status)
}

// Advise adds what to do to an error for which the host gave this status.
func (o *Org) Advise(err error, status int) error {
	if remedy := o.account.remedy(o.Kind, status); remedy != "" {
		return fmt.Errorf("%w; %s", err, remedy)
	}
	return err
}

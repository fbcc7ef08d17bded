package forge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// Everyone is the group of all of a Survey's Accounts.
	Everyone = "accounts"
	// maxFailedParts tells a few broken teams or repositories from a host that is failing.
	maxFailedParts = 10
	// reposPerFailure allows more on a large host, where some always move while they are read.
	reposPerFailure = 1000
	// requestsAtOnce reaches GitLab.com's rate limit if each request takes a quarter of a second.
	requestsAtOnce = 8
)

// Survey says who may read the code of each repository on a host. It may leave out someone who can, and never has anyone who can't.
//
// It has groups, as the host does, and not each repository's whole list of people. So its cost grows with the number of
// repositories plus that of groups, and one person's change of team is one write. People and groups are known by their ids.
type Survey struct {
	// Accounts has those who may use the host, each with their subject at the linked provider, if they have one.
	Accounts map[int64]string
	// AccountsAreGrantees says that the host has no list of them, so a part that has failed may hide some.
	AccountsAreGrantees bool
	// HasSilentOwner says that an organisation has failed with no word of its end. So its grantees may well be there still.
	HasSilentOwner bool
	// Groups has the members of each group, by a name of the form KIND/ID. Those who aren't among the Accounts don't count.
	Groups map[string][]int64
	// Repos has each repository by its id.
	Repos map[int64]*Grant
	// Failed has the groups and the repositories that couldn't be read, by their names and by RepoPart. They admit no one here.
	Failed map[string]error
	// Sweeps find what is taken away afterwards.
	Sweeps [SweepKinds]Sweep
}

// Grant is who may read one repository.
type Grant struct {
	// Created, Path and Reach are as in Repo.
	Created int64
	Reach   Reach
	Path    string
	Groups  []string
	Users   []int64
	// IsPartial says that a failure may have left out some of these.
	IsPartial bool
}

// RepoPart is the name of a repository in Survey.Failed.
func RepoPart(id int64) string { return partName("repo", id) }

// OwnerPart is the name in Survey.Failed of an organisation that couldn't be read. None of its repositories is listed.
func OwnerPart(name string) string { return "owner/" + name }

func partName(kind string, id int64) string { return kind + "/" + strconv.FormatInt(id, 10) }

// Host reads the permissions of some organisations of one host, or of all.
type Host struct {
	// OwnerTimeout, if set, is how long an organisation with rate limits of its own may hold up the others. It then counts as failed.
	OwnerTimeout time.Duration

	orgs []*Org
	// link names the host's provider whose subjects are wanted, or is empty.
	link     string
	requests atomic.Int64
}

// NewHost sends no request.
func NewHost(orgs []*Org, link string) (*Host, error) {
	if len(orgs) == 0 || orgs[0].account.isAnonymous() {
		return nil, errors.New("--permissions needs --gitea, --gitlab or --github, and --host-token-file or a GitHub App")
	}
	first := orgs[0]
	if slices.ContainsFunc(orgs, func(o *Org) bool { return o.Kind != first.Kind || o.root != first.root }) {
		return nil, errors.New("--permissions follows one host, so all organisations must be on it")
	}
	source, _ := strconv.ParseInt(link, 10, 64)
	switch {
	case link != "" && first.Kind == Gitea && source < 1:
		return nil, errors.New("at Gitea, --link-provider is the number of an authentication source, as 'gitea admin auth list' shows it")
	case link != "" && first.Kind == GitHub && link != linkBySAML && link != linkBySCIM:
		return nil, errors.New("at GitHub, --link-provider is saml, for each identity's name id, or scim, for its user name")
	}
	if whole := slices.IndexFunc(orgs, (*Org).isWholeHost); whole >= 0 {
		orgs = orgs[whole : whole+1]
	}
	return &Host{orgs: orgs, link: link}, nil
}

// String is the host's URL.
func (h *Host) String() string { return h.orgs[0].root.String() }

// PageURL is the web address of a path on the host.
func (h *Host) PageURL(path string) string { return h.orgs[0].PageURL(path) }

// IsLinked reports whether a Survey's Accounts have subjects.
func (h *Host) IsLinked() bool { return h.link != "" }

// requestTimes are each request's share of a host's rate limit, with some left for other uses of the token. Gitea has no limit, and gets as long a rest.
var requestTimes = map[Kind]time.Duration{GitHub: time.Second, GitLab: 40 * time.Millisecond, Gitea: 20 * time.Millisecond}

// Spent returns how much of the host's time the requests since the last call have used up.
func (h *Host) Spent() time.Duration {
	return time.Duration(h.requests.Swap(0)) * requestTimes[h.orgs[0].Kind]
}

// SurveyInterval is how far apart surveys should begin, if each spends so much. See Pacer.Spent.
func (h *Host) SurveyInterval(spent time.Duration) time.Duration {
	return time.Duration(float64(spent) / passShares[h.orgs[0].Kind].surveys)
}

// rest is Org.rest, and counts its requests.
func (h *Host) rest(owner string) rest { return h.orgs[0].rest(owner, &h.requests) }

// Rank is what a token is on its host, as far as that decides what it is shown.
type Rank struct {
	user    int64
	isAdmin bool
	// owners are the organisations to read at GitHub, and at GitLab the top-level groups that may ban members.
	owners []string
	// unreadable says why some of the organisations can't be read.
	unreadable map[string]error
}

// Doubt says why an installation's listing may be short, or is nil.
func (r Rank) Doubt() error {
	for _, owner := range slices.Sorted(maps.Keys(r.unreadable)) {
		if err := r.unreadable[owner]; !errors.Is(err, errNotInstalled) {
			return err
		}
	}
	return nil
}

// isKeptIn reports whether a later check finds all that this one did.
func (r Rank) isKeptIn(later Rank) bool {
	isLost := func(owner string) bool { return r.unreadable[owner] == nil }
	return later.user == r.user && later.isAdmin == r.isAdmin && slices.Equal(later.owners, r.owners) && !slices.ContainsFunc(slices.Collect(maps.Keys(later.unreadable)), isLost)
}

// surveyor is what differs between the kinds of host.
type surveyor interface {
	rank(ctx context.Context) (Rank, error)
	survey(ctx context.Context, rank Rank, into *findings) error
}

func (h *Host) surveyor() surveyor {
	return map[Kind]surveyor{GitHub: gitHubSurveyor{h}, GitLab: gitLabSurveyor{h}, Gitea: giteaSurveyor{h}}[h.orgs[0].Kind]
}

// Check fails unless the token is shown all permissions. A host gives a lesser token shorter listings, and no error.
func (h *Host) Check(ctx context.Context) (Rank, error) {
	rank, err := h.surveyor().rank(ctx)
	return rank, h.Explain(err)
}

// Survey reads the permissions with a token that has just been checked. It fails if the token's rank has changed by the end.
func (h *Host) Survey(ctx context.Context, rank Rank) (*Survey, error) {
	found := newFindings()
	if err := h.surveyor().survey(ctx, rank, found); err != nil {
		return nil, h.Explain(err)
	}
	if err := found.failAbsent(); err != nil {
		return nil, h.Explain(err)
	}
	found.dropFailedOwners()
	// With no organisation left, nothing shows that the host is answering at all.
	if !slices.ContainsFunc(h.orgs, func(o *Org) bool { return found.Failed[OwnerPart(o.name)] == nil }) {
		return nil, h.Explain(found.Failed[OwnerPart(h.orgs[0].name)])
	}
	after, err := h.Check(ctx)
	if err != nil {
		return nil, err
	}
	if !rank.isKeptIn(after) {
		return nil, h.Explain(errors.New("the token's rights have changed meanwhile"))
	}
	if h.IsLinked() && !slices.ContainsFunc(slices.Collect(maps.Values(found.Accounts)), func(subject string) bool { return subject != "" }) {
		return nil, h.Explain(fmt.Errorf("no account is linked to the provider %q; check --link-provider", h.link))
	}
	for id, grant := range found.Repos {
		if found.Failed[RepoPart(id)] != nil {
			grant.Groups, grant.Users, grant.IsPartial = nil, nil, true
		}
	}
	return &found.Survey, nil
}

var neededForPermissions = map[Kind]string{
	GitHub: "an owner's token with repo and admin:org, or an App that reads contents, metadata, members, administration and organisation roles",
	GitLab: "read_api and read_repository, as an admin or as Owner of the top-level group",
	Gitea:  "a site admin's token with read:admin, read:organization, read:repository and read:user, which isn't limited to public resources, and whose user isn't restricted",
}

// ErrLowRank is for a token that works, and isn't shown everything.
var ErrLowRank = errors.New("the token isn't shown everything")

// Explain says of an error, which may be nil, that it has ended a survey, and what to do.
func (h *Host) Explain(err error) error {
	if err == nil {
		return nil
	}
	first := h.orgs[0]
	err = fmt.Errorf("can't read the permissions of %s: %w", h, err)
	if hasStatus(err, http.StatusForbidden) && !errors.Is(err, ErrLowRank) {
		err = fmt.Errorf("%w, so %w", err, ErrLowRank)
	}
	if errors.Is(err, ErrLowRank) {
		return fmt.Errorf("%w; --permissions needs %s", err, neededForPermissions[first.Kind])
	}
	if refusal, isRefusal := errors.AsType[*Refusal](err); isRefusal {
		return first.Advise(err, refusal.Status)
	}
	return err
}

// listOfEach joins a listing of each organisation. One that was named, and that the host refuses, is a part that has failed.
func listOfEach[T any](orgs []*Org, found *findings, listOf func(*Org) ([]T, error)) (all []T, _ error) {
	for _, org := range orgs {
		listed, err := listOf(org)
		if !org.isWholeHost() {
			err = found.noteOwner(org.name, err)
		}
		if err != nil {
			return nil, err
		}
		all = append(all, listed...)
	}
	return all, nil
}

// isAbsent reports whether a host answers 404 for a path.
func isAbsent(ctx context.Context, api rest, path string) bool {
	_, _, err := get[identified](ctx, api, path)
	return hasStatus(err, http.StatusNotFound)
}

// forEach reads several items at a time, until one fails.
func forEach[T any](ctx context.Context, items []T, read func(context.Context, T) error) error {
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(requestsAtOnce)
	for _, item := range items {
		readers.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return read(ctx, item)
		})
	}
	return readers.Wait()
}

func idsOf(objects []identified) (ids []int64) {
	for _, object := range objects {
		ids = append(ids, object.ID)
	}
	return ids
}

func setOf(ids []int64) map[int64]bool {
	set := make(map[int64]bool, len(ids))
	for _, id := range ids {
		set[id] = true
	}
	return set
}

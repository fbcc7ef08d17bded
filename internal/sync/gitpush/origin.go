package gitpush

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

const (
	// listWithin bounds the wait for an origin that hangs.
	listWithin = 15 * time.Second
	// fetchWithin allows for a clone that is far behind its origin.
	fetchWithin = 10 * time.Minute
)

// These errors mean that a clone's repository must wait for its origin, and keeps its commit until then.
// They leave out git's own words, which may hold part of a URL's password.
var (
	errOriginAway  = errors.New("its origin doesn't answer, or refuses your global git settings and logins")
	errWhichRemote = errors.New("its clone has no remote named origin, so it waits for 'git remote rename NAME origin'")
	errNoBranch    = errors.New("its origin lists no branch for it yet, so it waits for 'git push'")
)

// IsWaiting reports an error that says only that a clone's origin has given no commit for now.
func IsWaiting(err error) bool { return awaitedBy(err) != "" }

func awaitedBy(err error) api.Awaited {
	switch {
	case errors.Is(err, errOriginAway):
		return api.AwaitsOrigin
	case errors.Is(err, errNoBranch):
		return api.AwaitsGitPush
	case errors.Is(err, errWhichRemote):
		return api.AwaitsName
	case errors.Is(err, errDisagrees):
		return api.AwaitsAgreement
	}
	return ""
}

// Offer is what the readers of a clone get: the commits that its origin lists now.
//
// A clone can hold anything: a fork's commits, a patch from one, or work that is under embargo. Nothing in
// it tells those from the project's own, so it only chooses among its origin's refs, and saves fetching them.
// The origin is the one whose hash the server has recorded, as WhyOtherClone checks.
//
// While a source has an offer, its pushes send the offer's commits in place of its own.
type Offer struct {
	// Ref is the origin's branch or tag that becomes the repository's default, with its commit.
	git.Ref
	// head and branch are the clone's own.
	head   string
	branch string
	// note is the ProjectNote of the very URL that was asked, whatever the clone's settings have become since.
	note string
	// doubt says why the origin may now have another project, or is "".
	doubt string
	// isLate says that the origin is a late remote: see hasLateRemote. disputed is then an indexed ref on which it differs from the clone, or "".
	isLate   bool
	disputed string

	source   *Source
	upstream *git.Upstream
	listing  git.Listing
}

// NeedsOrigin reports a clone whose readers may get only what its origin lists. repo is nil if there is none yet.
func (s *Source) NeedsOrigin(ctx context.Context, repo *api.Repo) bool {
	clone, isFolder := s.folderClone()
	return isFolder && !s.TakeOver && !s.isTrusted(repo) && hasRemote(ctx, clone)
}

// isTrusted reports a folder whose own commits may reach readers, although it has a remote.
func (s *Source) isTrusted(repo *api.Repo) bool {
	return s.IsHook || s.Origin.Trusted || (repo != nil && repo.Origin.Trusted && MayBe(repo.Origin, s.Origin))
}

// AskOrigin returns the offer for a source that NeedsOrigin, and fetches its commit. The caller must close it.
func (s *Source) AskOrigin(ctx context.Context, repo *api.Repo) (_ *Offer, err error) {
	clone, _ := s.folderClone()
	head, branch, err := clone.DefaultBranch(ctx)
	if err != nil {
		return nil, err
	}
	upstream, note, err := s.openOrigin(ctx)
	if err != nil {
		return nil, err
	}
	offer := &Offer{head: head, branch: branch.Ref, note: note, source: s, upstream: upstream}
	if err := offer.settle(ctx, cmp.Or(repo, &api.Repo{})); err != nil {
		upstream.Close()
		return nil, err
	}
	s.offer = offer
	return offer, nil
}

// Repo can read the offer's commits.
func (o *Offer) Repo() git.Repo { return o.upstream.Repo }

// Close has the source send its own commits again. The offer may be nil.
func (o *Offer) Close() {
	if o != nil {
		o.upstream.Close()
		o.source.offer = nil
	}
}

func (o *Offer) settle(ctx context.Context, repo *api.Repo) (err error) {
	o.isLate = o.source.hasLateRemote(ctx, repo, o.note)
	if clone, _ := o.source.folderClone(); o.isLate && len(clone.RemoteSetting(ctx, "origin", "url")) == 0 {
		return errWhichRemote // A project's first remote may be a contributor's private fork.
	}
	o.listing, err = o.source.listOrigin(ctx, o.upstream)
	if err != nil {
		return err
	}
	o.Ref = o.choose(repo.Branch)
	switch {
	case o.Commit == "" && o.head == "" && len(o.listing.Commits) == 0:
		return nil // The project is empty.
	case o.Commit == "":
		return errNoBranch
	case o.isLate && o.Commit != o.head:
		return errDisagrees
	case o.Commit == repo.AcknowledgedCommit && !repo.Damaged:
		return nil
	}
	if _, err := o.fetch(ctx, []git.Ref{o.Ref}); err != nil {
		return err
	}
	isSame, err := o.isSameProject(ctx, repo)
	if !isSame {
		o.doubt = "has an origin whose branch shares no history with its indexed commit, so that may be another project ('git fetch' follows a rewrite)"
	}
	return err
}

// choose prefers the branch that the clone is on, and then a listed ref at its detached HEAD, as CI checks one out.
// Otherwise it takes the origin's default branch, or the branch that is indexed.
func (o *Offer) choose(indexedBranch string) git.Ref {
	usual := []string{o.listing.Head, api.BranchPrefix + indexedBranch}
	names := []string{o.branch}
	if o.branch == "" {
		candidates := slices.Clone(usual)
		for _, ref := range o.listing.Refs(func(name string) bool { return o.listing.Commits[name] == o.head }) {
			candidates = append(candidates, ref.Name)
		}
		names = slices.DeleteFunc(candidates, func(name string) bool { return o.listing.Commits[name] != o.head })
	}
	for _, name := range append(names, usual...) {
		if commit := o.listing.Commits[name]; commit != "" {
			return git.Ref{Name: name, Commit: commit}
		}
	}
	return git.Ref{}
}

// isSameProject guards against another project that has taken the origin's URL. A clone that holds both the old
// and the new commit of the indexed branch has been through the rewrite itself, as when a secret is filtered out of all history.
// That says nothing of another branch: readers who were given an orphan branch weren't given the rest of the project.
func (o *Offer) isSameProject(ctx context.Context, repo *api.Repo) (bool, error) {
	clone, _ := o.source.folderClone()
	earlier := earlierCommits(repo)
	isIndexedBranch := o.Name == api.BranchPrefix+repo.Branch
	holds := func(commit string) bool { return clone.Holds(ctx, commit) }
	if len(earlier) == 0 || sharesHistory(ctx, o.upstream.Repo, o.Commit, repo) {
		return true, nil
	}
	if isIndexedBranch && !o.isLate && holds(o.Commit) && slices.ContainsFunc(earlier, holds) {
		return true, nil
	}
	if !clone.IsShallow(ctx) {
		return false, nil
	}
	err := o.source.callOrigin(ctx, fetchWithin, func(ctx context.Context) error { return o.upstream.Unshallow(ctx, o.Ref) })
	return sharesHistory(ctx, o.upstream.Repo, o.Commit, repo), err
}

// hasMoved asks the origin again. One that no longer answers isn't known to have moved.
func (o *Offer) hasMoved(ctx context.Context) bool {
	listing, err := o.source.listOrigin(ctx, o.upstream)
	return err == nil && listing.Commits[o.Name] != o.Commit
}

// comparison says whether a clone's head has commits that are not in the history of its origin's commit.
type comparison struct {
	head, listed string
	isAhead      bool
}

// lacksLocalWork reports a clone whose HEAD has commits that readers don't get with the offer.
// The source remembers the answer, or a clone that is behind would fetch the difference again each minute.
func (o *Offer) lacksLocalWork(ctx context.Context) bool {
	if last := o.source.lastComparison; last.head == o.head && last.listed == o.Commit {
		return last.isAhead
	}
	if o.head == "" {
		return false
	}
	// It wasn't fetched if it is indexed already. Without it, the clone counts as ahead.
	if _, err := o.fetch(ctx, []git.Ref{o.Ref}); err != nil {
		return true
	}
	isAhead := !o.upstream.IsAncestor(ctx, o.head, o.Commit)
	o.source.lastComparison = comparison{head: o.head, listed: o.Commit, isAhead: isAhead}
	return isAhead
}

// listRefs fills in facts from a new listing. It covers the selected refs that the clone or the server has, and no others of the origin's.
// The origin is the source, so an indexed ref that it doesn't list is lost, whatever the clone has.
func (o *Offer) listRefs(ctx context.Context, facts *RefFacts, local []git.Ref) (err error) {
	o.listing, err = o.source.listOrigin(ctx, o.upstream)
	if err != nil {
		return err
	}
	if len(o.listing.Commits) == 0 && o.Commit != "" {
		return errNoBranch
	}
	isWanted, indexed := map[string]bool{}, map[string]api.Ref{}
	for _, ref := range facts.OnServer {
		isWanted[ref.Ref], indexed[ref.Ref] = facts.Selection.Has(ref.Ref), ref
	}
	for _, ref := range local {
		isWanted[ref.Name] = true
		if o.listing.Commits[ref.Name] == "" {
			facts.Unlisted = append(facts.Unlisted, ref.Name)
		}
	}
	listed := o.listing.Refs(func(name string) bool { return isWanted[name] })
	isIndexed := func(ref git.Ref) bool {
		return ref == o.Ref || (indexed[ref.Name].AcknowledgedCommit == ref.Commit && !indexed[ref.Name].Damaged)
	}
	notCommits, err := o.fetch(ctx, slices.DeleteFunc(slices.Clone(listed), isIndexed))
	facts.AtSource = slices.DeleteFunc(listed, func(ref git.Ref) bool { return slices.Contains(notCommits, ref) })
	if o.isLate {
		o.keepAgreedRefs(ctx, facts, local)
	}
	return err
}

func (o *Offer) fetch(ctx context.Context, refs []git.Ref) (notCommits []git.Ref, err error) {
	err = o.source.callOrigin(ctx, fetchWithin, func(ctx context.Context) (err error) {
		notCommits, err = o.upstream.Fetch(ctx, refs)
		return err
	})
	return notCommits, err
}

// defaultBranch is zero if the offer is a tag.
func (o *Offer) defaultBranch() git.Branch {
	if !strings.HasPrefix(o.Name, api.BranchPrefix) {
		return git.Branch{}
	}
	return git.Branch{Ref: o.Name}
}

func (s *Source) openOrigin(ctx context.Context) (_ *git.Upstream, note string, _ error) {
	clone, _ := s.folderClone()
	urls, err := clone.Remotes(ctx)
	if err != nil {
		return nil, "", err
	}
	if _, hasOrigin := urls["origin"]; !hasOrigin && len(urls) > 1 {
		return nil, "", errWhichRemote // Any of them may be a private fork.
	}
	s.originHost, _, _ = strings.Cut(remotes(urls).own(), "/")
	upstream, err := clone.OpenUpstream(ctx, s.Path, urls[remotes(urls).ownName()])
	return upstream, remotes(urls).note(), err
}

// listedByOrigin returns the commit of each of the origin's branches and tags.
func (s *Source) listedByOrigin(ctx context.Context) (map[string]string, error) {
	upstream, _, err := s.openOrigin(ctx)
	if err != nil {
		return nil, err
	}
	defer upstream.Close()
	listing, err := s.listOrigin(ctx, upstream)
	return listing.Commits, err
}

func (s *Source) listOrigin(ctx context.Context, upstream *git.Upstream) (listing git.Listing, err error) {
	err = s.callOrigin(ctx, listWithin, func(ctx context.Context) (err error) {
		listing, err = upstream.List(ctx)
		return err
	})
	return listing, err
}

// callOrigin lets other sources be pushed meanwhile.
func (s *Source) callOrigin(ctx context.Context, limit time.Duration, call func(context.Context) error) error {
	defer s.turns.waitForHost(s.originHost)()
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if err := call(limited); err != nil {
		return cmp.Or(ctx.Err(), errOriginAway)
	}
	return nil
}

// cueToAsk changes whenever the clone suggests that its origin has: after a commit, a checkout, a fetch or a push. It proves nothing.
func (s *Source) cueToAsk(ctx context.Context) string {
	clone, _ := s.folderClone()
	head, branch, _ := clone.DefaultBranch(ctx) // If the clone can't be read, the cue changes, and the push says why.
	tracked, _ := clone.Tracked(ctx)
	return fmt.Sprint(head, branch.Ref, tracked)
}

package gitpush

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

// This file has the calls to a clone's origin. Inquiry decides what follows from the answers.

const (
	// listWithin bounds the wait for an origin that hangs.
	listWithin = 15 * time.Second
	// fetchWithin allows for a clone that is far behind its origin.
	fetchWithin = 10 * time.Minute
)

// These errors mean that a clone's repository must wait, and keeps its commit until then.
// They leave out git's own words, which may hold part of a URL's password.
var (
	errOriginAway  = errors.New("its origin doesn't answer, or refuses your global git settings and logins")
	errWebAway     = errors.New("its origin's host doesn't answer a stranger by https (if it never will, push with --public --repo, or trust the source)")
	errWhichRemote = errors.New("its clone has no remote named origin, so it waits for 'git remote rename NAME origin'")
	errNoBranch    = errors.New("its origin lists no branch for it yet, so it waits for 'git push'")
	errUnpushed    = errors.New("its clone has commits that its origin lacks, so it waits for 'git push'")
	errElsewhere   = errors.New("its clone isn't at the branch that its readers follow, so it waits for a checkout of that, and 'git pull'")
	errEarlier     = errors.New("its HEAD may be older than the indexed commit, or lack it, and so may have what that took out, since that wasn't its origin's")
	errOtherOrigin = errors.New("its origin's host gives that another id than before, so it may be a fork")
)

// IsWaiting reports an error that says only that a clone has no commit for its readers just now.
func IsWaiting(err error) bool { return awaitedBy(err) != "" }

func awaitedBy(err error) api.Awaited {
	switch {
	case errors.Is(err, errOriginAway), errors.Is(err, errWebAway):
		return api.AwaitsOrigin
	case errors.Is(err, errNoBranch), errors.Is(err, errUnpushed):
		return api.AwaitsGitPush
	case errors.Is(err, errWhichRemote):
		return api.AwaitsName
	case errors.Is(err, errElsewhere):
		return api.AwaitsCheckout
	case errors.Is(err, errEarlier), errors.Is(err, errOtherOrigin):
		return api.AwaitsNamedPush
	}
	return ""
}

// NeedsOrigin reports a clone whose readers get only commits that its origin has too. repo is nil if there is none yet.
func (s *Source) NeedsOrigin(ctx context.Context, repo *api.Repo) bool {
	return !s.TakeOver && s.hasOriginToAsk(ctx, repo)
}

func (s *Source) hasOriginToAsk(ctx context.Context, repo *api.Repo) bool {
	clone, isFolder := s.folderClone()
	return isFolder && !s.isTrusted(repo) && hasRemote(ctx, clone)
}

// isTrusted reports a folder whose own commits may reach readers, although it has a remote.
func (s *Source) isTrusted(repo *api.Repo) bool {
	return s.IsHook || s.Origin.Trusted || (repo != nil && repo.Origin.Trusted && MayBe(repo.Origin, s.Origin))
}

// origin is a clone's own remote, with what it last listed.
type origin struct {
	*git.Upstream
	source  *Source
	listing git.Listing
	// listedToLogin has the commits that it gave, of which listing may keep only a stranger's part.
	listedToLogin map[string]string
	// depths has how far back the commits of each ref have been fetched, where the clone is shallow.
	depths map[git.Ref]int
}

// openOrigin also returns the ProjectNote of the very URL that will be asked, whatever the clone's settings become.
func (s *Source) openOrigin(ctx context.Context) (_ *origin, note string, _ error) {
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
	return &origin{Upstream: upstream, source: s, depths: map[git.Ref]int{}}, remotes(urls).note(), err
}

// listedByOrigin returns the commit of each of the origin's branches and tags.
func (s *Source) listedByOrigin(ctx context.Context) (map[string]string, error) {
	remote, _, err := s.openOrigin(ctx)
	if err != nil {
		return nil, err
	}
	defer remote.Close()
	err = remote.list(ctx)
	return remote.listing.Commits, err
}

// list keeps the last listing if the origin doesn't answer.
func (o *origin) list(ctx context.Context) error {
	return o.call(ctx, listWithin, func(ctx context.Context) error {
		listing, err := o.List(ctx)
		if err == nil {
			o.listing, o.listedToLogin = listing, listing.Commits
		}
		return err
	})
}

// call lets other sources be pushed meanwhile.
func (o *origin) call(ctx context.Context, limit time.Duration, call func(context.Context) error) error {
	defer o.source.turns.waitForHost(o.source.originHost)()
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if err := call(limited); err != nil {
		return cmp.Or(ctx.Err(), errOriginAway)
	}
	return nil
}

// reach is a question to origin.has: whether the first commit leads to the second.
type reach struct{ tip, commit string }

// maxReaches bounds the answers that a source remembers. Without them, a clone that is behind would fetch the difference again each minute.
const maxReaches = 4 * api.MaxRefs

// has reports whether the origin's ref of a name has a commit: a tag if it stands for that, and a branch if it leads to it.
func (o *origin) has(ctx context.Context, name, commit string) (bool, error) {
	tip := o.listing.Commits[name]
	if tip == commit || tip == "" || !git.IsID(commit) || !strings.HasPrefix(name, api.BranchPrefix) {
		return tip != "" && tip == commit, nil
	}
	known := o.source.reaches
	if has, isKnown := known[reach{tip, commit}]; isKnown {
		return has, nil
	}
	has, err := o.fetchUntil(ctx, name, func() bool { return o.Commits().IsAncestor(ctx, commit, tip) })
	if err == nil && ctx.Err() == nil {
		if known == nil || len(known) >= maxReaches {
			o.source.reaches = map[reach]bool{}
		}
		o.source.reaches[reach{tip, commit}] = has
	}
	return has, cmp.Or(err, ctx.Err())
}

// fetchUntil fetches more of a listed branch's commits, until they show that something holds or there are no more.
func (o *origin) fetchUntil(ctx context.Context, name string, holds func() bool) (bool, error) {
	// CI's shallow clones mostly lack only the last few commits.
	const recent = 200
	ref := git.Ref{Name: name, Commit: o.listing.Commits[name]}
	if holds() {
		return true, nil
	}
	depths := []int{recent, git.WholeDepth}
	if clone, _ := o.source.folderClone(); !clone.IsShallow(ctx) {
		if o.Commits().Holds(ctx, ref.Commit) {
			return false, nil
		}
		depths = []int{0}
	}
	for _, depth := range depths {
		if fetched, isFetched := o.depths[ref]; isFetched && fetched >= depth {
			continue
		}
		if err := o.call(ctx, fetchWithin, func(ctx context.Context) error { return o.Fetch(ctx, name, depth) }); err != nil {
			return false, err
		}
		if !o.Commits().Holds(ctx, ref.Commit) {
			return false, errSourceMoved // It was replaced after it was listed.
		}
		o.depths[ref] = depth
		if holds() {
			return true, nil
		}
	}
	return false, nil
}

// cueToAsk changes whenever the clone suggests that its origin has: after a commit, a checkout, a fetch or a push. It proves nothing.
func (s *Source) cueToAsk(ctx context.Context) string {
	clone, _ := s.folderClone()
	head, branch, _ := clone.DefaultBranch(ctx) // If the clone can't be read, the cue changes, and the push says why.
	tracked, _ := clone.Tracked(ctx)
	return fmt.Sprint(head, branch.Ref, tracked)
}

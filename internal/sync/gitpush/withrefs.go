package gitpush

import (
	"context"
	"errors"
	"fmt"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

// This file has what a push of the default branch does about the other refs, before it and after it.

// disownsRefs reports a push after which the repository's refs would be of other code than its default branch.
func (p *pusher) disownsRefs(ctx context.Context, repo *api.Repo, commit string) bool {
	if commit == "" {
		return true
	}
	if clone, isFolder := p.source.folderClone(); isFolder && p.doubt != "" && LastCommit(repo) != "" {
		// A clone that has only checked out a fork's commit is still the one that the refs came from.
		hasOtherRemote := repo.Origin.Remote != "" && repo.Origin.Remote != p.remoteNote
		return hasOtherRemote || !clone.Continues(ctx, commit, LastCommit(repo))
	}
	if !p.source.TakeOver && p.source.Replaces == "" {
		return false
	}
	unnamed := p.source.Identity
	unnamed.TakeOver, unnamed.Replaces = false, ""
	return unnamed.Check(ctx, p.client, repo) != nil
}

// updateWithoutRefs deletes the refs first, since no later push could tell that they are of other code. Only a guess
// that the server may refuse, for readers that this token isn't shown, must land before it changes anything else.
func (p *pusher) updateWithoutRefs(ctx context.Context, repo *api.Repo, commit string) (_ Result, err error) {
	mayBeRefused := false
	if p.doubt != "" {
		mayBeRefused, err = p.mayHaveReaders(ctx, repo)
	}
	if err == nil && !mayBeRefused {
		err = p.refs.deleteAll(ctx, p.client, repo.Name)
	}
	if err != nil {
		return Result{}, err
	}
	result, err := p.update(ctx, repo, commit)
	if err == nil && mayBeRefused {
		err = p.refs.deleteAll(ctx, p.client, repo.Name)
	}
	return result, err
}

func (p *pusher) pushesRefs() bool {
	return !p.options.Refs.IsEmpty() && p.options.Base == nil && p.source.IsGit()
}

// pushWithRefs pushes the default branch and then the refs, until a round finds that no ref differs. That last round
// notices a ref that went back during its upload or returned during its deletion, for which another pusher saw nothing to do.
func (p *pusher) pushWithRefs(ctx context.Context) (Result, error) {
	result, err := p.pushLatest(ctx)
	if err != nil || !p.pushesRefs() {
		return result, err
	}
	for range maxAttempts {
		var isSettled bool
		isSettled, err = p.pushRefs(ctx, result)
		switch {
		case errors.Is(err, ErrMoved):
			// The repository may have another name or source by now.
			again, err := p.pushLatest(ctx)
			if err != nil {
				return result, err
			}
			result.Repo, result.Commit, result.Origin = again.Repo, again.Commit, again.Origin
			result.Searchable = again.Searchable
		case err != nil, isSettled:
			return result, err
		}
	}
	return result, err // If it is still busy, its next change will be pushed too.
}

func (p *pusher) pushRefs(ctx context.Context, pushed Result) (isSettled bool, err error) {
	if pushed.IsOf("") {
		return true, nil
	}
	memory := &p.source.refMemory
	facts := RefFacts{Selection: p.options.Refs, Default: p.defaultBranch, Refused: memory.Refused()}
	facts.OnServer, err = ListRefs(ctx, p.client, pushed.Repo)
	if err != nil {
		return false, err
	}
	facts.AtSource, err = p.source.refs(ctx, p.options.Refs)
	if err != nil {
		return false, fmt.Errorf("its default branch is pushed, and its other refs stay as they are: %w", err)
	}
	plan := facts.Plan()
	outcome, err := RefPush{Client: p.client, Source: p.source, Default: pushed, Options: p.options, Memory: memory}.Apply(ctx, plan)
	p.refs = RefOutcome{
		PushedRefs: append(p.refs.PushedRefs, outcome.PushedRefs...), DeletedRefs: append(p.refs.DeletedRefs, outcome.DeletedRefs...),
		LeftOut: outcome.LeftOut, Unmatched: facts.unmatched(), listed: facts.AtSource,
	}
	return plan.IsEmpty(), err
}

// refs lists the source's selected refs. A plain folder has none.
func (s *Source) refs(ctx context.Context, selection Selection) ([]git.Ref, error) {
	local, isGit := s.tree.(gitTree)
	if !isGit || selection.IsEmpty() {
		return nil, nil
	}
	return local.repo.Refs(ctx, selection.Has)
}

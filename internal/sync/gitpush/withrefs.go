package gitpush

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

// This file has what a push does about the other refs, once the default branch has landed.

// refuseUnknownRefs comes before a repository is made public. The user means to publish what the source
// has, and the server may have other refs, such as those from before a secret was cleaned out of the history, or those that it took as guesses.
func (p *pusher) refuseUnknownRefs(ctx context.Context, pushed Result) error {
	if p.before == nil || p.before.Public {
		return nil
	}
	why, err := p.whyUnknownRefs(ctx, pushed)
	if why != "" {
		return api.Errorf(api.CodeOtherSource, hintForUnknownRefs, "%s stays private, since %s", p.source.Name, why)
	}
	return err
}

const hintForUnknownRefs = "Give globs that cover such refs, or remove each with 'spur repo delete'. " +
	"To publish those that this path has, give the repository's name with --repo."

// whyUnknownRefs names a ref on the server that readers would get, and that the source doesn't vouch for. It returns "" if there is none.
func (p *pusher) whyUnknownRefs(ctx context.Context, pushed Result) (string, error) {
	onServer, err := ListRefs(ctx, p.client, p.source.Name)
	if err != nil || len(onServer) == 0 {
		return "", err
	}
	if q := p.source.inquiry; q != nil {
		for _, ref := range slices.DeleteFunc(onServer, api.Ref.IsWithheld) {
			if has, err := q.origin.has(ctx, ref.Ref, ref.AcknowledgedCommit); !has {
				return fmt.Sprintf("it has %s at a commit where the origin of %s doesn't", ref.Ref, p.source.Path), err
			}
			if why := q.host.whyMayHide(ref.Ref); why != nil {
				return fmt.Sprint(why), nil
			}
		}
		return "", nil
	}
	var atSource []git.Ref
	if local, isGit := p.source.tree.(gitTree); isGit {
		if atSource, err = local.repo.Refs(ctx, func(string) bool { return true }); err != nil {
			return "", err
		}
	}
	judge := RefPush{Client: p.client, Source: p.source, Default: pushed, Options: p.options}
	for _, ref := range onServer {
		if !slices.Contains(atSource, git.Ref{Name: ref.Ref, Commit: ref.AcknowledgedCommit}) {
			return fmt.Sprintf("it has %s at a commit where %s doesn't", ref.Ref, p.source.Path), nil
		}
		if judge.isGuess(ctx, RefUpdate{Ref: git.Ref{Name: ref.Ref, Commit: ref.AcknowledgedCommit}}) {
			return fmt.Sprintf("its %s may be a fork's or another project's", ref.Ref), nil
		}
	}
	return "", nil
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
		case errors.Is(err, ErrMoved), errors.Is(err, errSourceMoved), errors.Is(err, ErrTurnedPrivate):
			p.hasTurnedPrivate = p.hasTurnedPrivate || errors.Is(err, ErrTurnedPrivate)
			// The repository may have another name or source by now.
			again, err := p.pushLatest(ctx)
			if err != nil {
				return result, err
			}
			result.Repo, result.Commit, result.Origin = again.Repo, again.Commit, again.Origin
			result.Searchable = again.Searchable
		case err != nil, isSettled, p.refs.hasYielded:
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
	// A detached HEAD may have kept the name of the branch whose commit it is.
	facts := RefFacts{Selection: p.options.Refs, Default: cmp.Or(p.defaultBranch, api.BranchPrefix+p.branchName), Refused: memory.Refused()}
	facts.OnServer, err = ListRefs(ctx, p.client, pushed.Repo)
	if err != nil {
		return false, err
	}
	local, err := p.source.ListRefs(ctx, p.before, &facts)
	if err != nil {
		return false, fmt.Errorf("its default branch is pushed, and its other refs stay as they are: %w", err)
	}
	plan := facts.Plan()
	outcome, err := RefPush{Client: p.client, Source: p.source, Default: pushed, Options: p.options, Memory: memory}.Apply(ctx, plan)
	p.refs = RefOutcome{
		PushedRefs: append(p.refs.PushedRefs, outcome.PushedRefs...), DeletedRefs: append(p.refs.DeletedRefs, outcome.DeletedRefs...),
		LeftOut: outcome.LeftOut, Unmatched: facts.unmatched(), listed: local, hasYielded: outcome.hasYielded,
	}
	if outcome.hasMetReaders && p.wasJustShared(ctx) {
		return false, ErrMoved
	}
	// A clone's refs that were refused as guesses aren't remembered, so the next plan would have them again.
	return plan.IsEmpty() || (outcome.hasMetReaders && len(outcome.PushedRefs) == 0), err
}

// refs lists the source's selected refs. A plain folder has none.
func (s *Source) refs(ctx context.Context, selection Selection) ([]git.Ref, error) {
	local, isGit := s.tree.(gitTree)
	if !isGit || selection.IsEmpty() {
		return nil, nil
	}
	return local.repo.Refs(ctx, selection.Has)
}

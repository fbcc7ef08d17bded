package git

import (
	"context"
	"errors"
)

// Branch says where a repository's default commit comes from.
type Branch struct {
	// Ref is its whole name. It is empty if there is no branch, or if HEAD is detached.
	Ref string
	// ChosenFrom has every branch's commit, by name, if HEAD names none of them.
	ChosenFrom map[string]string
}

// Head returns the commit of the default branch, or "" if the repository has no branch yet.
func (r Repo) Head(ctx context.Context) (string, error) {
	commit, _, err := r.resolveHead(ctx)
	return commit, err
}

// DefaultBranch returns what Head does, and the branch whose commit that is.
func (r Repo) DefaultBranch(ctx context.Context) (commit string, _ Branch, _ error) {
	commit, branch, err := r.resolveHead(ctx)
	if err == nil && branch.ChosenFrom == nil {
		branch.Ref, _ = r.Run(ctx, "symbolic-ref", "HEAD") // It fails if HEAD is detached.
	}
	return commit, branch, err
}

// resolveHead returns a branch only if it had to choose one.
func (r Repo) resolveHead(ctx context.Context) (commit string, chosen Branch, err error) {
	// Unlike rev-parse, this takes no tag named HEAD for it.
	commit, headErr := r.Run(ctx, "show-ref", "--verify", "--hash", "HEAD")
	if headErr == nil {
		return commit, Branch{}, nil
	}
	// Only a branch that isn't born yet may be passed over. A damaged
	// repository must never look like an empty one, or its files would go.
	head, err := r.Run(ctx, "symbolic-ref", "HEAD")
	if err != nil {
		return "", Branch{}, err
	}
	refs, err := r.Run(ctx, "for-each-ref", "--format=%(objectname) %(refname)", "refs/heads")
	if err != nil {
		return "", Branch{}, err
	}
	branches := ParseRefs(refs)
	if _, born := branches[head]; born {
		return "", Branch{}, headErr
	}
	if err := r.CheckRefs(ctx); err != nil {
		return "", Branch{}, err
	}
	chosen, err = ChooseBranch(branches)
	return branches[chosen.Ref], chosen, err
}

// ChooseBranch chooses among branches where HEAD names none of them, as when
// "main" is pushed to a new bare repository that expected "master".
func ChooseBranch(branches map[string]string) (Branch, error) {
	for _, usual := range []string{"refs/heads/main", "refs/heads/master"} {
		if _, ok := branches[usual]; ok {
			return Branch{Ref: usual, ChosenFrom: branches}, nil
		}
	}
	if len(branches) > 1 {
		return Branch{}, errors.New("HEAD names no branch; choose one with: git symbolic-ref HEAD refs/heads/BRANCH")
	}
	for only := range branches {
		return Branch{Ref: only, ChosenFrom: branches}, nil
	}
	return Branch{ChosenFrom: branches}, nil
}

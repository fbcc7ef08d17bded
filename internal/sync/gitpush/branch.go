package gitpush

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

// A remote or a bare repository that has lost its default branch looks like one whose HEAD has never named a
// branch, for which another is chosen. Only the server can tell them apart, by a note of the branch that it has.

// branch returns the source's default branch. It is zero for a plain folder, and for a work tree, whose logs show a loss.
func (s *Source) branch(ctx context.Context) (git.Branch, error) {
	if s.Branch != nil {
		return *s.Branch, nil
	}
	if local, isGit := s.tree.(gitTree); isGit && local.repo.Dir == s.Path {
		return local.repo.DefaultBranch(ctx)
	}
	return git.Branch{}, nil
}

func noteOfBranch(ref string) string {
	if ref == "" {
		return ""
	}
	return fmt.Sprintf("%.4x", sha256.Sum256([]byte(ref)))
}

// checkBranch refuses a branch that HEAD doesn't name, in place of one that has gone.
func (p *pusher) checkBranch(repo *api.Repo, branch git.Branch) error {
	indexed := repo.Origin.Branch
	if len(branch.ChosenFrom) == 0 || indexed == "" || IsBlank(repo) || p.source.TakeOver {
		return nil
	}
	for ref := range branch.ChosenFrom {
		if noteOfBranch(ref) == indexed {
			return nil
		}
	}
	return api.Errorf(api.CodeOtherSource, "Restore that branch, or point HEAD at another with 'git symbolic-ref', or give the repository's name with --repo once.",
		"the branch that %s has is gone, and HEAD doesn't name %s, so it keeps its files", repo.Name, strings.TrimPrefix(branch.Ref, "refs/heads/"))
}

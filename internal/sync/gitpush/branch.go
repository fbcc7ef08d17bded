package gitpush

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

// A remote or a bare repository that has lost its default branch looks like one whose HEAD has never named a
// branch, for which another is chosen. Only the server can tell them apart, by a note of the branch that it has.

// head returns the source's commit, and its default branch, which is zero for a plain folder.
func (s *Source) head(ctx context.Context) (commit string, branch git.Branch, err error) {
	if q := s.inquiry; q != nil {
		return q.Commit, git.Branch{Ref: q.Name}, nil
	}
	if local, isGit := s.tree.(gitTree); isGit && s.Branch == nil {
		return local.repo.DefaultBranch(ctx)
	}
	if s.Branch != nil {
		branch = *s.Branch
	}
	commit, err = s.tree.head(ctx)
	return commit, branch, err
}

// isWorkTree reports a source that needs no note of its branch, since its logs show a loss.
func (s *Source) isWorkTree() bool {
	local, isGit := s.tree.(gitTree)
	return isGit && local.repo.Dir != s.Path
}

// detached is git's own name for a commit that is on no branch. A push that gives no name would keep the last.
const detached = "HEAD"

// nameOfBranch returns what the server should call the default branch at a commit. A name belongs to its commit.
func (p *pusher) nameOfBranch(ctx context.Context, repo *api.Repo, commit string) string {
	if q := p.source.inquiry; q != nil && !q.isHead {
		return repo.Branch
	}
	name, isBranch := strings.CutPrefix(p.defaultBranch, api.BranchPrefix)
	if isBranch && api.CheckRef(p.defaultBranch) == nil {
		return name
	}
	if repo.Branch == "" {
		return ""
	}
	// CI checks out a branch's commit, and not the branch.
	tips := p.source.tipsOf(ctx, repo.Branch)
	if slices.Contains(tips, commit) || (len(tips) == 0 && commit == repo.AcknowledgedCommit) {
		return repo.Branch
	}
	return detached
}

// tipsOf returns the commit of a folder's branch, and that of its own remote's unless the folder's has gone beyond it.
func (s *Source) tipsOf(ctx context.Context, name string) (tips []string) {
	clone, isFolder := s.folderClone()
	if !isFolder {
		return nil
	}
	local, err := clone.Run(ctx, "show-ref", "--verify", "--hash", api.BranchPrefix+name)
	if err == nil {
		tips = append(tips, local)
	}
	fetched := fetchedBranches(ctx, clone)[api.BranchPrefix+name]
	if fetched != "" && !clone.IsAncestor(ctx, fetched, local) {
		tips = append(tips, fetched)
	}
	return tips
}

// fetchedBranches returns the commits that a clone last fetched from its own remote, by the branches' whole names there.
func fetchedBranches(ctx context.Context, clone git.Repo) map[string]string {
	urls, _ := clone.Remotes(ctx) // What can't be read hasn't been fetched.
	tracked, _ := clone.Tracked(ctx)
	fetched := map[string]string{}
	for _, ref := range tracked {
		if branch, isOwn := strings.CutPrefix(ref.Name, remotes(urls).ownName()+"/"); isOwn {
			fetched[api.BranchPrefix+branch] = ref.Commit
		}
	}
	return fetched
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

package audiences

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// TableBranch lets a query with ref: terms find the repositories that it may choose from, without touching any
// repository that its caller can't read. Within each audience, it lists each repository under the name of its indexed
// default branch. A repository that has refs is listed under AnyRef too.

// AnyRef is no branch's name.
const AnyRef = ""

func branchesOf(audience access.Word) rows.Key {
	return rows.In(rows.TableBranch).ID(audience.Audience())
}

func branchKey(audience access.Word, branch string, repo uint32) rows.Key {
	return branchesOf(audience).Text(branch).ID(repo)
}

// SplitBranchKey undoes branchKey. group is all of the key before the repository.
func SplitBranchKey(k rows.Key) (group rows.Key, branch []byte, repo uint32) {
	const idLen = 4
	group = k[:len(k)-idLen]
	return group, group[1+idLen : len(group)-1], rows.ReadID(k[len(group):])
}

// ListBranch lists a repository under a branch's name, or removes it from there.
func (t *Txn) ListBranch(repo *wire.Repo, branch string, listed bool) {
	var value []byte
	if listed {
		value = []byte{1}
	}
	t.rows.SetVersion(branchKey(t.opened(access.Word(repo.Word)), branch, repo.Id), value)
}

// RenameDefault is called before a commit becomes a repository's indexed one.
func (t *Txn) RenameDefault(repo *wire.Repo, next *wire.Commit) {
	old := repo.Indexed.GetBranch()
	if old == next.Branch {
		return
	}
	if old != "" {
		t.ListBranch(repo, old, false)
	}
	if repo.Indexed == nil && repo.Parent == 0 && next.Branch != "" { // It has never had a branch, and no other has had its id.
		t.rows.LearnAbsent(branchKey(t.opened(access.Word(repo.Word)), next.Branch, repo.Id))
	}
	if next.Branch != "" {
		t.ListBranch(repo, next.Branch, true)
	}
}

// listedBranches returns the names that a repository is listed under.
func (t *Txn) listedBranches(repo *wire.Repo) (branches []string) {
	if branch := repo.Indexed.GetBranch(); branch != "" {
		branches = append(branches, branch)
	}
	if t.repos.RefTotals(repo.Id).Refs > 0 {
		branches = append(branches, AnyRef)
	}
	return branches
}

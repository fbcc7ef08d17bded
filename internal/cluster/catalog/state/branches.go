package state

import (
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// tableBranch lets a query with ref: terms find the repositories that it may choose from, without touching one that its caller
// can't read. Within each audience, it lists them under the name of their indexed default branch, and those with refs under anyRef too.

// anyRef is no branch's name.
const anyRef = ""

func branchesOf(audience access.Word) key { return in(tableBranch).id(audience.Audience()) }

func branchKey(audience access.Word, branch string, repo uint32) key {
	return branchesOf(audience).text(branch).id(repo)
}

// splitBranchKey undoes branchKey. group is all of the key before the repository.
func splitBranchKey(k key) (group key, branch []byte, repo uint32) {
	const idLen = 4
	group = k[:len(k)-idLen]
	return group, group[1+idLen : len(group)-1], readID(k[len(group):])
}

// listBranch adds one of a repository's rows, or removes it.
func (t *txn) listBranch(repo *wire.Repo, branch string, listed bool) {
	var value []byte
	if listed {
		value = []byte{1}
	}
	t.setVersion(branchKey(t.opened(access.Word(repo.Word)), branch, repo.Id), value)
}

// renameDefault is called before a commit becomes a repository's indexed one.
func (t *txn) renameDefault(repo *wire.Repo, next *wire.Commit) {
	old := repo.Indexed.GetBranch()
	if old == next.Branch {
		return
	}
	if old != "" {
		t.listBranch(repo, old, false)
	}
	if next.Branch != "" {
		t.listBranch(repo, next.Branch, true)
	}
}

// listedBranches returns the names that a repository is listed under.
func (t *txn) listedBranches(repo *wire.Repo) (branches []string) {
	if branch := repo.Indexed.GetBranch(); branch != "" {
		branches = append(branches, branch)
	}
	if t.refTotals(repo.Id).Refs > 0 {
		branches = append(branches, anyRef)
	}
	return branches
}

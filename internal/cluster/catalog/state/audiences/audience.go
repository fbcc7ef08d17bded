package audiences

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// Key returns the prefix of the rows that list a Word's audience in order of id.
func Key(word access.Word) rows.Key { return rows.In(rows.TableAudience).ID(word.Audience()) }

// moveAudience lists a repository under its new Word, in place of its old one. A ref is found through its parent.
func (t *Txn) moveAudience(repo *wire.Repo, from, to access.Word) {
	if repo.Parent != 0 {
		return
	}
	from, to = t.opened(from), t.opened(to)
	if from.Audience() == to.Audience() {
		return
	}
	var branches []string
	setRows := func(audience access.Word, value []byte) {
		t.rows.SetVersion(Key(audience).ID(repo.Id), value)
		for _, branch := range branches {
			t.rows.SetVersion(branchKey(audience, branch, repo.Id), value)
		}
	}
	if from != 0 {
		branches = t.listedBranches(repo)
		setRows(from, nil)
		t.SetListed(repo, from, nil)
	}
	if from == 0 { // It is new, and no other has had its id.
		t.rows.LearnAbsent(Key(to).ID(repo.Id))
	}
	if to != 0 {
		setRows(to, []byte{1})
		t.SetListed(repo, to, rows.IDBytes(repo.Id))
	}
}

// opened returns a Word with the same audience that isn't that of an opening repository.
func (t *Txn) opened(word access.Word) access.Word {
	if !word.IsOpening() {
		return word
	}
	return access.Public(t.lists.Get(word.List()).Owner, 0)
}

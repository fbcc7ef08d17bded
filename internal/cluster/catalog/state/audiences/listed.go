package audiences

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// From format 6 on, each reader list has its repositories in order of name, and so has the public, as list 0.
// A page is merged from the caller's lists. It passes no hidden name, so its time tells of none.

// ListedKey takes the key of a name, or a bound of such keys.
func ListedKey(list uint32, name rows.Key) rows.Key {
	return rows.In(rows.TableListed).ID(list).Raw(name)
}

// SetListed enters a repository under the audience of a Word, with its name and topics, or with a nil id takes it out.
func (t *Txn) SetListed(repo *wire.Repo, word access.Word, id []byte) {
	if t.meta.HasFormat(6) && word != 0 {
		t.rows.SetVersion(ListedKey(t.opened(word).List(), repos.NameKey(repo.Name)), id)
		t.listTopics(repo, repo.Topics, word, id)
	}
}

// ListEarlierRepos goes on entering the repositories that were made before format 6.
func (t *Txn) ListEarlierRepos() {
	for range fold.ConvertedPerEntry {
		if t.meta.ListedThrough == t.meta.LastRepo {
			t.meta.ListedFrom = t.meta.Epoch
			return
		}
		t.meta.ListedThrough++
		if repo := t.repos.Brief(t.meta.ListedThrough, rows.Now); repo != nil {
			t.SetListed(repo, access.Word(repo.Word), rows.IDBytes(repo.Id))
		}
	}
}

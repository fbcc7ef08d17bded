package state

import (
	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/search/query"
)

// Searches rank by class from Meta.ClassesFrom on. That needs the lists of definitions and words, which
// the replicas of a cluster that began in format 1 must first build. One logged epoch makes the change,
// so that the order is still a function of the snapshot.

// beginClasses sets that epoch, once the leader has seen the replicas ready.
func (t *txn) beginClasses() {
	if t.meta.ClassesFrom != 0 {
		return
	}
	if t.refinePopularity() && (t.meta.Epoch == 1 || t.batch.Reindexed) {
		t.meta.ClassesFrom = t.meta.Epoch
		t.meta.LastChange = t.meta.Epoch
	}
}

// refinePopularity goes on giving the repositories of format 1 today's steps of popularity, and reports whether all have them.
func (t *txn) refinePopularity() (done bool) {
	for range listedPerEntry {
		if t.meta.PopularityThrough == t.meta.LastRepo {
			return true
		}
		t.meta.PopularityThrough++
		repo := t.Repo(t.meta.PopularityThrough, now)
		if !repo.GetPublic() {
			continue
		}
		old := access.Word(repo.Word)
		if word := access.Public(old.PublicOwner(), repo.Stars).With(repo.Fork, repo.Archived); word != old {
			t.setWord(repo, word)
			t.putRepo(repo)
			t.meta.LastChange = t.meta.Epoch
		}
	}
	return false
}

// ranksByTierOnly reports whether a search at an epoch is from before classes. If so, it can't use symbol:.
func (v *View) ranksByTierOnly(epoch uint64, q *query.Query) (bool, error) {
	if v.meta.ClassesFrom != 0 && epoch >= v.meta.ClassesFrom {
		return false, nil
	}
	for _, term := range q.Terms {
		if term.Kind == query.Symbol {
			return true, api.Errorf(api.CodeUnavailable, "Search for the name without symbol: for now. The status page shows the progress.",
				"definitions are still being indexed after an upgrade")
		}
	}
	return true, nil
}

package state

import (
	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/search/query"
)

// Searches know symbol: from Meta.ClassesFrom on, and rank by class from Meta.KindsFrom on. The first needs lists that
// segments of version 1 lack, and the second definitions that are today's, so the replicas of an older cluster must
// first build them. One logged epoch makes each change, so that the order is still a function of the snapshot.

// beginClasses sets those epochs, once the leader has seen the replicas ready.
func (t *txn) beginClasses() {
	// The first release to write format 4 finds more definitions, so its replicas index their text again.
	if t.since(4) && t.before.Format < 4 && t.meta.KindsFrom != 0 {
		t.meta.KindsFrom = 0
		t.meta.LastChange = t.meta.Epoch
	}
	if t.meta.ClassesFrom == 0 && t.refinePopularity() && (t.meta.Epoch == 1 || t.batch.Reindexed) {
		t.meta.ClassesFrom = t.meta.Epoch
		t.meta.LastChange = t.meta.Epoch
	}
	if t.meta.KindsFrom == 0 && t.meta.ClassesFrom != 0 && t.batch.HasKinds {
		t.meta.KindsFrom = t.meta.Epoch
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
		old := access.Word(repo.GetWord())
		if !old.IsPublic() {
			continue
		}
		if word := access.Public(old.PublicOwner(), repo.Stars).With(repo.Fork, repo.Archived); word != old {
			t.setWord(repo, word)
			t.putRepo(repo)
			t.meta.LastChange = t.meta.Epoch
		}
	}
	return false
}

// ranksByTierOnly reports whether a search at an epoch is from before classes. One from before definitions can't use symbol:.
func (v *View) ranksByTierOnly(epoch uint64, q *query.Query) (bool, error) {
	if v.meta.ClassesFrom != 0 && epoch >= v.meta.ClassesFrom {
		return v.meta.KindsFrom == 0 || epoch < v.meta.KindsFrom, nil
	}
	for _, term := range q.Terms {
		if term.Kind == query.Symbol {
			return true, api.Errorf(api.CodeUnavailable, "Search for the name without symbol: for now. The status page shows the progress.",
				"definitions are still being indexed after an upgrade")
		}
	}
	return true, nil
}

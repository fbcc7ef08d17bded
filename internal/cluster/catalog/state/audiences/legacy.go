package audiences

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// ListOlderRepos goes on listing the repositories that format 1 made, which had no such table.
func (t *Txn) ListOlderRepos() {
	if t.meta.AudiencesFrom != 0 {
		return
	}
	listed := 0
	for k, value := range t.rows.Between(rows.In(rows.TableWord).ID(t.meta.AudiencesThrough).End(), rows.In(rows.TableWord).End()) {
		if listed == fold.ConvertedPerEntry {
			return
		}
		t.meta.AudiencesThrough = rows.ReadID(k[1:])
		t.moveAudience(&wire.Repo{Id: t.meta.AudiencesThrough}, 0, access.Word(rows.ReadID(value)))
		listed++
	}
	t.meta.AudiencesFrom = t.meta.Epoch
}

// WordBeforeFormat4 is WordOf for formats 1 to 3, in which no repository was opening.
func (t *Txn) WordBeforeFormat4(repo *wire.Repo) access.Word {
	if !repo.Public {
		return t.WordOf(repo)
	}
	word := access.Public(t.repos.UseOwner(repo), repo.Stars).With(repo.Fork, repo.Archived)
	if !t.meta.HasFormat(2) {
		return word.InFormat1()
	}
	return word
}

// ConvertAudiences lists the rest of format 1's repositories by audience. They may be many millions.
func (t *Txn) ConvertAudiences() {
	for k, value := range t.rows.Between(rows.In(rows.TableWord).ID(t.meta.AudiencesThrough).End(), rows.In(rows.TableWord).End()) {
		word := t.opened(access.Word(rows.ReadID(value)))
		t.rows.SetUnread(Key(word).Raw(k[1:]), rows.AlwaysSet)
	}
}

// RefinePopularity goes on giving the repositories of format 1 today's steps of popularity, and reports whether all have them.
func (t *Txn) RefinePopularity() (done bool) {
	for range fold.ConvertedPerEntry {
		if t.meta.PopularityThrough == t.meta.LastRepo {
			return true
		}
		t.meta.PopularityThrough++
		repo := t.repos.At(t.meta.PopularityThrough, rows.Now)
		old := access.Word(repo.GetWord())
		if !old.IsPublic() {
			continue
		}
		if word := access.Public(old.PublicOwner(), repo.Stars).With(repo.Fork, repo.Archived); word != old {
			t.SetWord(repo, word)
			t.repos.Put(repo)
			t.meta.LastChange = t.meta.Epoch
		}
	}
	return false
}

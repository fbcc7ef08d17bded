package repos

import (
	"bytes"
	"iter"
	"strings"

	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// A source goes on pushing to the name that it knows, and may have lost all else. The names that repositories
// have lost tell it that its own was renamed or deleted, so that it doesn't take itself for a new one.

func formerNamesOf(name string) rows.Key {
	return rows.In(rows.TableFormerName).Text(strings.ToLower(name))
}

// KeepFormerName is called before a repository loses its name.
func (t *Txn) KeepFormerName(repo *wire.Repo, deleted bool) {
	mayBeWatched := !deleted && t.meta.HasFormat(patch.RecordFormat) // A watch follows a rename.
	if repo.Source == "" && !mayBeWatched {
		return
	}
	former := &wire.FormerName{Name: repo.Name, Source: repo.Source, Origin: repo.Origin, Commit: repo.Acknowledged.GetId(), Repo: repo.Id, Deleted: deleted}
	t.rows.Put(formerNamesOf(repo.Name).ID(repo.Id), former)
}

// DropEarlierDeletions is called before a repository is deleted. It removes the rows of deleted repositories that had
// the same name and source. So a source that is deleted and pushed over and over keeps one row.
func (t *Txn) DropEarlierDeletions(repo *wire.Repo) {
	if repo.Source == "" {
		return
	}
	var gone []uint32
	for former := range t.FormerHolders(repo.Name) {
		if former.Deleted && former.Source == repo.Source {
			gone = append(gone, former.Repo)
		}
	}
	for _, id := range gone {
		t.rows.Delete(formerNamesOf(repo.Name).ID(id))
	}
}

// ListFormerNames returns the next deletions, and renames of repositories that still exist. A page may be short or empty.
func (v *View) ListFormerNames(req *wire.ListFormerNamesRequest) *wire.ListFormerNamesResponse {
	wanted := rows.In(rows.TableFormerName)
	if req.Name != "" {
		wanted = formerNamesOf(req.Name)
	}
	from := wanted
	if len(req.After) > 0 {
		from = wanted.Raw(req.After).Raw([]byte{0})
	}
	resp, read := &wire.ListFormerNamesResponse{}, 0
	for k, value := range v.rows.Between(from, wanted.End()) {
		former := &wire.FormerName{}
		v.rows.Decode(value, former)
		former.CurrentName = v.Brief(former.Repo, rows.Now).GetName()
		isRenamed := former.CurrentName != "" && !strings.EqualFold(former.CurrentName, former.Name)
		if former.Source != "" && (former.Deleted || isRenamed) {
			resp.Names = append(resp.Names, former)
		}
		read++
		if read == fold.MaxListed {
			resp.Last = bytes.Clone(k[len(wanted):])
			break
		}
	}
	return resp
}

// FormerHolders yields the repositories that have lost a name.
func (v *View) FormerHolders(name string) iter.Seq[*wire.FormerName] {
	return func(yield func(*wire.FormerName) bool) {
		for _, value := range v.rows.Under(formerNamesOf(name)) {
			former := &wire.FormerName{}
			v.rows.Decode(value, former)
			if !yield(former) {
				return
			}
		}
	}
}

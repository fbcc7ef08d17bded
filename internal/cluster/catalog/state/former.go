package state

import (
	"bytes"
	"strings"

	"github.com/spur-search/spur/internal/wire"
)

// A source goes on pushing to the name that it knows, and may have lost all else. The names that repositories
// have lost tell it that its own was renamed or deleted, so that it doesn't take itself for a new one.

func formerNamesOf(name string) key { return in(tableFormerName).text(strings.ToLower(name)) }

// keepFormerName is called before a repository loses its name.
func (t *txn) keepFormerName(repo *wire.Repo, deleted bool) {
	if repo.Source == "" {
		return
	}
	former := &wire.FormerName{Name: repo.Name, Source: repo.Source, Origin: repo.Origin, Commit: repo.Acknowledged.GetId(), Repo: repo.Id, Deleted: deleted}
	t.put(formerNamesOf(repo.Name).id(repo.Id), former)
}

// dropEarlierDeletions is called before a repository is deleted. It removes the rows of those that had its name
// and source and are gone, so that a source that is deleted and pushed over and over keeps one row.
func (t *txn) dropEarlierDeletions(repo *wire.Repo) {
	if repo.Source == "" {
		return
	}
	var gone []uint32
	for _, value := range t.under(formerNamesOf(repo.Name)) {
		former := &wire.FormerName{}
		t.decode(value, former)
		if former.Deleted && former.Source == repo.Source {
			gone = append(gone, former.Repo)
		}
	}
	for _, id := range gone {
		t.delete(formerNamesOf(repo.Name).id(id))
	}
}

// ListFormerNames returns the next deletions, and renames of repositories that still exist. A page may be short or empty.
func (v *View) ListFormerNames(req *wire.ListFormerNamesRequest) *wire.ListFormerNamesResponse {
	wanted := in(tableFormerName)
	if req.Name != "" {
		wanted = formerNamesOf(req.Name)
	}
	from := wanted
	if len(req.After) > 0 {
		from = wanted.raw(req.After).raw([]byte{0})
	}
	resp, read := &wire.ListFormerNamesResponse{}, 0
	for k, value := range v.between(from, wanted.end()) {
		former := &wire.FormerName{}
		v.decode(value, former)
		former.CurrentName = v.briefRepo(former.Repo, now).GetName()
		isRenamed := former.CurrentName != "" && !strings.EqualFold(former.CurrentName, former.Name)
		if former.Deleted || isRenamed {
			resp.Names = append(resp.Names, former)
		}
		read++
		if read == maxListed {
			resp.Last = bytes.Clone(k[len(wanted):])
			break
		}
	}
	return resp
}

package scope

import (
	"slices"

	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/search/query"
)

// namesHaveMoved reports whether a repo: or org: term means other readable repositories now than at the snapshot.
// Shards know the owners of the snapshot, and an answer shows the names of now, so such a query can't be answered there.
func (s *scope) namesHaveMoved() bool {
	var owners []uint32
	for i, term := range s.query.Terms {
		switch named := s.terms[i].id; term.Kind {
		case query.Org:
			owners = append(owners, named)
		case query.Group:
			if s.terms[i].group.hasMoved {
				return true
			}
		case query.Repo:
			holder := rows.ReadID(s.catalog.Rows.ValueAt(repos.NameKey(term.Name), s.access))
			if holder != named && (s.mayRead(holder) || s.mayRead(named)) {
				return true
			}
		}
	}
	if len(owners) == 0 {
		return false
	}
	return slices.ContainsFunc(s.catalog.Table.ChangedAfter(s.content), func(repo uint32) bool {
		if !s.mayRead(repo) {
			return false
		}
		before, after := s.catalog.Table.Owner(s.catalog.Table.Word(repo, s.content)), s.catalog.Table.Owner(s.catalog.Table.Word(repo, s.access))
		return before != after && (slices.Contains(owners, before) || slices.Contains(owners, after))
	})
}

// renamedFrom returns the newest readable repository that has had a name, or 0.
func (s *scope) renamedFrom(name string) (id uint32) {
	for former := range s.catalog.Repos.FormerHolders(name) {
		if s.mayRead(former.Repo) {
			id = former.Repo
		}
	}
	return id
}

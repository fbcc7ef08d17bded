package scope

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/audiences"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/search/query"
)

// maxScopedLists bounds the caller's reader lists that are looked through to find an owner's. So many take about 3 ms.
const maxScopedLists = 1 << 19

// resolveOwner lists the repositories that an owner had at the content epoch, unless the caller may read over
// maxScopedOwner of them, or they would take long to find.
func (s *scope) resolveOwner(owner string) namedTerm {
	id := s.catalog.Repos.OwnerID(owner)
	named, unlisted := namedTerm{id: id}, namedTerm{id: id, many: true}
	// take returns false once there are too many.
	take := func(repo uint32) bool {
		s.addTo(&named, repo)
		return len(named.repos) <= maxScopedOwner
	}
	if s.reader.Admin {
		prefix := rows.In(rows.TableName).Raw([]byte(owner + "/"))
		for k, stamped := range s.catalog.Rows.Between(prefix, prefix.End()) {
			if !take(rows.ReadID(s.catalog.Rows.Version(k, stamped, s.content))) {
				return unlisted
			}
		}
		return named
	}
	if s.ownersLists == nil {
		return unlisted
	}
	takeAll := func(audience access.Word) bool {
		prefix := audiences.Key(audience)
		for k, stamped := range s.catalog.Rows.Between(prefix, prefix.End()) {
			if len(s.catalog.Rows.Version(k, stamped, s.content)) > 0 && !take(rows.ReadID(k[len(prefix):])) {
				return false
			}
		}
		return true
	}
	if !takeAll(access.Public(id, 0)) {
		return unlisted
	}
	for _, list := range s.ownersLists[id] {
		if !takeAll(access.Private(list)) {
			return unlisted
		}
	}
	return named
}

// listsByOwner returns, for each owner that a query names, the owner's reader lists that the caller was in at the content
// epoch. It returns nil if the caller has too many lists to look through.
//
// It goes through the caller's lists once, and touches no other list. So an owner that doesn't exist takes as long as an
// owner that has nothing for the caller, and more org: terms take no longer.
func (vp *viewpoint) listsByOwner(q *query.Query) map[uint32][]uint32 {
	if vp.then.Lists.GetCardinality() > maxScopedLists {
		return nil
	}
	byOwner := map[uint32][]uint32{}
	var mayBeNamed [1024]bool // It saves a look into the map for nearly every list.
	for _, term := range q.Terms {
		if term.Kind == query.Org {
			owner := vp.catalog.Repos.OwnerID(term.Name)
			byOwner[owner], mayBeNamed[owner%uint32(len(mayBeNamed))] = nil, true
		}
	}
	if len(byOwner) == 0 {
		return byOwner
	}
	var batch [256]uint32
	for all := vp.then.Lists.ManyIterator(); ; {
		count := all.NextMany(batch[:])
		if count == 0 {
			return byOwner
		}
		for _, list := range batch[:count] {
			owner := vp.catalog.Table.Owner(access.Private(list))
			if !mayBeNamed[owner%uint32(len(mayBeNamed))] {
				continue
			}
			if lists, isNamed := byOwner[owner]; isNamed {
				byOwner[owner] = append(lists, list)
			}
		}
	}
}

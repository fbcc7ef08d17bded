package scope

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/audiences"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
)

// maxScopedLists bounds the reader lists that are looked through to find an owner's.
const maxScopedLists = 16_384

// ownerRepos returns the repositories that an owner had at the content epoch, and that the
// caller may read. If there are over limit, or they would take long to find, ok is false.
func (s *scope) ownerRepos(owner string, limit int) (repos []uint32, ok bool) {
	// take returns false once there are too many.
	take := func(repo uint32) bool {
		if s.mayRead(repo) {
			repos = append(repos, repo)
		}
		return len(repos) <= limit
	}
	if s.reader.Admin {
		prefix := rows.In(rows.TableName).Raw([]byte(owner + "/"))
		for k, stamped := range s.catalog.Rows.Between(prefix, prefix.End()) {
			if !take(rows.ReadID(s.catalog.Rows.Version(k, stamped, s.content))) {
				return nil, false
			}
		}
		return repos, true
	}
	readable, ok := s.audiences(s.catalog.Repos.OwnerID(owner))
	for _, word := range readable {
		prefix := audiences.Key(word)
		for k, stamped := range s.catalog.Rows.Between(prefix, prefix.End()) {
			if len(s.catalog.Rows.Version(k, stamped, s.content)) > 0 && !take(rows.ReadID(k[len(prefix):])) {
				return nil, false
			}
		}
	}
	return repos, ok
}

// audiences returns a Word for each of an owner's audiences that the caller was in at the content epoch.
func (s *scope) audiences(owner uint32) (words []access.Word, ok bool) {
	if s.then.Lists.GetCardinality() > maxScopedLists {
		return nil, false
	}
	// An owner that doesn't exist takes as long as an owner that has nothing for the caller.
	words = append(words, access.Public(owner, 0))
	s.then.Lists.Iterate(func(list uint32) bool {
		if s.catalog.Table.Owner(access.Private(list)) == owner {
			words = append(words, access.Private(list))
		}
		return true
	})
	return words, true
}

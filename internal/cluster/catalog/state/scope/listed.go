package scope

import (
	"bytes"
	"slices"

	"github.com/spur-search/spur/internal/cluster/catalog/state/audiences"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
)

func (s listing) isListedByName() bool {
	return !s.scope.reader.Admin && s.catalog.Meta.ListedFrom != 0 && s.scope.content >= s.catalog.Meta.ListedFrom
}

// namedID is a repository, and the key of its name.
type namedID struct {
	name rows.Key
	id   uint32
}

func byName(a, b namedID) int { return bytes.Compare(a.name, b.name) }

// mergeLists returns the first readable repositories whose names' keys are in a range. An owner of "" is any.
func (s listing) mergeLists(owner string, from, to rows.Key, wanted int) []namedID {
	first, ownerID := s.firstOfList(0, from, to, wanted), s.catalog.Repos.OwnerID(owner)
	for _, list := range s.scope.then.Lists.ToArray() {
		if owner != "" && s.catalog.Table.Owner(access.Private(list)) != ownerID {
			continue
		}
		if len(first) == wanted {
			to = first[wanted-1].name
		}
		for _, repo := range s.firstOfList(list, from, to, wanted) {
			place, _ := slices.BinarySearchFunc(first, repo, byName)
			first = slices.Insert(first, place, repo)
		}
		first = first[:min(len(first), wanted)]
	}
	return first
}

func (s listing) firstOfList(list uint32, from, to rows.Key, wanted int) (first []namedID) {
	prefix := len(audiences.ListedKey(list, nil))
	for k, stamped := range s.catalog.Rows.Between(audiences.ListedKey(list, from), audiences.ListedKey(list, to)) {
		if id := rows.ReadID(s.catalog.Rows.Version(k, stamped, s.scope.content)); id != 0 && s.includes(id) {
			first = append(first, namedID{slices.Clone(k[prefix:]), id})
		}
		if len(first) == wanted {
			break
		}
	}
	return first
}

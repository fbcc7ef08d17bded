package scope

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/catalog/state/audiences"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
)

func (s *listing) isListedByName() bool {
	return !s.scope.reader.Admin && s.catalog.Meta.ListedFrom != 0 && s.scope.content >= s.catalog.Meta.ListedFrom
}

// namedID is a repository, and the key of its name.
type namedID struct {
	name rows.Key
	id   uint32
}

func byName(a, b namedID) int { return bytes.Compare(a.name, b.name) }

// listsToRead returns the caller's reader lists that are an owner's, or all for "". It charges a seek for each.
func (s *listing) listsToRead(owner string) ([]uint32, error) {
	all := s.scope.then.Lists
	each := cost.CatalogSeek
	if owner != "" {
		each = cost.CatalogList
	}
	if err := s.charge(time.Duration(all.GetCardinality()) * each); err != nil {
		return nil, err
	}
	if owner == "" {
		return all.ToArray(), nil
	}
	ownerID := s.catalog.Repos.OwnerID(owner)
	lists := slices.DeleteFunc(all.ToArray(), func(list uint32) bool { return s.catalog.Table.Owner(access.Private(list)) != ownerID })
	return lists, s.charge(time.Duration(len(lists)) * cost.CatalogSeek)
}

func (s *listing) charge(work time.Duration) error {
	s.work += work
	if s.isBrief && s.work > cost.BriefRefsWork {
		return api.Errorf(api.CodeTooBroad, "Name an owner.", "the caller's repositories have too many sets of readers to be listed at once")
	}
	return nil
}

// mergeLists returns the first readable repositories whose names' keys are in a range. An owner of "" is any.
func (s *listing) mergeLists(ctx context.Context, owner string, from, to rows.Key, wanted int) (first []namedID, _ error) {
	const public = 0
	lists, err := s.listsToRead(owner)
	if err != nil {
		return nil, err
	}
	walk := s.catalog.Rows.NewWalk()
	defer walk.Close()
	for _, list := range slices.Insert(lists, 0, public) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		start := audiences.ListedKey(list, from)
		prefix := start[:len(start)-len(from)]
		for k, stamped := range walk.From(start) {
			name, isInList := bytes.CutPrefix(k, prefix)
			if !isInList || bytes.Compare(name, to) >= 0 {
				break
			}
			id := rows.ReadID(s.catalog.Rows.Version(k, stamped, s.scope.content))
			if id == 0 || !s.includes(id) {
				continue
			}
			repo := namedID{slices.Clone(name), id}
			place, _ := slices.BinarySearchFunc(first, repo, byName)
			first = slices.Insert(first, place, repo)
			if len(first) >= wanted {
				first, to = first[:wanted], first[wanted-1].name
			}
		}
	}
	return first, nil
}

package scope

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/damage"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// DamagedRepos counts the repositories that are withheld from first pages, and names the first.
func (v *View) DamagedRepos() (count uint64, names []string) {
	s := v.catalog.adminScope()
	_, names, count = s.damaged()
	return count, names
}

// damaged returns the damaged repositories that a search must leave out. It also counts the damaged repositories in the
// search's scope, and names the first few. Unless the query names a few repositories, every search gets the same set,
// so that the set travels only once.
func (s *scope) damaged() (set *wire.RepoSet, names []string, count uint64) {
	all := s.catalog.Damage.At(s.content)
	suspects, set := all.Repos, all.Encoded
	if suspects.IsEmpty() {
		return nil, nil, 0
	}
	if named := s.onlyNamed(); named != nil {
		suspects = roaring.And(suspects, named)
		set = damage.EncodeRepos(suspects)
	}
	for id := range roaring.Values(suspects) {
		if !s.concerns(id) {
			continue
		}
		count++
		if s.histories != nil {
			s.histories.damaged = append(s.histories.damaged, id)
		}
		if len(names) < api.MaxDamaged {
			names = append(names, s.shownName(s.damagedName(all, id)))
		}
	}
	slices.Sort(names)
	return set, names, count
}

// damagedSince returns the repositories that are withheld at the snapshot, and weren't yet when the log had an earlier head.
// They ranked the files of a cursor that began then, so it ends if shards may no longer have them as they were. It is nil for head 0.
func (s *scope) damagedSince(head uint64) ([]byte, error) {
	if head == 0 || s.catalog.Meta.LastLoss <= head {
		return nil, nil
	}
	since := roaring.New()
	for repo := range roaring.Values(s.catalog.Damage.At(s.content).Repos) {
		if s.ranks(repo) && s.catalog.Damage.Row(repo).GetMarkedEpoch() > head {
			since.Add(repo)
		}
	}
	if s.catalog.Damage.DamagedAgain(since, s.content) || slices.ContainsFunc(since.ToArray(), s.mayHaveChanged) {
		return nil, api.Errorf(api.CodeSnapshotExpired, "Search again from the first page.", "a repository has lost data since the first page, which changes the order of results")
	}
	return wire.EncodeBitmap(since), nil
}

// ranks reports whether a repository's files count for the order of the search's results.
func (s *scope) ranks(repo uint32) bool {
	return s.couldRead(repo) && !s.withholds(repo) && s.isInScope(repo)
}

// mayHaveChanged reports whether shards may lack some of a damaged repository as it was at the snapshot. They don't if all that it lost was published later.
func (vp *viewpoint) mayHaveChanged(repo uint32) bool {
	first := pushqueue.Stored(vp.catalog.Rows, vp.catalog.Damage.Row(repo).GetFirstLost())
	return first == nil || first.PublishedEpoch != 0 && first.PublishedEpoch <= vp.content
}

func (vp *viewpoint) damagedName(set *damage.Set, id uint32) string {
	return set.CachedName(id, vp.access, vp.catalog.Meta.Epoch, func() string {
		return cmp.Or(vp.catalog.Repos.Brief(id, vp.access), vp.catalog.Repos.Brief(id, rows.Now)).GetName()
	})
}

// onlyNamed returns the repositories of the query's repo: terms, and of its small owners and groups, if it rules out all others. Otherwise it is nil.
// It has those that the caller has lost too. Shards would otherwise begin to rank by a damaged one, and files would move behind the cursor.
func (s *scope) onlyNamed() *roaring.Bitmap {
	if !s.hasNames {
		return nil
	}
	elsewhere := s.query.Eval(func(i int) query.Tri {
		if kind := s.query.Terms[i].Kind; kind.NamesRepos() && !s.terms[i].many {
			return query.No
		}
		return query.Maybe
	})
	if elsewhere != query.No {
		return nil
	}
	named := s.singledOut()
	if s.choice != nil {
		named = roaring.FastOr(named, s.choice.selected, s.choice.newer)
	}
	for _, term := range s.terms {
		named.AddMany(term.repos)
		named.AddMany(term.lost)
	}
	return named
}

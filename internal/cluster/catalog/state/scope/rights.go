package scope

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// ranker returns the caller at the snapshot as shards must know them, and the repositories for wire.View.Opening.
//
// A shard builds its masks from all the lists that it is given. So if the query's names confine it to some repositories
// or owners, shards get only the lists that those can be filed under, and the search costs the same whatever else its
// caller can read. No answer changes, since a location outside the query's names neither matches nor ranks.
func (s *scope) ranker() (access.Reader, []*wire.OpeningRepo) {
	lists := s.then.Lists
	if wanted := confine(s.query.Root, s.listsOfTerm); wanted != nil {
		for _, repo := range s.filed {
			wanted.Add(access.Word(repo.Word).List())
		}
		lists = roaring.And(wanted, lists)
	}
	openingLists, opening := s.opening()
	if len(opening) > 0 {
		lists = roaring.Or(lists, openingLists)
	}
	return access.Reader{Admin: s.then.Admin, Lists: lists}, opening
}

// listsOfTerm returns the reader lists that the locations which satisfy a term can have at the snapshot, or nil for any.
// A private ref has its parent's list.
func (s *scope) listsOfTerm(i int) *roaring.Bitmap {
	switch kind, id := s.query.Terms[i].Kind, s.terms[i].id; {
	case kind == query.Repo:
		return roaring.BitmapOf(s.catalog.Table.Word(id, s.content).List())
	case kind == query.Org && s.ownersLists != nil:
		return roaring.BitmapOf(s.ownersLists[id]...)
	case kind == query.Group:
		return s.listsOf(s.terms[i].group)
	}
	return nil
}

// opening returns the repositories that are being made public and aren't withheld from the caller, and their lists.
func (s *scope) opening() (*roaring.Bitmap, []*wire.OpeningRepo) {
	lists := roaring.New()
	var opening []*wire.OpeningRepo
	add := func(repo uint32, word access.Word) {
		if word.IsOpening() && !s.withholds(repo) && !lists.Contains(word.List()) {
			lists.Add(word.List())
			opening = append(opening, &wire.OpeningRepo{Id: repo, Stars: s.catalog.Repos.StarsOf(repo, s.content)})
		}
	}
	for e := range s.catalog.Embargoes.UnendedAt(s.content) {
		add(e.Repo, s.catalog.Table.Word(e.Repo, s.content))
	}
	for _, repo := range s.filed {
		add(repo.Id, access.Word(repo.Word))
	}
	slices.SortFunc(opening, func(a, b *wire.OpeningRepo) int { return cmp.Compare(a.Id, b.Id) })
	return lists, opening
}

// embargoed lists, in order, the repositories that are withheld at an epoch from a caller whom their settings admit.
// has is the caller's rights at that epoch.
func (v *Sources) embargoed(who identity.Caller, has rights, epoch uint64) (repos []uint32) {
	rightsBefore := v.earlierRights(who, has)
	for e := range v.Embargoes.UnendedAt(epoch) {
		if e.Began > epoch && !e.HidesEarlier || !has.CanRead(v.Table.Word(e.Repo, epoch)) {
			continue
		}
		if !rightsBefore(e.Began).CanRead(access.Word(e.Before)) {
			repos = append(repos, e.Repo)
		}
	}
	slices.Sort(repos)
	return slices.Compact(repos)
}

// earlierRights takes a caller's rights at some epoch, and returns a function for their rights just before an earlier one.
// That reads rows only for someone whose teams have changed since.
func (v *Sources) earlierRights(who identity.Caller, has rights) func(epoch uint64) rights {
	known := map[uint64]rights{}
	return func(epoch uint64) rights {
		if has.teamsChanged < epoch {
			return has
		}
		if _, isKnown := known[epoch]; !isKnown {
			known[epoch] = v.rightsAt(who, epoch-1)
		}
		return known[epoch]
	}
}

// rights is what a caller can read at some epoch.
type rights struct {
	access.Reader
	// teamsChanged is the last epoch at which they joined or left a team, if the membership horizon hasn't passed it.
	teamsChanged uint64
}

func (v *Sources) rightsAt(c identity.Caller, epoch uint64) rights {
	reader := access.Reader{Admin: c.Admin, Lists: roaring.New()}
	if c.User == "" {
		return rights{Reader: reader}
	}
	teams, changed := v.Identity.TeamsOf(c.User, epoch)
	if identity.IsAdmitted(c.User, teams) {
		for _, principal := range identity.PrincipalsOf(c.User, teams) {
			reader.Lists.Or(v.Lists.Naming(principal))
		}
	}
	return rights{reader, changed}
}

// lendingFormat is the first in which shards know wire.FiledRepo.Lent.
const lendingFormat = 8

// addRefilings adds the refilings that hold at the snapshot to the scope. has is the caller's rights at the snapshot.
func (s *scope) addRefilings(who identity.Caller, has rights) {
	rightsBefore := s.catalog.earlierRights(who, has)
	for r := range s.catalog.Refilings.At(s.content) {
		filed := access.Word(r.Filed)
		readsFiled, readsNew := has.CanRead(filed), has.CanRead(s.catalog.Table.Word(r.Repo, s.content))
		// Someone who has left a team since the change is no new reader.
		isLent := readsNew && !readsFiled && s.catalog.Meta.HasFormat(lendingFormat) && rightsBefore(cmp.Or(r.Since, r.Began)).CanRead(filed)
		if readsFiled || isLent {
			s.filed = append(s.filed, &wire.FiledRepo{Id: r.Repo, Word: r.Filed, Lent: isLent})
		}
		if readsFiled != readsNew && !isLent {
			s.withheld = append(s.withheld, r.Repo)
		}
	}
	slices.SortFunc(s.filed, func(a, b *wire.FiledRepo) int { return cmp.Compare(a.Id, b.Id) })
	slices.Sort(s.withheld)
	s.withheld = slices.Compact(s.withheld)
}

// awaitedRefilings returns, by repository, the refilings that withhold something in scope from the caller because the
// caller is a new reader.
func (s *scope) awaitedRefilings() map[uint32]*wire.Refiling {
	if len(s.withheld) == 0 {
		return nil
	}
	awaited := map[uint32]*wire.Refiling{}
	for r := range s.catalog.Refilings.At(s.content) {
		if s.withholds(r.Repo) && s.mayRead(r.Repo) && s.isInScope(r.Repo) {
			awaited[r.Repo] = r
		}
	}
	return awaited
}

package scope

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// withOpening returns the caller at the snapshot as shards must know them: with the lists of the opening repositories that
// aren't withheld. It also returns those repositories, for wire.View.Opening.
func (s *scope) withOpening() (access.Reader, []*wire.OpeningRepo) {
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
	if lists.IsEmpty() {
		return s.then, nil
	}
	slices.SortFunc(opening, func(a, b *wire.OpeningRepo) int { return cmp.Compare(a.Id, b.Id) })
	return access.Reader{Admin: s.then.Admin, Lists: roaring.Or(s.then.Lists, lists)}, opening
}

// embargoed lists, in order, the repositories that are withheld at an epoch from a caller whom their settings admit.
// has is the caller's rights at that epoch.
func (v *Sources) embargoed(who identity.Caller, has rights, epoch uint64) (repos []uint32) {
	earlier := map[uint64]rights{} // by the epoch at which embargoes began
	for e := range v.Embargoes.UnendedAt(epoch) {
		if e.Began > epoch || !has.CanRead(v.Table.Word(e.Repo, epoch)) {
			continue
		}
		// Rows are read only for someone whose teams have changed since it began.
		had := has
		if has.teamsChanged >= e.Began {
			if _, known := earlier[e.Began]; !known {
				earlier[e.Began] = v.rightsAt(who, e.Began-1)
			}
			had = earlier[e.Began]
		}
		if !had.CanRead(access.Word(e.Before)) {
			repos = append(repos, e.Repo)
		}
	}
	slices.Sort(repos)
	return slices.Compact(repos)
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

// addRefilings adds the refilings that hold at the snapshot to the scope.
func (s *scope) addRefilings() {
	for r := range s.catalog.Refilings.At(s.content) {
		readsFiled := s.then.CanRead(access.Word(r.Filed))
		if readsFiled {
			s.filed = append(s.filed, &wire.FiledRepo{Id: r.Repo, Word: r.Filed})
		}
		if readsFiled != s.then.CanRead(s.catalog.Table.Word(r.Repo, s.content)) {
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

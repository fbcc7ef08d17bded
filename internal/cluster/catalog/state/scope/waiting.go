package scope

import (
	"iter"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/audiences"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// maxWaitingRows bounds the rows that a search reads to name what is withheld from its caller. Past it, the answer is
// partial, and may have no name to give.
const maxWaitingRows = 500

// waitingFor finds the repositories and refs in a search's scope that the caller has been given, and that lack the
// evidence for readers to get them: see repos.Admits.
type waitingFor struct {
	scope *scope
	// lists are the reader lists that stand in for the caller's.
	lists *roaring.Bitmap
	// lost has those whose commit at the snapshot their source has lost, and another has replaced.
	lost  []uint32
	names []string
	// isCut says that there may be more than names has.
	isCut bool
}

// newWaitingFor returns nil if nothing is withheld from the caller, as is usual.
func (s *scope) newWaitingFor(who identity.Caller) *waitingFor {
	if who.Admin {
		return nil
	}
	var lost []uint32
	for e := range s.catalog.Embargoes.UnendedAt(s.content) {
		if e.HidesEarlier && e.Began > s.content && s.withholds(e.Repo) {
			lost = append(lost, e.Repo)
		}
	}
	if len(lost) == 0 && s.catalog.Lists.Naming(audiences.Waiting).IsEmpty() {
		return nil
	}
	lists := s.catalog.Lists.Naming(audiences.WaitingPublic).Clone()
	if who.User != "" {
		if teams, _ := s.catalog.Identity.TeamsOf(who.User, s.access); identity.IsAdmitted(who.User, teams) {
			for _, principal := range identity.PrincipalsOf(who.User, teams) {
				lists.Or(s.catalog.Lists.Naming(audiences.Waiting + principal))
			}
		}
	}
	if len(lost) == 0 && lists.IsEmpty() {
		return nil
	}
	return &waitingFor{scope: s, lists: lists, lost: lost}
}

// has reports a repository or ref that is withheld from the caller, or was at the snapshot. w may be nil.
func (w *waitingFor) has(id uint32) bool {
	if w == nil {
		return false
	}
	table := w.scope.catalog.Table
	isWaiting := func(word access.Word) bool { return word.List() != 0 && w.lists.Contains(word.List()) }
	now := table.Word(id, w.scope.access)
	return isWaiting(now) || w.scope.reader.CanRead(now) && (isWaiting(table.Word(id, w.scope.content)) || slices.Contains(w.lost, id))
}

// note names a repository for the answer. A ref goes by its repository's name.
func (w *waitingFor) note(repo *wire.Repo) {
	if !slices.Contains(w.names, repo.GetName()) && len(w.names) < api.MaxWithheld {
		w.names = append(w.names, repo.GetName())
	}
}

// report completes an answer, once the refs are chosen. w may be nil.
func (w *waitingFor) report(resp *wire.BeginResponse) {
	if w == nil {
		return
	}
	s, read := w.scope, 0
	for id := range w.candidates() {
		read++
		w.isCut = read > maxWaitingRows
		if w.isCut || len(w.names) == api.MaxWithheld {
			break
		}
		if !w.has(id) {
			continue
		}
		if repo := s.catalog.Repos.Brief(id, s.access); repo != nil && w.isInScope(repo) {
			w.note(repo)
			resp.Absent = slices.DeleteFunc(resp.Absent, func(i uint32) bool { return holdsFor(&s.query.Terms[i], repo) != query.No })
		}
	}
	slices.Sort(w.names)
	resp.WithheldRepos, resp.WithholdsMore = w.names, w.isCut
}

// candidates yields the lost repositories, those that the query names, and then those of the lists whose owners it may allow.
func (w *waitingFor) candidates() iter.Seq[uint32] {
	s := w.scope
	return func(yield func(uint32) bool) {
		for _, id := range w.lost {
			if !wire.IsRef(id) && !yield(id) {
				return
			}
		}
		owners := roaring.New()
		for _, start := range s.query.NameStarts() {
			name, isOne := strings.CutSuffix(start, query.NameEnd)
			switch owner, _, hasOwner := strings.Cut(name, "/"); {
			case isOne:
				if then, _ := s.holdersOf(name); then != 0 && !yield(then) {
					return
				}
			case hasOwner:
				owners.Add(s.catalog.Repos.OwnerID(owner))
			default:
				owners.Add(repos.NoID)
			}
		}
		for list := range roaring.Values(w.lists) {
			audience := access.Private(list)
			if !owners.Contains(repos.NoID) && !owners.Contains(s.catalog.Table.Owner(audience)) {
				continue
			}
			prefix := audiences.Key(audience)
			for k := range s.catalog.Rows.Between(prefix, prefix.End()) {
				if !yield(rows.ReadID(k[len(prefix):])) {
					return
				}
			}
		}
	}
}

func (w *waitingFor) isInScope(repo *wire.Repo) bool {
	q := w.scope.query
	return q.Eval(func(i int) query.Tri { return holdsFor(&q.Terms[i], repo) }) != query.No
}

// holdsFor evaluates a term that names repositories by a row alone, since the scope has resolved only those that the caller can read.
func holdsFor(term *query.Term, repo *wire.Repo) query.Tri {
	name, holds := strings.ToLower(repo.Name), false
	switch term.Kind {
	case query.Repo:
		holds = strings.EqualFold(term.Name, name)
	case query.Org:
		holds = strings.EqualFold(term.Name, repos.OwnerOf(name))
	case query.Group:
		holds = term.Repos.Glob.Match(name) && (term.Repos.Topic == "" || slices.Contains(repo.Topics, term.Repos.Topic))
	default:
		return query.Maybe
	}
	if holds {
		return query.Yes
	}
	return query.No
}

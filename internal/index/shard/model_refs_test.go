package shard

import (
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// The tests' names cover so many repositories, and so many refs.
const namedRepos, namedRefs = 400, 300

func ref(number uint32) uint32 { return wire.RefBit | number }

// nameHolds is what names mean in the tests. Ref n is the tag v(n mod 4) of repository n mod 3 + 1. Every other default branch is called v1.
// The repositories with even ids have every topic.
func nameHolds(term *query.Term, named, id uint32) bool {
	number := id &^ wire.RefBit
	switch {
	case term.Kind == query.Group && wire.IsRef(id):
		return nameHolds(term, named, number%3+1)
	case term.Kind == query.Group:
		return term.Repos.Glob.Match(fmt.Sprint("o/", id)) && (term.Repos.Topic == "" || id%2 == 0)
	case term.Kind == query.Repo && wire.IsRef(id):
		return named == number%3+1
	case term.Kind == query.Repo:
		return named == id
	case wire.IsRef(id):
		return term.MatchesRef(fmt.Sprint("refs/tags/v", number%4))
	}
	return term.SelectsDefaults() || id%2 == 1 && term.MatchesRef("refs/heads/v1")
}

// membersOf plays the catalog for a group, but for its check of access.
func membersOf(term *query.Term) []byte {
	members := roaring.New()
	for id := uint32(1); id <= namedRepos; id++ {
		if nameHolds(term, 0, id) {
			members.Add(id)
		}
	}
	return wire.EncodeBitmap(members)
}

// refScopeOf plays the catalog, but for its check of access.
func refScopeOf(q *query.Query, names []uint32) *wire.RefScope {
	isName := func(term int) bool {
		return slices.Contains([]query.Kind{query.Ref, query.Repo, query.Group}, q.Terms[term].Kind)
	}
	mayMatch := func(id uint32) bool {
		return query.No != q.Eval(func(term int) query.Tri {
			if !isName(term) {
				return query.Maybe
			}
			return tri(nameHolds(&q.Terms[term], names[term], id))
		})
	}
	all := roaring.New()
	all.AddRange(1, namedRepos+1)
	all.AddRange(uint64(ref(1)), uint64(ref(namedRefs+1)))
	where := func(holds func(id uint32) bool) []byte {
		return wire.EncodeBitmap(roaring.BitmapOf(slices.DeleteFunc(all.ToArray(), func(id uint32) bool { return !holds(id) })...))
	}
	scope := &wire.RefScope{OtherDefaults: mayMatch(2 * namedRepos)}
	scope.Selected = where(func(id uint32) bool { return mayMatch(id) && (wire.IsRef(id) || !scope.OtherDefaults) })
	for i := range q.Terms {
		term := &q.Terms[i]
		defaults := term.Kind == query.Ref && term.SelectsDefaults()
		ids := where(func(id uint32) bool {
			return isName(i) && nameHolds(term, names[i], id) && (wire.IsRef(id) || !defaults)
		})
		scope.Terms = append(scope.Terms, &wire.RefTerm{Ids: ids})
	}
	return scope
}

// newID returns that of a new repository or ref. A ref takes the lowest id whose deletion the horizon has passed.
func (h *history) newID() uint32 {
	if !h.hasRefs || h.IntN(3) == 0 {
		h.lastRepo++
		return h.lastRepo
	}
	for id := ref(1); ; id++ {
		words := h.words[id]
		isFree := len(words) == 0 || words[len(words)-1].word == 0 && words[len(words)-1].epoch <= h.horizon
		if isFree && !slices.Contains(h.repos, id) {
			delete(h.trees, id)
			h.places = slices.DeleteFunc(h.places, func(p *modelPlace) bool { return p.repo == id })
			return id
		}
	}
}

// onRefs gives most queries a choice of refs, if the history has any.
func (h *history) onRefs(source string) string {
	if !h.hasRefs || h.IntN(4) == 0 {
		return source
	}
	repo := fmt.Sprint("repo:o/", 1+h.IntN(4))
	return "( " + source + " ) " + pick(h.Rand, "ref:*", "ref:*", "ref:* "+repo, "ref:HEAD", "ref:v1", "ref:v? org:1", "ref:{HEAD,v2}", "ref:* -ref:v1",
		"branch:*", "ref:v* -"+repo, "ref:v0 "+repo, "( ref:v3 OR ref:HEAD "+repo+" )", "ref:v2 OR ref:HEAD gamma", "ref:absent",
		"ref:* topic:even", "ref:v1 -repo:o/{1,2}")
}

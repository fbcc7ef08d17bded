package scan

import (
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/paths"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/query"
)

// name returns the id that a repo: or org: term names, or 0.
func (r *request) name(term int) uint32 {
	if term < len(r.view.Names) {
		return r.view.Names[term]
	}
	return 0
}

// holdsAt tests a term on a location alone. For a Text term that is its path.
func (r *request) holdsAt(term int, at locations.Ref) bool {
	holds, _ := r.testAt(term, at, &r.uncharged)
	return holds
}

// testAt is holdsAt with an account's matchers. It leaves the steps on the path for its caller to count.
func (r *request) testAt(term int, at locations.Ref, on *account) (holds bool, steps int) {
	switch t := &r.Terms[term]; t.Kind {
	case query.Text, query.Path:
		path := at.Path()
		holds, steps = on.matcher(term).MatchPathSteps(path)
		return holds, max(steps, len(path))
	case query.Repo, query.Ref:
		if r.refScope != nil {
			return r.holdsForRef(term, at.Repo()), 0
		}
		return at.Repo() == r.name(term), 0
	case query.Org, query.Fork, query.Archived:
		word, owner := r.settingsOf(at)
		return r.holdsForSettings(term, word, owner), 0
	case query.Language:
		return slices.Contains(r.dialects[term], at.Language()), 0
	case query.Content, query.Symbol, query.Uses:
		return false, 0
	default:
		return at.Is(propertyOf[t.Kind]), 0
	}
}

// mayHoldAt is holdsAt for a weak path: term, without its matcher.
func (r *request) mayHoldAt(term int, at locations.Ref) query.Tri {
	r.pathLine = paths.AppendLine(r.pathLine[:0], at.Path())
	r.foldedPath = planner.Fold(r.foldedPath[:0], r.pathLine)
	if r.patterns[term].weakPath.HoldsIn(r.foldedPath) {
		return query.Maybe
	}
	return query.No
}

// propertyOf gives what each is: term asks of a location.
var propertyOf = [...]locations.Kind{
	query.Vendored: locations.IsVendored, query.Generated: locations.IsGenerated, query.Test: locations.IsTest,
	query.Fork: locations.IsFork, query.Archived: locations.IsArchived,
	query.Binary: locations.IsBinary, query.BinarySource: locations.IsBinarySource,
	query.Lossy: locations.IsLossy, query.CROnly: locations.IsCROnly, query.LFSPointer: locations.IsLFSPointer,
}

// positions returns a superset of a run's visible positions for which holdsAt is true.
func (s *shardView) positions(term int, in *locations.Run) segment.Iterator {
	if kind := s.Terms[term].Kind; kind == query.Ref || s.refScope != nil && kind.NamesRepos() && in.HoldsRefs() {
		return s.positionsOfRef(in)
	}
	switch t := &s.Terms[term]; t.Kind {
	case query.Text, query.Path:
		return s.withPath(term, in)
	case query.Repo:
		return s.seenOf(term, in, locations.ListOf(locations.ByRepo, s.name(term)))
	case query.Org:
		return s.withSettings(term, in, locations.ListOf(locations.ByOwner, s.name(term)))
	case query.Fork, query.Archived:
		return s.withSettings(term, in, locations.ListOf(propertyOf[t.Kind], 0))
	case query.Language:
		return s.withLanguage(term, in)
	case query.Content, query.Symbol, query.Uses:
		return segment.Empty
	default:
		return s.seenOf(term, in, locations.ListOf(propertyOf[t.Kind], 0))
	}
}

func (r *request) iteratorOf(list locations.List) segment.Iterator {
	if len(list) == 0 {
		return segment.Empty
	}
	own := r.listArena.New()
	*own = list
	return own
}

func (s *shardView) withLanguage(term int, in *locations.Run) segment.Iterator {
	names := s.dialects[term]
	lists := s.iterators.Make(len(names))[:0]
	for _, name := range names {
		if list := s.seenOf(term, in, locations.ListOfLanguage(name)); list.Estimate() > 0 {
			lists = append(lists, list)
		}
	}
	return segment.Or(lists...)
}

package scan

import (
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
)

// audience is whose locations count.
type audience uint8

const (
	reader     audience = iota // the caller at both epochs
	readerThen                 // the caller at the content epoch and at the first page, which ranks go by
	audiences
)

// matching is the locations.Filter that accepts the locations of a file where the whole query holds.
type matching struct {
	*file
	who audience
	// exact has it read content if need be. Otherwise it accepts what may match.
	exact bool
}

func (f *file) matchingFor(who audience, exact bool) *matching {
	if exact {
		return &f.doesMatch[who]
	}
	return &f.mayMatch[who]
}

// best returns the reader's first limit locations that satisfy the query, or if not exact,
// that may. They last until the next call.
func (f *file) best(exact bool, limit int) []locations.Ref {
	f.refs = f.spans.Best(f.view.ContentEpoch, f.matchingFor(reader, exact), limit, f.refs)
	return f.refs
}

// Test implements locations.Filter.
func (m *matching) Test(at locations.Ref) locations.Verdict {
	if verdict := m.testAccess(at); verdict != locations.Accept {
		return verdict
	}
	return m.testQuery(at)
}

func (m *matching) testAccess(at locations.Ref) locations.Verdict {
	switch {
	case !m.spend(costOfTest):
		return locations.Stop
	case m.who == reader && m.canRead(at), m.who == readerThen && m.ranksBy(at):
		return locations.Accept
	}
	if m.view.NotesLost && m.who == reader && m.isLost(at) && m.work.WouldNoteLost(at.Repo()) && m.wouldMatch(at) {
		m.work.NoteLost(at.Repo())
	}
	return locations.Reject
}

// wouldMatch tests a location that the caller has lost, which no later test sees. An export has the time to read the file.
// A page goes by the index, so that it is never cut short for files that it can't show.
func (m *matching) wouldMatch(at locations.Ref) bool {
	return m.matchingFor(reader, m.view.Background).testQuery(at) == locations.Accept
}

func (m *matching) testQuery(at locations.Ref) locations.Verdict {
	m.uncharged.countTest()
	result := m.evalKnown(at, true, &m.uncharged)
	if result == query.Maybe && m.exact {
		result = m.evalExact(at)
	}
	switch {
	case m.err != nil:
		return locations.Stop
	case result != query.No:
		return locations.Accept
	case m.readsRepo && m.evalKnown(at, false, &m.uncharged) != query.No:
		return locations.Reject
	default:
		return locations.RejectPath
	}
}

// evalKnown evaluates the query without reading content, for the location or for any with its path.
func (m *matching) evalKnown(at locations.Ref, thisRepo bool, on *account) query.Tri {
	return m.Eval(func(term int) query.Tri {
		switch kind := m.Terms[term].Kind; {
		case kind == query.Content, kind == query.Text && m.truth[term] == query.Yes:
			return m.truth[term]
		case kind == query.Text && m.truth[term] == query.Maybe && !m.exact:
			return query.Maybe // A bound needn't fetch the path, which could only make that Yes.
		case kind == query.Text:
			return max(m.truth[term], m.matchPath(term, at, on))
		case kind == query.Symbol:
			return m.symbolKnown(term, at)
		case kind == query.Uses:
			return m.usesKnown(term, grammarAt(at))
		case kind == query.Path && !m.exact && m.patterns[term].weakPath != nil:
			return m.mayHoldAt(term, at)
		case kind == query.Path:
			return m.matchPath(term, at, on)
		case !thisRepo && readsRepo(kind):
			return query.Maybe
		default:
			return tri(m.holdsAt(term, at))
		}
	})
}

// evalExact settles a Maybe of evalKnown: by the index if it can, then by reading content.
func (m *matching) evalExact(at locations.Ref) query.Tri {
	if m.probe() {
		if result := m.evalKnown(at, true, &m.uncharged); result != query.Maybe {
			return result
		}
	}
	if len(m.contentTerms) == 1 && !m.readsCode() {
		m.verify(m.contentTerms[0], &m.uncharged)
		return m.evalKnown(at, true, &m.uncharged)
	}
	return m.verifyAt(m.Root, at)
}

// verifyAt evaluates a part of the query at a location, after probe. It reads content if need be.
func (f *file) verifyAt(part *query.Expr, at locations.Ref) query.Tri {
	return part.Eval(func(term int) query.Tri {
		kind := f.Terms[term].Kind
		if kind == query.Symbol {
			return f.verifySymbol(term, at, &f.uncharged)
		}
		if kind == query.Uses {
			return f.verifyUses(term, grammarAt(at), &f.uncharged)
		}
		if kind != query.Content && f.holdsAt(term, at) {
			return query.Yes
		}
		if !readsContent(kind) {
			return query.No
		}
		return f.verify(term, &f.uncharged)
	})
}

// Narrow implements locations.Filter.
func (m *matching) Narrow(remainder locations.Remainder) segment.Iterator {
	return segment.And(m.conditionsOn(remainder)...)
}

// conditionsOn returns sets of positions, each of which holds all of the remainder's that match.
func (f *file) conditionsOn(remainder locations.Remainder) []segment.Iterator {
	f.probe()
	size := remainder.Size
	kids := []segment.Iterator{f.seen(remainder.Run)}
	if it := iterate(f.Root, func(term int) segment.Iterator {
		if readsContent(f.Terms[term].Kind) && f.truth[term] != query.No {
			return nil
		}
		return f.positions(term, remainder.Run)
	}); it != nil {
		kids = append(kids, it)
		size = min(size, it.Estimate())
	}
	who := f.run.Ranker
	if who.Admin || size < testsPerLookup {
		return kids
	}
	if lists := remainder.ListsAmong(who.Lists); lists == nil || lists.GetCardinality()*testsPerLookup <= uint64(size) {
		public := remainder.With(locations.ByReaders, 0).Within(remainder.First, remainder.End)
		kids = append(kids, segment.Or(&public, f.listed(remainder.Run, remainder.First, remainder.End, lists)))
	}
	return kids
}

// Skip implements locations.Filter, for all that embed the request.
func (r *request) Skip() locations.Verdict {
	if !r.spend(costOfTest) {
		return locations.Stop
	}
	return locations.Reject
}

// Tier implements locations.Filter, likewise. A repository that is being made public is filed as private, and ranks as public.
func (r *request) Tier(at locations.Ref) uint8 {
	word := at.Word()
	if word.IsOpening() {
		word = access.Public(0, r.view.StarsOfOpening(at.Repo())).With(word.IsFork(), word.IsArchived())
	}
	return at.Flags().Tier(word)
}

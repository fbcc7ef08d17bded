package scan

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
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
	query *compiled
	meter *meter.Meter
	file  *file
	who   audience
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
	f.buffers.refs = f.spans.Best(f.view.ContentEpoch, f.matchingFor(reader, exact), limit, f.buffers.refs)
	return f.buffers.refs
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
	case !m.meter.Spend(meter.CostOfTest):
		return locations.Stop
	case m.who == reader && m.file.shard.visible.CanRead(at), m.who == readerThen && m.file.shard.visible.RanksBy(at):
		return locations.Accept
	}
	if m.file.view.NotesLost && m.who == reader && m.file.shard.visible.IsLost(at) && m.meter.Work().WouldNoteLost(at.Repo()) && m.wouldMatch(at) {
		m.meter.Work().NoteLost(at.Repo())
	}
	return locations.Reject
}

// wouldMatch tests a location that the caller has lost, which no later test sees. An export has the time to read the file.
// A page goes by the index, so that it is never cut short for files that it can't show.
func (m *matching) wouldMatch(at locations.Ref) bool {
	return m.file.matchingFor(reader, m.file.view.Background).testQuery(at) == locations.Accept
}

func (m *matching) testQuery(at locations.Ref) locations.Verdict {
	m.file.uncharged.countTest()
	result := m.evalKnown(at, true, m.file.uncharged)
	if result == query.Maybe && m.exact {
		result = m.evalExact(at)
	}
	switch {
	case m.meter.Err() != nil:
		return locations.Stop
	case result != query.No:
		return locations.Accept
	case m.query.readsRepo && m.evalKnown(at, false, m.file.uncharged) != query.No:
		return locations.Reject
	default:
		return locations.RejectPath
	}
}

// evalKnown evaluates the query without reading content, for the location or for any with its path.
func (m *matching) evalKnown(at locations.Ref, thisRepo bool, on *account) query.Tri {
	return m.query.Eval(func(term int) query.Tri {
		switch kind := m.query.Terms[term].Kind; {
		case kind == query.Content, kind == query.Text && m.file.truth[term] == query.Yes:
			return m.file.truth[term]
		case kind == query.Text && m.file.truth[term] == query.Maybe && !m.exact:
			return query.Maybe // A bound needn't fetch the path, which could only make that Yes.
		case kind == query.Text:
			return max(m.file.truth[term], m.file.matchPath(term, at, on))
		case kind == query.Symbol:
			return m.file.symbolKnown(term, at)
		case kind == query.Uses:
			return m.file.usesKnown(term, grammarAt(at))
		case kind == query.Path && !m.exact && m.query.patterns[term].weakPath != nil:
			return m.file.tester.mayHoldAt(term, at)
		case kind == query.Path:
			return m.file.matchPath(term, at, on)
		case !thisRepo && readsRepo(kind):
			return query.Maybe
		default:
			return tri(m.file.tester.holdsAt(term, at))
		}
	})
}

// evalExact settles a Maybe of evalKnown: by the index if it can, then by reading content.
func (m *matching) evalExact(at locations.Ref) query.Tri {
	if m.file.probe() {
		if result := m.evalKnown(at, true, m.file.uncharged); result != query.Maybe {
			return result
		}
	}
	if len(m.query.contentTerms) == 1 && !m.query.readsCode() {
		m.file.verify(m.query.contentTerms[0], m.file.uncharged)
		return m.evalKnown(at, true, m.file.uncharged)
	}
	return m.file.verifyAt(m.query.Root, at)
}

// verifyAt evaluates a part of the query at a location, after probe. It reads content if need be.
func (f *file) verifyAt(part *query.Expr, at locations.Ref) query.Tri {
	return part.Eval(func(term int) query.Tri {
		kind := f.query.Terms[term].Kind
		if kind == query.Symbol {
			return f.verifySymbol(term, at, f.uncharged)
		}
		if kind == query.Uses {
			return f.verifyUses(term, grammarAt(at), f.uncharged)
		}
		if kind != query.Content && f.tester.holdsAt(term, at) {
			return query.Yes
		}
		if !readsContent(kind) {
			return query.No
		}
		return f.verify(term, f.uncharged)
	})
}

// Narrow implements locations.Filter.
func (m *matching) Narrow(remainder locations.Remainder) segment.Iterator {
	return segment.And(m.file.conditionsOn(remainder)...)
}

// conditionsOn returns sets of positions, each of which holds all of the remainder's that match.
func (f *file) conditionsOn(remainder locations.Remainder) []segment.Iterator {
	f.probe()
	size := remainder.Size
	kids := []segment.Iterator{f.shard.visible.Seen(remainder.Run)}
	if it := iterate(f.query.Root, func(term int) segment.Iterator {
		if readsContent(f.query.Terms[term].Kind) && f.truth[term] != query.No {
			return nil
		}
		return f.shard.positions(term, remainder.Run)
	}); it != nil {
		kids = append(kids, it)
		size = min(size, it.Estimate())
	}
	who := f.shard.visible.Ranker()
	if who.Admin || size < testsPerLookup {
		return kids
	}
	if lists := remainder.ListsAmong(who.Lists); lists == nil || lists.GetCardinality()*testsPerLookup <= uint64(size) {
		public := remainder.Lists.With(locations.ByReaders, 0).Within(remainder.First, remainder.End)
		kids = append(kids, segment.Or(&public, f.listed(remainder.Run, remainder.First, remainder.End, lists)))
	}
	return kids
}

// testsPerLookup is the cost of finding one reader list's positions, in tests of a location.
const testsPerLookup = 8

// listed returns a run's positions in [first, end) that have one of some reader lists, which may be nil.
func (f *file) listed(in *locations.Run, first, end uint32, lists *roaring.Bitmap) segment.Iterator {
	var all locations.List
	if lists != nil {
		lists.Iterate(func(id uint32) bool {
			all = in.Lists.With(locations.ByReaders, id).Within(first, end).AppendTo(all)
			f.meter.Spend(testsPerLookup * meter.CostOfTest)
			return true // A scan trusts its streams even after its time has run out.
		})
	}
	slices.Sort(all)
	return &all
}

// Skip implements locations.Filter.
func (m *matching) Skip() locations.Verdict { return skip(m.meter) }

// Tier implements locations.Filter.
func (m *matching) Tier(at locations.Ref) uint8 { return m.file.tierOf(at) }

func (f *file) tierOf(at locations.Ref) uint8 { return tierIn(f.view, at) }

// skip spends the work of passing over a location.
func skip(m *meter.Meter) locations.Verdict {
	if !m.Spend(meter.CostOfTest) {
		return locations.Stop
	}
	return locations.Reject
}

// tierIn returns a location's tier in a view. A repository that is being made public is filed as private, and ranks as public.
func tierIn(view *wire.View, at locations.Ref) uint8 {
	word := at.Word()
	if word.IsOpening() {
		word = access.Public(0, view.StarsOfOpening(at.Repo())).With(word.IsFork(), word.IsArchived())
	}
	return at.Flags().Tier(word)
}

package scan

import (
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/search/symbols"
)

// ranker ranks a file. Its rank is the best of those of its matching locations that the caller could read at the content
// epoch. A location's class can depend on its language, which decides the definitions, and on its path.
//
// Each question can be asked in two ways. An exact answer reads content if need be. The other reads only the index,
// and is a lower bound, by which a scan puts off reading the file.
type ranker struct {
	query   *compiled
	meter   *meter.Meter
	file    *file
	buffers *fileBuffers
	// classes are those of the query, or only the last in an unranked search.
	classes []rank.Class
	// lastNamed is the location that classOfPath last gave a class.
	lastNamed      locations.Ref
	lastNamedClass rank.Class
	filter         matchingInClass
	dates          dateRange
}

// matchingInClass is the locations.Filter of the matching locations in one class. For rank.Other, that takes in the classes of words and the phrase.
type matchingInClass struct {
	*matching
	ranker *ranker
	class  rank.Class
}

// matchingIn returns a filter that lasts until the next call.
func (k *ranker) matchingIn(class rank.Class, who audience, exact bool) *matchingInClass {
	k.filter = matchingInClass{k.file.matchingFor(who, exact), k, class}
	return &k.filter
}

// Test implements locations.Filter.
func (m *matchingInClass) Test(at locations.Ref) locations.Verdict {
	if verdict := m.testAccess(at); verdict != locations.Accept {
		return verdict
	}
	if !m.ranker.mayBeIn(m.class, at, m.exact) {
		return locations.RejectPath
	}
	verdict := m.testQuery(at)
	if verdict == locations.Accept && m.exact && m.ranker.classAt(at) != m.class {
		verdict = locations.RejectPath
	}
	if m.meter.Err() != nil {
		return locations.Stop
	}
	return verdict
}

// Narrow implements locations.Filter.
func (m *matchingInClass) Narrow(remainder locations.Remainder) segment.Iterator {
	conditions := m.file.conditionsOn(remainder)
	if m.class.Basis() == rank.ByPath {
		conditions = append(conditions, m.file.shard.named(m.class, remainder.Run))
	}
	return segment.And(conditions...)
}

// bestIn is best for the reader's locations of one class.
func (k *ranker) bestIn(class rank.Class, limit int) []locations.Ref {
	k.buffers.refs = k.file.spans.Best(k.file.view.ContentEpoch, k.matchingIn(class, reader, true), limit, k.buffers.refs)
	return k.buffers.refs
}

// oneOfBestTier returns one of the best locations that pass a filter, if any does.
func (k *ranker) oneOfBestTier(filter locations.Filter) (at locations.Ref, ok bool) {
	k.buffers.refs = k.file.spans.OneOfBestTier(k.file.view.ContentEpoch, filter, k.buffers.refs)
	if len(k.buffers.refs) == 0 {
		return at, false
	}
	return k.buffers.refs[0], true
}

// bestHit returns a matching location of the best tier. It is not ok if the caller can no longer read any location that matches.
func (k *ranker) bestHit(exact bool) (hit locations.Ref, ok bool) {
	hit, ok = k.oneOfBestTier(k.file.matchingFor(reader, exact))
	if ok && k.file.shard.visible.RanksByMore() {
		return k.oneOfBestTier(k.file.matchingFor(readerThen, exact))
	}
	return hit, ok
}

// bestCandidate is bestHit by all that the index knows. It is not ok if the file is no candidate.
func (k *ranker) bestCandidate() (hit locations.Ref, ok bool) {
	hit, ok = k.bestHit(false)
	if ok && k.file.probe() {
		return k.bestHit(false)
	}
	return hit, ok
}

// rankFrom returns the file's rank if exact, and otherwise a lower bound on it that reads no content. It
// looks only at the classes from first on. hit is what bestHit gave.
func (k *ranker) rankFrom(first rank.Class, hit locations.Ref, exact bool) Rank {
	tier := k.file.tierOf(hit)
	// defined is the widest class of the last run of definitions that the index allows.
	defined := rank.Other
	for _, class := range k.classes {
		if class < first {
			continue
		}
		switch class.Basis() {
		case rank.ByPhrase:
			if k.hasPhrase(exact) {
				return RankOf(class, tier)
			}
		case rank.ByWords:
			if k.hasWords(class, exact) {
				return RankOf(class, tier)
			}
		case rank.ByPath:
			if own, ok := k.tierIn(class, hit, exact); ok {
				return RankOf(class, own)
			}
		case rank.ByDefinition:
			// Most files define none of the names, which one list tells for a whole run of classes.
			if widest := k.query.ranking.WidestFor(class); widest != defined {
				if _, ok := k.tierIn(widest, hit, false); !ok {
					first = widest + 1
					continue
				}
				defined = widest
			}
			if own, ok := k.tierIn(class, hit, exact); ok {
				return RankOf(class, own)
			}
		}
	}
	return RankOf(rank.Other, tier)
}

// tierIn returns the best tier of the matching locations in a class. Most files have one path, and so one class.
func (k *ranker) tierIn(class rank.Class, hit locations.Ref, exact bool) (tier uint8, ok bool) {
	switch {
	case k.file.spans.OnePath():
		return k.file.tierOf(hit), k.mayBeIn(class, hit, exact) && (!exact || k.classAt(hit) == class) && k.meter.Err() == nil
	case k.file.shard.lacks(class), class.Basis() == rank.ByDefinition && k.file.spans.HasMany() && !k.mayDefine(class):
		return 0, false
	}
	at, ok := k.oneOfBestTier(k.matchingIn(class, readerThen, exact))
	if !ok {
		return 0, false
	}
	return k.file.tierOf(at), true
}

// ranked returns the first limit locations that the caller can read and that match: by class or by date, and then as best does.
func (k *ranker) ranked(limit int) []locations.Ref {
	if k.query.NewestFirst {
		k.buffers.refs = k.file.spans.Newest(k.file.view.ContentEpoch, k.file.matchingFor(reader, true), limit, k.buffers.refs)
		return k.buffers.refs
	}
	if len(k.classes) == 1 || k.file.spans.OnePath() {
		return k.file.best(true, limit)
	}
	k.buffers.byClass = k.buffers.byClass[:0]
	for _, class := range k.classes {
		basis := class.Basis()
		if len(k.buffers.byClass) == limit || basis == rank.ByWords || basis == rank.ByPhrase || basis == rank.ByDefinition && k.file.spans.HasMany() && !k.mayDefine(class) {
			continue
		}
		k.buffers.byClass = append(k.buffers.byClass, k.bestIn(class, limit-len(k.buffers.byClass))...)
	}
	return k.buffers.byClass
}

// mayBeIn reports whether the index lets a location be in a class that depends on it.
func (k *ranker) mayBeIn(class rank.Class, at locations.Ref, exact bool) bool {
	switch class.Basis() {
	case rank.ByDefinition:
		return k.file.readBy(segment.GrammarsOf(grammarAt(at))) && k.copyMayDefine(class) && (exact || k.grammarMayDefine(class, grammarAt(at)))
	case rank.ByPath:
		return k.classOfPath(at) <= class
	}
	return true
}

// classAt reads content if need be. It gives rank.Other for the classes that don't depend on the location.
func (k *ranker) classAt(at locations.Ref) rank.Class {
	class := min(k.bestDefinition(grammarAt(at)), k.classOfOwned(at))
	if class > rank.MeantNamed {
		class = min(class, k.classOfPath(at))
	}
	if !slices.Contains(k.classes, class) {
		return rank.Other
	}
	return class
}

// classOfPath remembers its last answer, since each class of names asks about the same location.
func (k *ranker) classOfPath(at locations.Ref) rank.Class {
	if at != k.lastNamed {
		k.lastNamed, k.lastNamedClass = at, k.query.ranking.OfPath(k.file.tester.pathAt(at))
	}
	return k.lastNamedClass
}

// mayDefine spares a walk through many locations. It reports whether the index lets any copy of the blob be in a class of definitions.
func (k *ranker) mayDefine(class rank.Class) bool {
	for _, c := range k.file.shard.parts.Contents {
		if doc, ok := c.Find(k.file.id); ok && k.file.readBy(c.Info(doc).Grammars) && k.copyMayDefine(class) {
			return true
		}
	}
	return false
}

func (k *ranker) copyMayDefine(class rank.Class) bool {
	return slices.ContainsFunc(k.query.termsOf[class], func(term int) bool { return len(k.file.nameBlocks(term, class)) > 0 })
}

// hasWords reports whether the file is in a class of words, or if not exact, whether it may be.
func (k *ranker) hasWords(class rank.Class, exact bool) bool {
	if !k.file.locate() {
		return false
	}
	return query.Yes == k.query.ranking.Words.Eval(func(term int) query.Tri {
		if k.file.truth[term] == query.No {
			return query.No
		}
		blocks := k.file.nameTexts(term, class)
		if !exact {
			return tri(len(blocks) > 0)
		}
		return tri(slices.ContainsFunc(blocks, func(block uint32) bool { return k.blockHasWord(term, class, block) }))
	})
}

func (k *ranker) blockHasWord(term int, class rank.Class, block uint32) (found bool) {
	if !k.file.readToVerify(block, k.file.uncharged) {
		return false
	}
	k.file.eachMatch(term, func(start, end int) bool {
		found = k.query.ranking.Terms[term].OfMatch(k.file.text, start, end) <= class
		return !found
	})
	return found && k.meter.Err() == nil
}

// grammarMayDefine narrows copyMayDefine to what the lists would say if the copy had been read by one grammar alone.
// The others may be those of private locations. Few copies have several.
func (k *ranker) grammarMayDefine(class rank.Class, grammar symbols.Grammar) bool {
	if k.file.cursors.segment.Info(k.file.doc).Grammars == segment.GrammarsOf(grammar) {
		return true
	}
	for _, term := range k.query.termsOf[class] {
		for _, block := range k.file.nameBlocks(term, class) {
			if k.file.readToVerify(block, k.file.uncharged) && k.query.plansFor(class).content[term].FindsIn(k.file.text, k.file.definitions, grammar) {
				return true
			}
		}
	}
	return false
}

// worstTier returns the worst at which any of the file's locations may rank.
func (k *ranker) worstTier() uint8 {
	tiers := k.file.spans.Tiers()
	worst := tiers.Worst()
	if private := tiers & locations.Private; private != 0 && len(k.file.view.Opening) > 0 {
		bestOfRole, _ := locations.BestOfRole(private.Worst())
		worst = max(worst, bestOfRole+locations.Standings-1)
	}
	return worst
}

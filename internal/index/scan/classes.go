package scan

import (
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
)

// A file's rank is the best of those of its matching locations that the caller could read at the content
// epoch. A location's class can depend on its language, which decides the definitions, and on its path.

// anyClass lets Test accept locations of every class.
const anyClass = rank.Classes

// bestIn is best for the reader's locations of one class. For rank.Other, that takes in the classes of words and the phrase.
func (f *file) bestIn(class rank.Class, limit int) []locations.Ref {
	f.class = class
	found := f.best(true, limit)
	f.class = anyClass
	return found
}

// bestTier returns the best tier of an audience's matching locations in a class, or if not exact, a lower bound on it.
func (f *file) bestTier(class rank.Class, who audience, exact bool) (tier uint8, ok bool) {
	f.class, f.audience, f.exact = class, who, exact
	f.refs = f.spans.OneOfBestTier(f.view.ContentEpoch, f, f.refs)
	f.class = anyClass
	if len(f.refs) == 0 {
		return 0, false
	}
	return f.Tier(f.refs[0]), true
}

// hitTier is bestTier for any class. It is not ok if the caller can no longer read any location that matches.
func (f *file) hitTier(exact bool) (tier uint8, ok bool) {
	tier, ok = f.bestTier(anyClass, reader, exact)
	if ok && (f.view.AccessEpoch != f.view.ContentEpoch || f.run.DamagedSince != nil) {
		tier, ok = f.bestTier(anyClass, ranker, exact)
	}
	if ok {
		f.hit = f.refs[0]
	}
	return tier, ok
}

// rankFrom returns the file's rank if exact, and otherwise a lower bound on it that reads no content. It
// looks only at the classes from first on. tier is what hitTier gave.
func (f *file) rankFrom(first rank.Class, tier uint8, exact bool) Rank {
	// defined is the widest class of the last run of definitions that the index allows.
	defined := rank.Other
	for _, class := range f.classes {
		if class < first {
			continue
		}
		switch class.Basis() {
		case rank.ByPhrase:
			if f.hasPhrase(exact) {
				return RankOf(class, tier)
			}
		case rank.ByWords:
			if f.hasWords(class, exact) {
				return RankOf(class, tier)
			}
		case rank.ByPath:
			if own, ok := f.tierIn(class, tier, exact); ok {
				return RankOf(class, own)
			}
		case rank.ByDefinition:
			// Most files define none of the names, which one list tells for a whole run of classes.
			if widest := f.ranking.WidestFor(class); widest != defined {
				if _, ok := f.tierIn(widest, tier, false); !ok {
					first = widest + 1
					continue
				}
				defined = widest
			}
			if own, ok := f.tierIn(class, tier, exact); ok {
				return RankOf(class, own)
			}
		}
	}
	return RankOf(rank.Other, tier)
}

// tierIn is bestTier for the ranker, after hitTier gave a tier. Most files have one path, and so one class.
func (f *file) tierIn(class rank.Class, hitTier uint8, exact bool) (tier uint8, ok bool) {
	switch {
	case f.spans.OnePath():
		return hitTier, f.mayBeIn(class, f.hit) && (!exact || f.classAt(f.hit) == class) && f.err == nil
	case class.Basis() == rank.ByDefinition && f.spans.HasMany() && !f.mayDefine(class):
		return 0, false
	}
	return f.bestTier(class, ranker, exact)
}

// ranked returns the first limit locations that the caller can read and that match: by class, and then as best does.
func (f *file) ranked(limit int) []locations.Ref {
	if len(f.classes) == 1 || f.spans.OnePath() {
		return f.best(true, limit)
	}
	f.byClass = f.byClass[:0]
	for _, class := range f.classes {
		basis := class.Basis()
		if len(f.byClass) == limit || basis == rank.ByWords || basis == rank.ByPhrase || basis == rank.ByDefinition && f.spans.HasMany() && !f.mayDefine(class) {
			continue
		}
		f.byClass = append(f.byClass, f.bestIn(class, limit-len(f.byClass))...)
	}
	return f.byClass
}

// mayBeIn reports whether the index lets a location be in a class that depends on it.
func (f *file) mayBeIn(class rank.Class, at locations.Ref) bool {
	switch class.Basis() {
	case rank.ByDefinition:
		return f.readBy(segment.GrammarsOf(grammarAt(at))) && f.copyMayDefine(class) && (f.exact || f.grammarMayDefine(class, grammarAt(at)))
	case rank.ByPath:
		return f.classOfPath(at) <= class
	}
	return true
}

// classAt reads content if need be. It gives rank.Other for the classes that don't depend on the location.
func (f *file) classAt(at locations.Ref) rank.Class {
	class := min(f.bestDefinition(grammarAt(at)), f.classOfOwned(at))
	if class > rank.MeantNamed {
		class = min(class, f.classOfPath(at))
	}
	if !slices.Contains(f.classes, class) {
		return rank.Other
	}
	return class
}

// classOfPath remembers its last answer, since each class of names asks about the same location.
func (f *file) classOfPath(at locations.Ref) rank.Class {
	if at != f.lastNamed {
		f.lastNamed, f.lastNamedClass = at, f.ranking.OfPath(at.Path())
	}
	return f.lastNamedClass
}

// mayDefine spares a walk through many locations. It reports whether the index lets any copy of the blob be in a class of definitions.
func (f *file) mayDefine(class rank.Class) bool {
	for _, c := range f.reading.Contents {
		if doc, ok := c.Find(f.id); ok && f.readBy(c.Info(doc).Grammars) && f.copyMayDefine(class) {
			return true
		}
	}
	return false
}

func (f *file) copyMayDefine(class rank.Class) bool {
	return slices.ContainsFunc(f.termsOf[class], func(term int) bool { return len(f.nameBlocks(term, class)) > 0 })
}

// hasWords reports whether the file is in a class of words, or if not exact, whether it may be.
func (f *file) hasWords(class rank.Class, exact bool) bool {
	if !f.locate() {
		return false
	}
	return query.Yes == f.ranking.Words.Eval(func(term int) query.Tri {
		if f.truth[term] == query.No {
			return query.No
		}
		blocks := f.nameBlocks(term, class)
		if !exact {
			return tri(len(blocks) > 0)
		}
		return tri(slices.ContainsFunc(blocks, func(block uint32) bool { return f.blockHasWord(term, class, block) }))
	})
}

func (f *file) blockHasWord(term int, class rank.Class, block uint32) (found bool) {
	if !f.readToVerify(block) {
		return false
	}
	f.eachMatch(term, func(start, end int) bool {
		found = f.ranking.Terms[term].OfMatch(f.text, start, end) <= class
		return !found
	})
	return found && f.err == nil
}

// eachMatch visits a term's matches in the text buffer, until visit returns false.
func (f *file) eachMatch(term int, visit func(start, end int) bool) {
	// An error is also in f.err.
	steps, _ := f.patterns[term].matcher().Each(f.text, f.inText, visit)
	f.countSteps(steps)
}

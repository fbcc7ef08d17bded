package scan

import (
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/search/symbols"
)

// A definition is wanted if a positive symbol: term matches its name, or if it has one of
// a term's names and lies within a match of that term. It then has a class, which for a
// symbol: term's regex may be rank.Other.

// unwanted is the class of every other definition.
const unwanted = rank.Classes

// bestDefinition is the first wanted definition of the best class, as one grammar reads a blob.
type bestDefinition struct {
	known bool
	// class is rank.Other if there is none of a class of definitions, and then line may be 0.
	class rank.Class
	line  uint32
}

// symbolTruth says which grammars have been asked about a symbol: term, and by which it holds.
type symbolTruth struct{ asked, holds segment.Grammars }

func grammarAt(at locations.Ref) symbols.Grammar { return symbols.GrammarOf(at.Language()) }

// symbolKnown evaluates a symbol: term without reading content.
func (f *file) symbolKnown(term int, at locations.Ref) query.Tri {
	grammar := segment.GrammarsOf(grammarAt(at))
	if !f.symbols[term].asked.Covers(grammar) {
		return query.Maybe
	}
	return tri(f.symbols[term].holds&grammar != 0)
}

// verifySymbol settles a symbol: term for a location's language.
func (f *file) verifySymbol(term int, at locations.Ref) query.Tri {
	if known := f.symbolKnown(term, at); known != query.Maybe {
		return known
	}
	grammar := grammarAt(at)
	holds := f.readBy(segment.GrammarsOf(grammar)) && slices.ContainsFunc(f.termBlocks(term), func(block uint32) bool {
		return f.blockDefines(term, grammar, block)
	})
	if f.err != nil {
		return query.Maybe
	}
	f.symbols[term].asked |= segment.GrammarsOf(grammar)
	if holds {
		f.symbols[term].holds |= segment.GrammarsOf(grammar)
	}
	return tri(holds)
}

// blockDefines reports whether a block has a definition that a symbol: term matches. An audit pays for the block only
// if the grammar finds some definition in it. The index may offer it for those of another, which only a private copy has.
func (f *file) blockDefines(term int, grammar symbols.Grammar, block uint32) bool {
	f.read(block)
	if slices.ContainsFunc(f.definitions, func(d segment.Definition) bool { return d.Grammar == grammar }) {
		f.countVerified()
	} else {
		f.spend(len(f.text))
	}
	return f.err != nil || slices.ContainsFunc(f.definitions, func(d segment.Definition) bool {
		return d.Grammar == grammar && f.symbolMatches(term, d)
	})
}

func (f *file) symbolMatches(term int, d segment.Definition) bool {
	if !f.spend(costOfTest) {
		return false
	}
	matched, steps, err := f.matcher(term).MatchYield(f.text[d.Start:d.End], f.inText)
	f.countSteps(steps)
	return matched && err == nil
}

// bestDefinition looks only for those of a class of definitions.
func (f *file) bestDefinition(grammar symbols.Grammar) bestDefinition {
	best := &f.definitionOf[grammar]
	if best.known {
		return *best
	}
	*best = bestDefinition{known: true, class: rank.Other}
	if !f.readBy(segment.GrammarsOf(grammar)) {
		return *best
	}
	for _, class := range f.classes {
		if class > rank.Defines {
			break
		}
		var blocks []uint32
		for _, term := range f.definingTerms {
			blocks = append(blocks, f.nameBlocks(term, class)...)
		}
		if line := f.firstDefinition(grammar, class, blocks); line != 0 {
			best.class, best.line = class, line
			break
		}
	}
	return *best
}

// definitionToShow returns the line that a result must show, or 0.
func (f *file) definitionToShow(grammar symbols.Grammar) uint32 {
	line := f.bestDefinition(grammar).line
	if line != 0 || !f.readBy(segment.GrammarsOf(grammar)) {
		return line
	}
	var blocks []uint32
	for _, term := range f.lineTerms {
		if f.Terms[term].Kind == query.Symbol {
			blocks = append(blocks, f.termBlocks(term)...)
		}
	}
	return f.firstDefinition(grammar, rank.Other, blocks)
}

// firstDefinition returns the line of the first definition in some blocks that is in a class or a better one, or 0.
func (f *file) firstDefinition(grammar symbols.Grammar, class rank.Class, blocks []uint32) uint32 {
	slices.Sort(blocks)
	for _, block := range slices.Compact(blocks) {
		if !f.readToVerify(block) {
			break
		}
		for i, own := range f.classifyDefinitions(grammar, true) {
			if own <= class {
				return f.cursors.segment.FirstLine(block) + linesIn(f.text[:f.definitions[i].Start])
			}
		}
	}
	return 0
}

// classifyDefinitions returns the class of each definition in the text buffer. Unless byName is set,
// only symbol: terms want any. The result lasts until the next call.
func (f *file) classifyDefinitions(grammar symbols.Grammar, byName bool) []rank.Class {
	f.definitionClasses = f.definitionClasses[:0]
	for range f.definitions {
		f.definitionClasses = append(f.definitionClasses, unwanted)
	}
	for _, term := range f.lineTerms {
		if f.Terms[term].Kind == query.Symbol {
			f.classifyBySymbol(term, grammar)
		} else if byName && len(f.ranking.Terms[term].Defined) > 0 {
			f.classifyByMatches(term, grammar)
		}
	}
	return f.definitionClasses
}

func (f *file) classOfDefinition(term, i int) rank.Class {
	d := f.definitions[i]
	return f.ranking.Terms[term].OfDefinition(f.text[d.Start:d.End])
}

func (f *file) classifyBySymbol(term int, grammar symbols.Grammar) {
	for i, d := range f.definitions {
		if d.Grammar == grammar && f.symbolMatches(term, d) {
			f.definitionClasses[i] = min(f.definitionClasses[i], f.classOfDefinition(term, i))
		}
	}
}

// classifyByMatches walks the matches beside the definitions that have one of the term's names. Most blocks have none.
func (f *file) classifyByMatches(term int, grammar symbols.Grammar) {
	next := -1
	advance := func() (more bool) {
		for next++; next < len(f.definitions); next++ {
			if f.definitions[next].Grammar == grammar && f.classOfDefinition(term, next) != rank.Other {
				return true
			}
		}
		return false
	}
	if !advance() {
		return
	}
	f.eachMatch(term, func(start, end int) bool {
		for f.definitions[next].End <= end {
			if f.definitions[next].Start >= start {
				f.definitionClasses[next] = min(f.definitionClasses[next], f.classOfDefinition(term, next))
			}
			if !advance() {
				return false
			}
		}
		return true
	})
}

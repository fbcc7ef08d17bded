package scan

import (
	"bytes"
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/search/symbols"
)

// A definition is wanted if a positive symbol: term matches its name, or if it has one of
// a term's names and lies within a match of that term, or if it has the joined name. It then has a class, which for a
// symbol: term's regex may be rank.Other.

// unwanted is the class of every other definition.
const unwanted = rank.Classes

// bestDefinition is the best class of a blob's definitions, as one grammar reads it.
type bestDefinition struct {
	known bool
	class rank.Class
}

// symbolTruth says which grammars have been asked about a symbol: or uses: term, and by which it holds.
// For a qualified term, that is only its name. owned and ownedLines have the rest.
type symbolTruth struct {
	asked, holds segment.Grammars
	// listed are those that lookUpSymbol has seen to.
	listed     segment.Grammars
	owned      []ownedDefinition
	ownedLines []uint32
}

func (t *symbolTruth) settle(grammar symbols.Grammar, holds bool) {
	t.asked |= segment.GrammarsOf(grammar)
	if holds {
		t.holds |= segment.GrammarsOf(grammar)
	}
}

func grammarAt(at locations.Ref) symbols.Grammar { return symbols.GrammarOf(at.Language()) }

// symbolKnown evaluates a symbol: term without reading content.
func (f *file) symbolKnown(term int, at locations.Ref) query.Tri {
	grammar := segment.GrammarsOf(grammarAt(at))
	if !f.symbols[term].asked.Covers(grammar) {
		return query.Maybe
	}
	return tri(f.symbols[term].holds&grammar != 0 && (f.query.Terms[term].Qualified == nil || f.hasOwned(term, at)))
}

// verifySymbol settles a symbol: term for a location's language.
func (f *file) verifySymbol(term int, at locations.Ref, on *account) query.Tri {
	if known := f.symbolKnown(term, at); known != query.Maybe {
		return known
	}
	grammar := grammarAt(at)
	holds := f.readBy(segment.GrammarsOf(grammar)) && slices.ContainsFunc(f.termBlocks(term), func(block uint32) bool {
		return f.blockDefines(term, grammar, block, on)
	})
	if holds && f.query.Terms[term].Qualified != nil {
		f.findOwned(term, grammar, on)
	}
	if f.meter.Err() != nil {
		return query.Maybe
	}
	f.symbols[term].settle(grammar, holds)
	return f.symbolKnown(term, at)
}

// blockDefines reports whether a block has a definition that a symbol: term matches. An audit pays for the block only
// if the grammar finds some definition in it. The index may offer it for those of another, which only a private copy has.
func (f *file) blockDefines(term int, grammar symbols.Grammar, block uint32, on *account) bool {
	f.read(block)
	if f.definesAnyBy(grammar) {
		on.countVerified(f.text)
	} else {
		f.meter.Spend(len(f.text))
	}
	return f.meter.Err() != nil || slices.ContainsFunc(f.definitions, func(d segment.Definition) bool {
		return d.Grammar == grammar && f.symbolMatches(term, d, on)
	})
}

// definesAnyBy is about the text buffer.
func (f *file) definesAnyBy(grammar symbols.Grammar) bool {
	return slices.ContainsFunc(f.definitions, func(d segment.Definition) bool { return d.Grammar == grammar })
}

func (f *file) symbolMatches(term int, d segment.Definition, on *account) bool {
	sign := []byte(f.query.Terms[term].Sign)
	hasSign := bytes.HasSuffix(f.text[:d.Start], sign) || bytes.HasPrefix(f.text[d.Start:], sign) // A shell's function may be called @go.
	return f.meter.Spend(meter.CostOfTest) && hasSign && on.matches(on.matcher(term), f.text[d.Start:d.End])
}

// bestDefinition returns rank.Other if the file has none of a class of definitions. It leaves out the qualified terms.
func (k *ranker) bestDefinition(grammar symbols.Grammar) rank.Class {
	best := &k.file.definitionOf[grammar]
	if best.known {
		return best.class
	}
	*best = bestDefinition{known: true, class: rank.Other}
	if len(k.query.qualifiedTerms) == len(k.query.lineTerms) || !k.file.readBy(segment.GrammarsOf(grammar)) {
		return best.class
	}
	for _, class := range k.classes {
		if class.Basis() != rank.ByDefinition {
			continue
		}
		// A block that was read for a better class may have shown this one already.
		if best.class > class {
			best.class = min(best.class, k.bestInBlocksOf(class, grammar))
		}
		if best.class <= class {
			break
		}
	}
	return best.class
}

// bestInBlocksOf reads the blocks that the lists of a class admit, until one has a definition of it.
func (k *ranker) bestInBlocksOf(class rank.Class, grammar symbols.Grammar) rank.Class {
	var blocks []uint32
	for _, term := range k.query.termsOf[class] {
		blocks = append(blocks, k.file.nameTexts(term, class)...)
	}
	slices.Sort(blocks)
	best := rank.Other
	for _, block := range slices.Compact(blocks) {
		if best <= class || !k.file.readToVerify(block, k.file.uncharged) {
			break
		}
		for _, own := range k.file.classifyDefinitions(k.query.lineTerms, grammar, true) {
			best = min(best, own)
		}
	}
	return best
}

// classifyDefinitions returns the class of each definition in the text buffer. Unless byName is set,
// only symbol: terms want any. The result lasts until the next call.
func (f *file) classifyDefinitions(terms []int, grammar symbols.Grammar, byName bool) []rank.Class {
	f.buffers.definitionClasses = f.buffers.definitionClasses[:0]
	for range f.definitions {
		f.buffers.definitionClasses = append(f.buffers.definitionClasses, unwanted)
	}
	for _, term := range terms {
		switch {
		case f.query.Terms[term].Qualified != nil:
			f.wantOwned(term, grammar)
		case f.query.Terms[term].Kind == query.Symbol:
			f.classifyBySymbol(term, grammar)
		case f.query.Terms[term].Pattern.Multiline && f.buffered != wholeText:
		case byName && len(f.query.ranking.Terms[term].Defined) > 0:
			f.classifyByMatches(term, grammar)
		}
	}
	if byName && len(f.query.ranking.Joined.Defined) > 0 {
		f.classifyByJoinedName(grammar)
	}
	return f.buffers.definitionClasses
}

func (f *file) classifyByJoinedName(grammar symbols.Grammar) {
	for i, d := range f.definitions {
		if d.Grammar != grammar {
			continue
		}
		class := f.query.ranking.Joined.OfDefinition(f.text[d.Start:d.End], d.IsMajor())
		if class != rank.Other {
			f.buffers.definitionClasses[i] = class
		}
	}
}

func (f *file) classOfDefinition(term, i int) rank.Class {
	d := f.definitions[i]
	return f.query.namesOf(term).OfDefinition(f.text[d.Start:d.End], d.IsMajor())
}

func (f *file) classifyBySymbol(term int, grammar symbols.Grammar) {
	for i, d := range f.definitions {
		if d.Grammar == grammar && f.symbolMatches(term, d, f.uncharged) {
			f.buffers.definitionClasses[i] = min(f.buffers.definitionClasses[i], f.classOfDefinition(term, i))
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
				f.buffers.definitionClasses[next] = min(f.buffers.definitionClasses[next], f.classOfDefinition(term, next))
			}
			if !advance() {
				return false
			}
		}
		return true
	})
}

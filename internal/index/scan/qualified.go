package scan

import (
	"bytes"
	"slices"

	"github.com/spur-search/spur/internal/index/lines"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/search/symbols"
)

// A symbol: term such as Cart.total is found by its name, and narrowed by the term for Cart that it implies.
// What encloses a definition isn't stored. It is worked out from the whole text of the few files that remain.

// costOfOwners is the nanoseconds that it takes to read a byte and to follow its scopes.
const costOfOwners = 6

// fit is how well a name fits one that was typed.
type fit uint8

const (
	noFit fit = iota
	fitsInAnotherCase
	fitsExactly
)

// ownedDefinition has a qualified term's name. Either its text gives it the term's owner, or a path may.
type ownedDefinition struct {
	grammar symbols.Grammar
	line    uint32
	// class is that of its name and kind.
	class    rank.Class
	owner    fit
	inModule bool
	// hasEarlier says that the part of the term before the owner encloses it too.
	hasEarlier bool
}

// fitOf returns how well any of some names fits. among reports whether its test holds for one of them.
func (c *compiled) fitOf(typed string, among func(is func([]byte) bool) bool) fit {
	switch {
	case among(func(name []byte) bool { return string(name) == typed }):
		return fitsExactly
	case !c.ExactCase && among(func(name []byte) bool { return bytes.EqualFold(name, []byte(typed)) }):
		return fitsInAnotherCase
	}
	return noFit
}

// findOwned reads the whole text, for a grammar by which the file defines the term's name.
func (f *file) findOwned(term int, grammar symbols.Grammar, on *account) {
	f.read(wholeText)
	if !f.meter.Spend(len(f.text) * costOfOwners) {
		return
	}
	var all []symbols.Definition
	var named []int
	for _, d := range f.definitions {
		if d.Grammar != grammar {
			continue
		}
		if f.symbolMatches(term, d, on) {
			named = append(named, len(all))
		}
		all = append(all, d.Definition)
	}
	name := f.query.Terms[term].Qualified
	line, counted := uint32(1), 0
	for i, owners := range symbols.OwnersOf(grammar, f.text, all) {
		if len(named) == 0 || !f.meter.Spend(meter.CostOfTest) {
			break
		}
		if i != named[0] {
			continue
		}
		d := all[i]
		named = named[1:]
		line, counted = line+lines.CountIn(f.text[counted:d.Start]), d.Start
		owned := ownedDefinition{
			grammar: grammar, line: line, class: f.query.ranking.Terms[term].OfDefinition(f.text[d.Start:d.End], d.IsMajor()),
			owner: f.query.fitOf(name.Owner, owners.Include), inModule: owners.InModule(),
			hasEarlier: name.Earlier != "" && f.query.fitOf(name.Earlier, owners.IncludeAtAnyDepth) != noFit,
		}
		if isWholeName := query.SplitName(string(f.text[d.Start:d.End])) != nil; isWholeName {
			owned.owner = fitsExactly
		}
		if owned.owner != noFit || owned.inModule {
			f.symbols[term].owned = append(f.symbols[term].owned, owned)
		}
	}
}

// eachOwned visits the definitions that findOwned has found and that a qualified term matches at a location, with their classes.
func (f *file) eachOwned(term int, at locations.Ref, visit func(line uint32, class rank.Class)) {
	all := f.symbols[term].owned
	if len(all) == 0 || !f.meter.Spend(len(all)*meter.CostOfTest) {
		return
	}
	name, grammar := f.query.Terms[term].Qualified, grammarAt(at)
	inPath := func(is func([]byte) bool) bool { return symbols.IsModuleOf(grammar, at.Path(), is) }
	module := f.query.fitOf(name.Owner, inPath)
	earlierInPath := name.Earlier != "" && f.query.fitOf(name.Earlier, inPath) != noFit
	for _, d := range all {
		if d.inModule {
			d.owner = max(d.owner, module)
		}
		switch {
		case d.grammar != grammar || d.owner == noFit:
		case d.hasEarlier || earlierInPath:
			visit(d.line, rank.Meant)
		case d.owner == fitsExactly:
			visit(d.line, d.class)
		default:
			visit(d.line, d.class.AnyCase())
		}
	}
}

func (f *file) hasOwned(term int, at locations.Ref) (found bool) {
	f.eachOwned(term, at, func(uint32, rank.Class) { found = true })
	return found
}

// classOfOwned returns the best class that the qualified terms give a location.
func (k *ranker) classOfOwned(at locations.Ref) rank.Class {
	best := rank.Other
	for _, term := range k.query.qualifiedTerms {
		k.file.verifySymbol(term, at, k.file.uncharged)
		k.file.eachOwned(term, at, func(_ uint32, class rank.Class) { best = min(best, class) })
	}
	return best
}

// chooseOwnedLines notes the lines on which the qualified terms match at the location whose lines are to be shown.
func (f *file) chooseOwnedLines(at locations.Ref) {
	for _, term := range f.query.qualifiedTerms {
		f.symbols[term].ownedLines = f.ownedLinesAt(term, at)
	}
}

func (f *file) ownedLinesAt(term int, at locations.Ref) (lines []uint32) {
	f.verifySymbol(term, at, f.uncharged)
	f.eachOwned(term, at, func(line uint32, _ rank.Class) { lines = append(lines, line) })
	return lines
}

// wantOwned is classifyBySymbol for a qualified term. It gives no class, which classOfOwned does.
func (f *file) wantOwned(term int, grammar symbols.Grammar) {
	owned := f.symbols[term].ownedLines
	if len(owned) == 0 {
		return
	}
	line, counted := f.firstLineRead(), 0
	for i, d := range f.definitions {
		if d.Grammar != grammar || !f.symbolMatches(term, d, f.uncharged) {
			continue
		}
		line, counted = line+lines.CountIn(f.text[counted:d.Start]), d.Start
		if _, isOwned := slices.BinarySearch(owned, line); isOwned {
			f.buffers.definitionClasses[i] = min(f.buffers.definitionClasses[i], rank.Other)
		}
	}
}

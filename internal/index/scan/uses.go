package scan

import (
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/symbols"
)

// A uses: term is planned and probed as its whole word is, and its truth says only whether the content has that word.
// Where the comments and strings are isn't stored. So a file that has the word is read whole, and lexed up to
// the first use, once for each grammar of the locations that are asked about.

// stepsToLex is what lexing a byte counts as, in steps of a matcher. Real code takes 2 to 4 ns.
const stepsToLex = 3

// usesKnown evaluates a uses: term without reading content.
func (f *file) usesKnown(term int, grammar symbols.Grammar) query.Tri {
	switch {
	case f.truth[term] == query.No || grammar == symbols.None:
		return query.No
	case !f.symbols[term].asked.Covers(segment.GrammarsOf(grammar)):
		return query.Maybe
	}
	return tri(f.symbols[term].holds.Covers(segment.GrammarsOf(grammar)))
}

// verifyUses settles a uses: term for a grammar, after probe.
func (f *file) verifyUses(term int, grammar symbols.Grammar, on *account) query.Tri {
	if f.usesKnown(term, grammar) != query.Maybe || f.verify(term, on) != query.Yes {
		return f.usesKnown(term, grammar)
	}
	f.readBy(segment.GrammarsOf(grammar))
	// Which copy has a grammar's definitions depends on private pushes too. So the text counts even if it is at hand.
	f.read(wholeText)
	on.countVerified(f.text)
	holds := false
	f.usesOf(f.query.patterns[term].usedNames, grammar, on).Each(0, func(int, int) int {
		holds = true
		return len(f.text)
	})
	if f.meter.Err() != nil {
		return query.Maybe
	}
	f.symbols[term].settle(grammar, holds)
	return tri(holds)
}

// usesOf returns those in the text buffer, which must be the whole text. They end early if the request must stop.
func (f *file) usesOf(names []string, grammar symbols.Grammar, on *account) symbols.Uses {
	var definitions []symbols.Definition
	for _, d := range f.definitions {
		if d.Grammar == grammar {
			definitions = append(definitions, d.Definition)
		}
	}
	pace := func(read int) bool {
		on.countSteps(read * (stepsToLex + len(names) - 1))
		return f.meter.Err() == nil
	}
	return symbols.Uses{Grammar: grammar, Text: f.text, Definitions: definitions, Wanted: names, Pace: pace}
}

// auditUses settles the uses: terms for the best location that may match, and then for the next, until one still may.
// Only the caller's locations choose the grammars.
func (a *costMeter) auditUses() {
	for a.meter.Err() == nil {
		best := a.file.best(false, 1)
		if len(best) == 0 {
			return
		}
		grammar := grammarAt(best[0])
		open := slices.IndexFunc(a.query.contentTerms, func(term int) bool {
			return a.query.Terms[term].Kind == query.Uses && a.file.usesKnown(term, grammar) == query.Maybe
		})
		if open < 0 {
			return
		}
		a.file.verifyUses(a.query.contentTerms[open], grammar, &a.account)
	}
}

// expectedForUses is what auditUses may be charged for one term.
func (a *costMeter) expectedForUses() time.Duration {
	return time.Duration(a.file.cursors.segment.Info(a.file.doc).RawSize) * (cost.TextByte + stepsToLex*cost.MatchStep)
}

// usedNames returns the names of those of some terms that the file uses.
func (d *describer) usedNames(terms []int, grammar symbols.Grammar) (names []string) {
	for _, term := range terms {
		if d.query.Terms[term].Kind == query.Uses && d.file.verifyUses(term, grammar, d.file.uncharged) == query.Yes {
			names = append(names, d.query.patterns[term].usedNames...)
		}
	}
	return names
}

package scan

import (
	"bytes"
	"cmp"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/wire"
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
	f.usesOf(f.patterns[term].usedNames, grammar, on).Each(0, func(int, int) int {
		holds = true
		return len(f.text)
	})
	if f.err != nil {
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
		return f.err == nil
	}
	return symbols.Uses{Grammar: grammar, Edition: f.edition, Text: f.text, Definitions: definitions, Wanted: names, Pace: pace}
}

// auditUses settles the uses: terms for the best location that may match, and then for the next, until one still may.
// Only the caller's locations choose the grammars.
func (a *costMeter) auditUses() {
	for a.err == nil {
		best := a.best(false, 1)
		if len(best) == 0 {
			return
		}
		grammar := grammarAt(best[0])
		open := slices.IndexFunc(a.contentTerms, func(term int) bool {
			return a.Terms[term].Kind == query.Uses && a.usesKnown(term, grammar) == query.Maybe
		})
		if open < 0 {
			return
		}
		a.verifyUses(a.contentTerms[open], grammar, &a.account)
	}
}

// expectedForUses is what auditUses may be charged for one term.
func (a *costMeter) expectedForUses() time.Duration {
	return time.Duration(a.cursors.segment.Info(a.doc).RawSize) * (cost.TextByte + stepsToLex*cost.MatchStep)
}

// usedNames returns those of the terms that give lines and that the file uses.
func (d *describer) usedNames(grammar symbols.Grammar) (names []string) {
	for _, term := range d.shownTerms {
		if d.Terms[term].Kind == query.Uses && d.verifyUses(term, grammar, &d.uncharged) == query.Yes {
			names = append(names, d.patterns[term].usedNames...)
		}
	}
	return names
}

// addUses adds to a chunk of the whole text the uses that a collector with these options may show, and those of
// one more line, which tell it that there are more. A file may have millions, so the rest aren't listed.
func (d *describer) addUses(chunk *match.Chunk, names []string, grammar symbols.Grammar, options match.Options) {
	marked := slices.Clone(chunk.Names)
	// weight is at most that of the lines so far. shownEnd is the furthest that the last one's window may reach.
	var lines, weight, lineEnd, shownEnd int
	d.usesOf(names, grammar, &d.uncharged).Each(match.LineOffset(*chunk, options.AfterLine+1), func(start, end int) (from int) {
		marked = append(marked, match.Name{Start: start, End: end, IsUse: true})
		if start >= lineEnd {
			isForLaterPiece := weight >= options.MaxBytes
			if lines == int(options.MaxLines) || isForLaterPiece && !options.NamesFirst {
				return len(d.text)
			}
			rest, _, _ := bytes.Cut(d.text[start:], []byte("\n"))
			lineEnd, shownEnd = start+len(rest), start+match.MaxLine
			least := wire.Line{Text: rest[:min(len(rest), match.MaxLine-2*utf8.UTFMax)]}
			lines, weight = lines+1, weight+least.Weight()
			if isForLaterPiece {
				return lineEnd // Keeping room for such lines takes only their number.
			}
		}
		if end >= shownEnd {
			return lineEnd
		}
		return end
	})
	slices.SortFunc(marked, func(a, b match.Name) int { return cmp.Compare(a.Start, b.Start) })
	chunk.Names = marked
}

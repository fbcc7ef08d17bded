package scan

import (
	"slices"

	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
)

// wholePassage stands in for a term where the query's words count together: as a phrase, or joined into one name.
func (c *compiled) wholePassage() int { return len(c.Terms) }

// namesOf returns those of a term, or of the wholePassage.
func (c *compiled) namesOf(term int) *rank.Names {
	if term == c.wholePassage() {
		return &c.ranking.Joined
	}
	return &c.ranking.Terms[term]
}

// phraseBlocks returns those where the phrase may be. The file must have been located.
func (f *file) phraseBlocks() []uint32 {
	return f.cursors.named(f.wholePassage(), rank.Phrase).Blocks(f.doc)
}

// hasPhrase reports whether the file does, or if not exact, whether it may.
func (f *file) hasPhrase(exact bool) bool {
	if f.phrase != query.Maybe || !f.locate() {
		return f.phrase == query.Yes
	}
	blocks := f.phraseBlocks()
	if !exact {
		return len(blocks) > 0
	}
	found := slices.ContainsFunc(blocks, func(block uint32) bool { return f.readToVerify(block) && f.bufferHasPhrase() })
	if f.err != nil {
		return false
	}
	f.phrase = tri(found)
	if found {
		for _, term := range f.ranking.InPhrase {
			f.truth[term] = query.Yes
		}
	}
	return found
}

func (f *file) bufferHasPhrase() bool {
	found, steps, err := f.phraseMatcher().MatchYield(f.text, f.inText)
	f.countSteps(steps)
	return found && err == nil
}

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
	return f.cursors.named(f.query.wholePassage(), rank.Phrase).Blocks(f.doc)
}

// hasPhrase reports whether the file does, or if not exact, whether it may.
func (k *ranker) hasPhrase(exact bool) bool {
	if k.file.phrase != query.Maybe || !k.file.locate() {
		return k.file.phrase == query.Yes
	}
	blocks := k.file.phraseBlocks()
	if !exact {
		return len(blocks) > 0
	}
	found := slices.ContainsFunc(blocks, func(block uint32) bool {
		return k.file.readToVerify(block, k.file.uncharged) && k.file.uncharged.matches(k.query.PhraseMatcher(), k.file.text)
	})
	if k.meter.Err() != nil {
		return false
	}
	k.file.phrase = tri(found)
	if found {
		for _, term := range k.query.ranking.InPhrase {
			k.file.truth[term] = query.Yes
		}
	}
	return found
}

package scan

import (
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/search/symbols"
)

// blockBounds says, from the index alone, how well the lines of each of a file's blocks can score.
// Each part of the scores is worked out for the whole file, when some block first needs it.
type blockBounds struct {
	firstBlock uint32
	knowsPart  [rank.LineParts]bool
}

func (c *lineChoice) startBounds() {
	first, end := c.cursors.segment.Blocks(c.doc)
	c.blockBounds = blockBounds{firstBlock: first}
	c.bestScores = append(c.bestScores[:0], make([]rank.LineScore, end-first)...)
}

// mayImprove compares the best score that the index allows a block with the worst that is kept. It asks only the lists that it must.
func (c *lineChoice) mayImprove(block uint32) bool {
	worst, full := c.bestLines.Worst()
	if !full {
		return true
	}
	for part, held := range worst {
		if part == rank.LineWords && worst[rank.LineExactWords] == worst[rank.LineTerms] {
			return false // No line has more words than terms.
		}
		if most := c.mostIn(block, part); most != held {
			return most > held
		}
	}
	return false
}

// mostIn bounds one part of the scores of a block's lines.
func (c *lineChoice) mostIn(block uint32, part int) uint16 {
	if !c.knowsPart[part] {
		c.knowsPart[part] = true
		c.boundPart(part)
	}
	return c.bestScores[block-c.firstBlock][part]
}

func (c *lineChoice) boundPart(part int) {
	mark := func(blocks []uint32) {
		for _, block := range blocks {
			c.bestScores[block-c.firstBlock][part] = 1
		}
	}
	switch {
	case part == rank.LineDefines:
		c.eachDefiningList(mark)
	case c.spansLines:
	case part == rank.LineHasPhrase:
		if c.ranking.Phrase != nil && c.phrase != query.No {
			mark(c.phraseBlocks())
		}
	default:
		for _, term := range c.longestFirst {
			for _, block := range c.blocksCounting(term, part) {
				c.bestScores[block-c.firstBlock][part]++
			}
		}
	}
}

// blocksCounting returns those where a term may add to a part that counts terms.
func (c *lineChoice) blocksCounting(term, part int) []uint32 {
	switch {
	case c.truth[term] == query.No:
		return nil
	case part == rank.LineTerms:
		return c.termBlocks(term)
	case len(c.ranking.Terms[term].Words) == 0:
		return nil
	case part == rank.LineWords:
		return c.cursors.named(term, rank.Word).Blocks(c.doc)
	}
	return c.cursors.named(term, rank.WordExactly).Blocks(c.doc)
}

// eachDefiningList visits lists of blocks that together hold every wanted definition.
func (c *lineChoice) eachDefiningList(visit func(blocks []uint32)) {
	if c.grammar == symbols.None {
		return
	}
	for _, class := range c.ranking.Widest {
		for _, term := range c.termsOf[class] {
			visit(c.cursors.named(term, class).Blocks(c.doc))
		}
	}
	for _, term := range c.lineTerms {
		if c.Terms[term].Kind == query.Symbol {
			visit(c.termBlocks(term))
		}
	}
}

package lines

import (
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/search/symbols"
)

// blockBounds says, from the index alone, how well the lines of each of a file's blocks can score.
// Each part of the scores is worked out for the whole file, when some block first needs it.
type blockBounds struct {
	query      *Query
	target     *target
	firstBlock uint32
	knowsPart  [rank.LineParts]bool
	// bestScores is by block of the file.
	bestScores []rank.LineScore
}

// start turns to a file.
func (b *blockBounds) start(q *Query, t *target) {
	first, end := t.segment.Blocks(t.doc)
	*b = blockBounds{query: q, target: t, firstBlock: first, bestScores: append(b.bestScores[:0], make([]rank.LineScore, end-first)...)}
}

// mayBeat compares the best score that the index allows a block with the worst that is kept. It asks only the lists that it must.
func (b *blockBounds) mayBeat(worst rank.LineScore, block uint32) bool {
	for part, held := range worst {
		if part == rank.LineWords && worst[rank.LineExactWords] == worst[rank.LineTerms] {
			return false // No line has more words than terms.
		}
		if most := b.mostIn(block, part); most != held {
			return most > held
		}
	}
	return false
}

// mostIn bounds one part of the scores of a block's lines.
func (b *blockBounds) mostIn(block uint32, part int) uint16 {
	if !b.knowsPart[part] {
		b.knowsPart[part] = true
		b.boundPart(part)
	}
	return b.bestScores[block-b.firstBlock][part]
}

func (b *blockBounds) boundPart(part int) {
	mark := func(blocks []uint32) {
		for _, block := range blocks {
			b.bestScores[block-b.firstBlock][part] = 1
		}
	}
	switch {
	case part == rank.LineDefines:
		b.eachDefiningList(mark)
	case b.query.spansLines:
	case part == rank.LineHasPhrase:
		if b.query.Ranking.Phrase != nil && b.target.file.MayHavePhrase() {
			mark(b.target.file.PhraseBlocks())
		}
	default:
		for _, term := range b.query.longestFirst {
			for _, block := range b.blocksCounting(term, part) {
				b.bestScores[block-b.firstBlock][part]++
			}
		}
	}
}

// blocksCounting returns those where a term may add to a part that counts terms.
func (b *blockBounds) blocksCounting(term, part int) []uint32 {
	switch {
	case !b.target.file.MayMatch(term):
		return nil
	case part == rank.LineTerms:
		return b.target.file.TermBlocks(term)
	case len(b.query.Ranking.Terms[term].Words) == 0:
		return nil
	case part == rank.LineWords:
		return b.target.file.NamedBlocks(term, rank.Word)
	}
	return b.target.file.NamedBlocks(term, rank.WordExactly)
}

// eachDefiningList visits lists of blocks that together hold every wanted definition.
func (b *blockBounds) eachDefiningList(visit func(blocks []uint32)) {
	if b.target.grammar == symbols.None {
		return
	}
	for _, class := range b.query.Ranking.Widest {
		for _, term := range b.query.Patterns.TermsWithNames(class) {
			visit(b.target.file.NamedBlocks(term, class))
		}
	}
	for _, term := range b.query.LineTerms {
		if b.query.Terms[term].Kind == query.Symbol {
			visit(b.target.file.TermBlocks(term))
		}
	}
}

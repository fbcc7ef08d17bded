package scan

import (
	"bytes"
	"slices"

	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/wire"
)

// A file's first lines are collected as if they were all that it has, which is true of most. If there are more, the
// index says which later blocks may hold a better line than the worst so far, and only those are read.
// Where a pattern spans lines, only definitions count.

// lineChoice is the state of that for one file.
type lineChoice struct {
	*file
	grammar symbols.Grammar
	// after is the last line that has been scored.
	after uint32
	// terms are those that may match in the text being scored, longest first.
	terms []int
}

// keepBestLines replaces the lines that have been collected with the best of the file, if it has over maxLines.
// resumed says that earlier pieces have given some. Each piece chooses again, and so chooses the same.
func (f *file) keepBestLines(maxLines int, resumed, whole bool, grammar symbols.Grammar) {
	first := f.collector.Finish()
	isCut := resumed || first.Place != nil
	if maxLines == 0 || !first.More && !resumed || whole && isCut {
		return
	}
	var terms [8]int
	c := lineChoice{file: f, grammar: grammar, terms: terms[:0]}
	knowsFirst := !isCut && (f.spansLines || !slices.ContainsFunc(first.Lines, isPartOfLine))
	if knowsFirst {
		f.bestLines.Start(maxLines)
		c.offerCollected(first.Lines)
	} else {
		f.bestLines.Start(maxLines + 1) // One more shows that there are too many.
	}
	c.offerLater(whole)
	if _, tooMany := f.bestLines.Worst(); !tooMany || f.err != nil {
		return
	}
	if !knowsFirst {
		f.bestLines.DropWorst()
	}
	f.lineNumbers = f.bestLines.AppendNumbers(f.lineNumbers[:0])
	c.collectChosen(f.collector.Narrow(f.lineNumbers), whole)
}

// isPartOfLine reports a collected line whose text doesn't tell its score.
func isPartOfLine(line wire.Line) bool {
	return line.Offset > 0 || line.Truncated
}

func (c *lineChoice) offerCollected(lines []wire.Line) {
	scores := c.emptyScores(len(lines))
	switch {
	case c.spansLines:
	case len(c.lineTerms) == 1 && !c.hasSymbol:
		for i, line := range lines {
			scores[i] = c.scoreOfRanges(c.lineTerms[0], line)
		}
	default:
		c.linesText = c.linesText[:0]
		for _, line := range lines {
			c.linesText = append(append(c.linesText, line.Text...), '\n')
		}
		c.chooseTerms(func(int) bool { return true })
		c.scoreTerms(c.linesText, scores, 0)
	}
	for i, line := range lines {
		if line.Definition {
			scores[i][rank.LineDefines] = 1
		}
		c.offer(line.Number, scores[i])
	}
}

func (c *lineChoice) emptyScores(lines int) []rank.LineScore {
	c.lineScores = append(c.lineScores[:0], make([]rank.LineScore, lines)...)
	return c.lineScores
}

// chooseTerms sets c.terms.
func (c *lineChoice) chooseTerms(mayMatch func(term int) bool) {
	c.terms = c.terms[:0]
	for _, term := range c.longestFirst {
		if c.truth[term] != query.No && mayMatch(term) {
			c.terms = append(c.terms, term)
		}
	}
}

// scoreOfRanges spares a search of the line, where all its ranges are one term's.
func (c *lineChoice) scoreOfRanges(term int, line wire.Line) (score rank.LineScore) {
	class := rank.Other
	for i := 0; i < len(line.Ranges) && class != rank.WordExactly; i += 2 {
		class = min(class, c.ranking.Terms[term].OfMatch(line.Text, int(line.Ranges[i]), int(line.Ranges[i+1])))
	}
	score.AddTerm(class)
	return score
}

// offerLater scores the lines after c.after, in the blocks that may have a better one.
func (c *lineChoice) offerLater(whole bool) {
	if whole {
		c.offerBuffer(1)
		return
	}
	from, _ := slices.BinarySearch(c.blocks, c.blockAt(c.after+1))
	for _, block := range c.blocks[from:] {
		if !c.spend(costOfTest) {
			return
		}
		if c.mayImprove(block) && c.readToVerify(block) {
			c.offerBuffer(c.firstLineRead())
		}
	}
}

// mayImprove compares the best score that the index allows a block with the worst that is kept. It asks only the lists that it must.
func (c *lineChoice) mayImprove(block uint32) bool {
	worst, full := c.bestLines.Worst()
	if !full {
		return true
	}
	for part, held := range worst {
		if most := c.mostIn(block, part); most != held {
			return most > held
		}
	}
	return false
}

// mostIn bounds one part of the scores of a block's lines.
func (c *lineChoice) mostIn(block uint32, part int) (most uint16) {
	count := func(blocks []uint32) {
		if _, has := slices.BinarySearch(blocks, block); has {
			most++
		}
	}
	switch {
	case part == rank.LineDefines:
		c.eachDefiningList(count)
		return min(most, 1)
	case c.spansLines:
	case part == rank.LineHasPhrase:
		if c.ranking.Phrase != nil && c.phrase != query.No {
			count(c.phraseBlocks())
		}
	default:
		for _, term := range c.lineTerms {
			switch {
			case c.truth[term] == query.No || c.Terms[term].Kind == query.Symbol:
			case part == rank.LineTerms:
				count(c.termBlocks(term))
			case len(c.ranking.Terms[term].Words) == 0:
			case part == rank.LineWords:
				c.countWordBlocks(term, &most, count)
			default:
				count(c.cursors.named(term, rank.WordExactly).Blocks(c.doc))
			}
		}
	}
	return most
}

// countWordBlocks tries the list of the exact case first, since that of any case is several lists.
func (c *lineChoice) countWordBlocks(term int, counted *uint16, count func([]uint32)) {
	before := *counted
	count(c.cursors.named(term, rank.WordExactly).Blocks(c.doc))
	if *counted == before {
		count(c.cursors.named(term, rank.Word).Blocks(c.doc))
	}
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

// offerBuffer scores the matching lines in the text buffer.
func (c *lineChoice) offerBuffer(firstLine uint32) {
	defined := c.chunk(firstLine, c.grammar, true).Defined
	if c.buffered == wholeText { // Its other lines are no better than the first.
		at := lineCounter{text: c.text}
		for _, name := range defined {
			c.offer(firstLine+uint32(at.lineOf(name.Start)), rank.LineScore{rank.LineDefines: 1})
		}
		return
	}
	c.chooseTerms(func(term int) bool {
		_, isCandidate := slices.BinarySearch(c.termBlocks(term), c.buffered)
		return isCandidate
	})
	// A line that defines nothing needs as many terms as the worst that is kept. One with the phrase has them all.
	need := 0
	if worst, _ := c.bestLines.Worst(); len(defined) == 0 && !c.spansLines {
		need = int(worst[rank.LineTerms])
		if c.ranking.Phrase != nil {
			need = min(need, len(c.ranking.InPhrase))
		}
	}
	c.scoreTerms(c.text, c.emptyScores(int(linesIn(c.text))+1), need)
	at := lineCounter{text: c.text}
	for _, name := range defined {
		c.lineScores[at.lineOf(name.Start)][rank.LineDefines] = 1
	}
	for i, score := range c.lineScores {
		if score == (rank.LineScore{}) {
			continue
		}
		if c.spansLines {
			score = rank.LineScore{rank.LineDefines: score[rank.LineDefines]}
		}
		c.offer(firstLine+uint32(i), score)
	}
}

func (c *lineChoice) offer(number uint32, score rank.LineScore) {
	if number > c.after {
		c.bestLines.Offer(number, score)
		c.after = number
	}
}

// scoreTerms adds the terms and the phrase to the scores of a text's lines. Long terms are rare, and go first. The
// scores of lines with fewer terms than need may come out too low.
func (c *lineChoice) scoreTerms(text []byte, scores []rank.LineScore, need int) {
	left, most := len(c.terms), 0
	for _, term := range c.terms {
		if most+left < need {
			clear(scores)
			return
		}
		line, class := -1, rank.Other
		finishLine := func() {
			if line >= 0 {
				scores[line].AddTerm(class)
				most = max(most, int(scores[line][rank.LineTerms]))
			}
		}
		c.eachMatchByLine(c.matcher(term), text, func(own, start, end int) {
			if own != line {
				finishLine()
				line, class = own, rank.Other
			}
			if class != rank.WordExactly && int(scores[own][rank.LineTerms])+left >= need {
				class = min(class, c.ranking.Terms[term].OfMatch(text, start, end))
			}
		})
		finishLine()
		left--
	}
	mayHavePhrase := func(score rank.LineScore) bool { return int(score[rank.LineTerms]) >= len(c.ranking.InPhrase) }
	if c.ranking.Phrase != nil && slices.ContainsFunc(scores, mayHavePhrase) {
		c.eachMatchByLine(c.phraseMatcher(), text, func(line, _, _ int) { scores[line][rank.LineHasPhrase] = 1 })
	}
}

// eachMatchByLine visits each match in a text, with the index of its line.
func (c *lineChoice) eachMatchByLine(m *match.Matcher, text []byte, visit func(line, start, end int)) {
	at := lineCounter{text: text}
	// An error is also in c.err.
	steps, _ := m.Each(text, c.inText, func(start, end int) bool {
		visit(at.lineOf(start), start, end)
		return true
	})
	c.countSteps(steps)
}

// collectChosen collects some lines that come after those which the collector holds.
func (c *lineChoice) collectChosen(lines []uint32, whole bool) {
	last := uint32(noText)
	for _, line := range lines {
		block := uint32(wholeText)
		if !whole {
			block = c.blockAt(line)
		}
		if block == last {
			continue
		}
		last = block
		c.read(block)
		if c.collect(c.chunk(c.firstLineRead(), c.grammar, true), false) {
			return
		}
	}
}

// lineCounter finds the lines of rising offsets in a text.
type lineCounter struct {
	text          []byte
	line, counted int
}

func (l *lineCounter) lineOf(offset int) int {
	l.line += bytes.Count(l.text[l.counted:offset], []byte("\n"))
	l.counted = offset
	return l.line
}

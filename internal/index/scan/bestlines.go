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
// Where a pattern spans lines, only definitions count. If it may match the file, the collector itself keeps room for those.

// lineBuffers are the part of a request's buffers that only its describer uses.
type lineBuffers struct {
	// matchers may find lines in blocks.
	matchers  []*match.Matcher
	blocks    []uint32
	names     []match.Name
	collector match.Collector

	bestLines   rank.BestLines
	lineNumbers []uint32
	// scoredTerms are those that may match in the text being scored, longest first.
	scoredTerms []int
	lineScores  []rank.LineScore
	linesText   []byte

	sieve          match.Sieve
	matchersToSift []*match.Matcher
	sifted         []match.Line

	// bestScores are the blockBounds, by block of the file.
	bestScores []rank.LineScore
}

// lineChoice is the state of the choice for one file.
type lineChoice struct {
	*describer
	grammar symbols.Grammar
	// after is the last line that has been scored.
	after uint32
	blockBounds
}

// siftedPerNanosecond is the bytes that a sieve takes for one term.
const siftedPerNanosecond = 8

// keepBestLines replaces the lines that have been collected with the best of the file, if it has over maxLines.
// resumed says that earlier pieces have given some. Each piece chooses again, and so chooses the same.
func (d *describer) keepBestLines(maxLines int, resumed bool, grammar symbols.Grammar) {
	first := d.collector.Finish()
	isCut := resumed || first.Place != nil
	if maxLines == 0 || !first.More && !resumed {
		return
	}
	c := lineChoice{describer: d, grammar: grammar}
	knowsFirst := !isCut && (d.spansLines || !slices.ContainsFunc(first.Lines, isPartOfLine))
	if knowsFirst {
		d.bestLines.Start(maxLines)
		c.offerCollected(first.Lines)
	} else {
		d.bestLines.Start(maxLines + 1) // One more shows that there are too many.
	}
	c.offerLater()
	if _, tooMany := d.bestLines.Worst(); !tooMany || d.err != nil {
		return
	}
	if !knowsFirst {
		d.bestLines.DropWorst()
	}
	d.lineNumbers = d.bestLines.AppendNumbers(d.lineNumbers[:0])
	c.collectChosen(d.collector.Narrow(d.lineNumbers))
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
		c.scoreTerms(c.linesText, scores, 0, c.ranking.Phrase != nil && c.phrase != query.No)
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

// chooseTerms sets c.scoredTerms.
func (c *lineChoice) chooseTerms(mayMatch func(term int) bool) {
	c.scoredTerms = c.scoredTerms[:0]
	for _, term := range c.longestFirst {
		if c.truth[term] != query.No && slices.Contains(c.shownTerms, term) && mayMatch(term) {
			c.scoredTerms = append(c.scoredTerms, term)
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
func (c *lineChoice) offerLater() {
	c.startBounds()
	from, _ := slices.BinarySearch(c.blocks, c.blockAt(c.after+1))
	if !c.spend(costOfTest * len(c.blocks[from:])) {
		return
	}
	for _, block := range c.blocks[from:] {
		if c.mayImprove(block) && c.readToVerify(block, &c.uncharged) {
			c.offerBlock(block)
		}
	}
}

// offerBlock scores the matching lines of the block in the text buffer.
func (c *lineChoice) offerBlock(block uint32) {
	firstLine := c.firstLineRead()
	var defined []match.Name
	if c.mostIn(block, rank.LineDefines) > 0 {
		defined = c.chunk(firstLine, c.grammar, true).Names
	}
	c.chooseTerms(func(term int) bool {
		_, isCandidate := slices.BinarySearch(c.termBlocks(term), block)
		return isCandidate
	})
	hasPhrase := c.mostIn(block, rank.LineHasPhrase) > 0
	need := 0
	if len(defined) == 0 && !c.spansLines {
		need = c.termsToImprove(hasPhrase)
	}
	if need > 1 && len(c.text) <= match.MaxSifted {
		c.offerSifted(firstLine, need, hasPhrase)
		return
	}
	c.scoreTerms(c.text, c.emptyScores(int(linesIn(c.text))+1), need, hasPhrase)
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

// termsToImprove returns how many a line that defines nothing needs, to be better than the worst that is kept.
func (c *lineChoice) termsToImprove(mayHavePhrase bool) int {
	worst, full := c.bestLines.Worst()
	if !full {
		return 0
	}
	need := int(worst[rank.LineTerms])
	if worst[rank.LineExactWords] == worst[rank.LineTerms] {
		need++
	}
	if mayHavePhrase {
		return min(need, len(c.ranking.InPhrase))
	}
	return need
}

// offerSifted scores only those of the text buffer's lines that may have so many terms.
func (c *lineChoice) offerSifted(firstLine uint32, need int, mayHavePhrase bool) {
	c.matchersToSift = c.matchersToSift[:0]
	for _, term := range c.scoredTerms {
		c.matchersToSift = append(c.matchersToSift, c.uncharged.matcher(term))
	}
	c.sifted = c.sieve.AppendLines(c.sifted[:0], c.text, c.matchersToSift, need)
	clear(c.matchersToSift)
	if !c.spend(len(c.text)*len(c.scoredTerms)/siftedPerNanosecond) || len(c.sifted) == 0 {
		return
	}
	c.linesText = c.linesText[:0]
	for _, line := range c.sifted {
		c.linesText = append(append(c.linesText, c.text[line.Start:line.End]...), '\n')
	}
	c.scoreTerms(c.linesText, c.emptyScores(len(c.sifted)), need, mayHavePhrase)
	for i, line := range c.sifted {
		c.offer(firstLine+uint32(line.Index), c.lineScores[i])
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
func (c *lineChoice) scoreTerms(text []byte, scores []rank.LineScore, need int, mayHavePhrase bool) {
	left, most := len(c.scoredTerms), 0
	for _, term := range c.scoredTerms {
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
		c.eachMatchByLine(c.uncharged.matcher(term), text, func(own, start, end int) {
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
	hasItsTerms := func(score rank.LineScore) bool { return int(score[rank.LineTerms]) >= len(c.ranking.InPhrase) }
	if mayHavePhrase && slices.ContainsFunc(scores, hasItsTerms) {
		c.eachMatchByLine(c.phraseMatcher(), text, func(line, _, _ int) { scores[line][rank.LineHasPhrase] = 1 })
	}
}

// eachMatchByLine visits each match in a text, with the index of its line.
func (c *lineChoice) eachMatchByLine(m *match.Matcher, text []byte, visit func(line, start, end int)) {
	at := lineCounter{text: text}
	// An error is also in c.err.
	steps, _ := m.Each(text, c.uncharged.inText, func(start, end int) bool {
		visit(at.lineOf(start), start, end)
		return true
	})
	c.uncharged.countSteps(steps)
}

// collectChosen collects some lines that come after those which the collector holds.
func (c *lineChoice) collectChosen(lines []uint32) {
	last := uint32(noText)
	for _, line := range lines {
		block := c.blockAt(line)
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

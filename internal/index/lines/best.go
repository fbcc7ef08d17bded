package lines

import (
	"bytes"
	"slices"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/wire"
)

// scorer finds the best lines of a file that has more than may be shown.
//
// The file's first lines have been collected as if they were all that it has, which is true of most files. If there are more,
// the index says which later blocks may hold a better line than the worst so far, and only those are read.
// Where a pattern spans lines, only definitions count. If it may match the file, the collector itself keeps room for those.
type scorer struct {
	query *Query
	meter *meter.Meter
	// yield is yieldInText, bound once.
	yield  func() error
	target *target
	// after is the last line that has been scored.
	after  uint32
	best   rank.BestLines
	bounds blockBounds

	// scoredTerms are those that may match in the text being scored, longest first.
	scoredTerms []int
	lineScores  []rank.LineScore
	lineNumbers []uint32
	linesText   []byte
	names       []match.Name

	sieve          match.Sieve
	matchersToSift []*match.Matcher
	sifted         []match.Line
}

// siftedPerNanosecond is the bytes that a sieve takes for one term.
const siftedPerNanosecond = 8

// chooseBest returns the numbers of the file's best lines. It is not ok if the file has no more than maxLines, or the request must stop.
//
// first has the lines that were collected, and blocks are those that may have any. resumed says that
// earlier pieces have given some lines. Each piece chooses again, and so chooses the same.
func (s *scorer) chooseBest(first match.Result, blocks []uint32, maxLines int, resumed bool) (numbers []uint32, ok bool) {
	if maxLines == 0 || !first.More && !resumed {
		return nil, false
	}
	s.after = 0
	isCut := resumed || first.Place != nil
	knowsFirst := !isCut && (s.query.spansLines || !slices.ContainsFunc(first.Lines, isPartOfLine))
	if knowsFirst {
		s.best.Start(maxLines)
		s.offerCollected(first.Lines)
	} else {
		s.best.Start(maxLines + 1) // One more shows that there are too many.
	}
	s.offerLater(blocks)
	if _, tooMany := s.best.Worst(); !tooMany || s.meter.Err() != nil {
		return nil, false
	}
	if !knowsFirst {
		s.best.DropWorst()
	}
	s.lineNumbers = s.best.AppendNumbers(s.lineNumbers[:0])
	return s.lineNumbers, true
}

// isPartOfLine reports a collected line whose text doesn't tell its score.
func isPartOfLine(line wire.Line) bool {
	return line.Offset > 0 || line.Truncated
}

func (s *scorer) offerCollected(lines []wire.Line) {
	scores := s.emptyScores(len(lines))
	switch {
	case s.query.spansLines:
	case len(s.query.LineTerms) == 1 && !s.query.hasSymbol:
		for i, line := range lines {
			scores[i] = s.scoreOfRanges(s.query.LineTerms[0], line)
		}
	default:
		s.linesText = s.linesText[:0]
		for _, line := range lines {
			s.linesText = append(append(s.linesText, line.Text...), '\n')
		}
		s.chooseTerms(func(int) bool { return true })
		s.scoreTerms(s.linesText, scores, 0, s.query.Ranking.Phrase != nil && s.target.file.MayHavePhrase())
	}
	for i, line := range lines {
		if line.Definition {
			scores[i][rank.LineDefines] = 1
		}
		s.offer(line.Number, scores[i])
	}
}

func (s *scorer) emptyScores(lines int) []rank.LineScore {
	s.lineScores = append(s.lineScores[:0], make([]rank.LineScore, lines)...)
	return s.lineScores
}

// chooseTerms sets s.scoredTerms.
func (s *scorer) chooseTerms(mayMatch func(term int) bool) {
	s.scoredTerms = s.scoredTerms[:0]
	for _, term := range s.query.longestFirst {
		if s.target.file.MayMatch(term) && slices.Contains(s.target.terms, term) && mayMatch(term) {
			s.scoredTerms = append(s.scoredTerms, term)
		}
	}
}

// scoreOfRanges spares a search of the line, where all its ranges are one term's.
func (s *scorer) scoreOfRanges(term int, line wire.Line) (score rank.LineScore) {
	class := rank.Other
	for i := 0; i < len(line.Ranges) && class != rank.WordExactly; i += 2 {
		class = min(class, s.query.Ranking.Terms[term].OfMatch(line.Text, int(line.Ranges[i]), int(line.Ranges[i+1])))
	}
	score.AddTerm(class)
	return score
}

// offerLater scores the lines after s.after, in those of some blocks that may have a better one.
func (s *scorer) offerLater(blocks []uint32) {
	s.bounds.start(s.query, s.target)
	from, _ := slices.BinarySearch(blocks, s.target.blockAt(s.after+1))
	if !s.meter.Spend(meter.CostOfTest * len(blocks[from:])) {
		return
	}
	for _, block := range blocks[from:] {
		if worst, full := s.best.Worst(); full && !s.bounds.mayBeat(worst, block) {
			continue
		}
		if text, ok := s.target.file.ReadToScore(block); ok {
			s.offerBlock(block, text)
		}
	}
}

// offerBlock scores the matching lines of the block that was read last.
func (s *scorer) offerBlock(block uint32, text []byte) {
	firstLine := s.target.segment.FirstLine(block)
	s.names = s.names[:0]
	if s.bounds.mostIn(block, rank.LineDefines) > 0 {
		s.names = s.target.appendDefinitions(s.names, true)
	}
	s.chooseTerms(func(term int) bool {
		_, isCandidate := slices.BinarySearch(s.target.file.TermBlocks(term), block)
		return isCandidate
	})
	hasPhrase := s.bounds.mostIn(block, rank.LineHasPhrase) > 0
	need := 0
	if len(s.names) == 0 && !s.query.spansLines {
		need = s.termsToImprove(hasPhrase)
	}
	if need > 1 && len(text) <= match.MaxSifted {
		s.offerSifted(text, firstLine, need, hasPhrase)
		return
	}
	s.scoreTerms(text, s.emptyScores(int(CountIn(text))+1), need, hasPhrase)
	at := lineCounter{text: text}
	for _, name := range s.names {
		s.lineScores[at.lineOf(name.Start)][rank.LineDefines] = 1
	}
	for i, score := range s.lineScores {
		if score == (rank.LineScore{}) {
			continue
		}
		if s.query.spansLines {
			score = rank.LineScore{rank.LineDefines: score[rank.LineDefines]}
		}
		s.offer(firstLine+uint32(i), score)
	}
}

// termsToImprove returns how many a line that defines nothing needs, to be better than the worst that is kept.
func (s *scorer) termsToImprove(mayHavePhrase bool) int {
	worst, full := s.best.Worst()
	if !full {
		return 0
	}
	need := int(worst[rank.LineTerms])
	if worst[rank.LineExactWords] == worst[rank.LineTerms] {
		need++
	}
	if mayHavePhrase {
		return min(need, len(s.query.Ranking.InPhrase))
	}
	return need
}

// offerSifted scores only those of a text's lines that may have so many terms.
func (s *scorer) offerSifted(text []byte, firstLine uint32, need int, mayHavePhrase bool) {
	s.matchersToSift = s.matchersToSift[:0]
	for _, term := range s.scoredTerms {
		s.matchersToSift = append(s.matchersToSift, s.query.Patterns.Matcher(term))
	}
	s.sifted = s.sieve.AppendLines(s.sifted[:0], text, s.matchersToSift, need)
	clear(s.matchersToSift)
	if !s.meter.Spend(len(text)*len(s.scoredTerms)/siftedPerNanosecond) || len(s.sifted) == 0 {
		return
	}
	s.linesText = s.linesText[:0]
	for _, line := range s.sifted {
		s.linesText = append(append(s.linesText, text[line.Start:line.End]...), '\n')
	}
	s.scoreTerms(s.linesText, s.emptyScores(len(s.sifted)), need, mayHavePhrase)
	for i, line := range s.sifted {
		s.offer(firstLine+uint32(line.Index), s.lineScores[i])
	}
}

func (s *scorer) offer(number uint32, score rank.LineScore) {
	if number > s.after {
		s.best.Offer(number, score)
		s.after = number
	}
}

// scoreTerms adds the terms and the phrase to the scores of a text's lines. Long terms are rare, and go first. The
// scores of lines with fewer terms than need may come out too low.
func (s *scorer) scoreTerms(text []byte, scores []rank.LineScore, need int, mayHavePhrase bool) {
	left, most := len(s.scoredTerms), 0
	for _, term := range s.scoredTerms {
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
		s.eachMatchByLine(s.query.Patterns.Matcher(term), text, func(own, start, end int) {
			if own != line {
				finishLine()
				line, class = own, rank.Other
			}
			if class != rank.WordExactly && int(scores[own][rank.LineTerms])+left >= need {
				class = min(class, s.query.Ranking.Terms[term].OfMatch(text, start, end))
			}
		})
		finishLine()
		left--
	}
	hasItsTerms := func(score rank.LineScore) bool { return int(score[rank.LineTerms]) >= len(s.query.Ranking.InPhrase) }
	if mayHavePhrase && slices.ContainsFunc(scores, hasItsTerms) {
		s.eachMatchByLine(s.query.Patterns.PhraseMatcher(), text, func(line, _, _ int) { scores[line][rank.LineHasPhrase] = 1 })
	}
}

// eachMatchByLine visits each match in a text, with the index of its line.
func (s *scorer) eachMatchByLine(m *match.Matcher, text []byte, visit func(line, start, end int)) {
	at := lineCounter{text: text}
	// The meter has any error too.
	steps, _ := m.Each(text, s.yield, func(start, end int) bool {
		visit(at.lineOf(start), start, end)
		return true
	})
	s.meter.Spend(steps * int(cost.MatchStep))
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

// yieldInText is called by matchers inside a huge text.
func (s *scorer) yieldInText() error {
	s.meter.Spend(match.StepsPerYield * int(cost.MatchStep))
	return s.meter.Err()
}

package oracle

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// longestLine is the most bytes that a line may have and still be returned whole.
const longestLine = 1024

// At returns a Matcher for the lines of a matching location, where a side of an OR that fails gives none.
func (m *Matcher) At(doc Doc) *Matcher {
	var shown []*compiled
	var places []int
	var visit func(*compiled)
	visit = func(c *compiled) {
		if !c.matches(doc) {
			return
		}
		if slices.Contains(m.positive, c) {
			shown, places = append(shown, c), append(places, slices.Index(m.positive, c))
		}
		for _, kid := range c.kids {
			visit(kid)
		}
	}
	visit(m.root)
	key := fmt.Sprint(places)
	if m.narrowed[key] == nil {
		m.narrowed[key] = &Matcher{root: m.root, positive: m.positive, shown: shown, lines: map[*Text][]contract.Line{}, narrowed: m.narrowed, word: m.word}
	}
	return m.narrowed[key]
}

// LinesMayDiffer reports whether identical files can have different lines.
func (m *Matcher) LinesMayDiffer() bool { return m.root.hasChoice() }

func (c *compiled) hasChoice() bool {
	isAnd := func(kid *compiled) bool { return kid.Op == OpAnd }
	return c.Op == OpSymbol || c.Op == OpUses || c.Op == OpOr && slices.ContainsFunc(c.kids, isAnd) || slices.ContainsFunc(c.kids, (*compiled).hasChoice)
}

// Lines returns every line that a term under no NOT matches, whole, with its ranges in order.
func (m *Matcher) Lines(text *Text) []contract.Line {
	if lines, known := m.lines[text]; known {
		return lines
	}
	ranges := map[int][][2]int{}
	for _, term := range m.shown {
		if term.inContent(text) {
			term.eachMatch(text, func(line int, span [2]int) { ranges[line] = append(ranges[line], span) })
		}
	}
	var lines []contract.Line
	for _, i := range slices.Sorted(maps.Keys(ranges)) {
		lines = append(lines, contract.Line{Number: i + 1, Text: text.Lines[i], Ranges: union(ranges[i])})
	}
	m.lines[text] = lines
	return lines
}

// union also joins ranges that only touch, which the API leaves open.
func union(ranges [][2]int) (joined [][2]int) {
	byStart := func(a, b [2]int) int { return cmp.Compare(a[0], b[0]) }
	for _, next := range slices.SortedFunc(slices.Values(ranges), byStart) {
		if last := len(joined) - 1; last >= 0 && next[0] <= joined[last][1] {
			joined[last][1] = max(joined[last][1], next[1])
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

// Shown returns which of a text's matching lines an answer must hold under max_lines: the best, and of equal ones the earliest.
// It takes the answer's word for which lines are definitions. Whole words are judged for a query of one plain word. For any
// other query the answer may choose among different lines with as many terms.
func (m *Matcher) Shown(text *Text, got []contract.Line, maxLines int) []contract.Line {
	all := m.Lines(text)
	if len(all) <= maxLines {
		return all
	}
	isDefinition, isShown := map[int]bool{}, map[string]int{}
	for _, line := range got {
		isDefinition[line.Number] = line.Definition
		if !line.Definition && line.Number >= 1 && line.Number <= len(text.Lines) {
			isShown[text.Lines[line.Number-1]]++
		}
	}
	prefersOnlyNames := slices.ContainsFunc(m.positive, func(term *compiled) bool { return term.wholeText || term.Op == OpUses })
	scores := map[int][]int{}
	for _, line := range all {
		switch {
		case isDefinition[line.Number], m.hasUse(line.Text):
			scores[line.Number] = []int{1}
		case prefersOnlyNames:
			scores[line.Number] = []int{0}
		case m.isOnePlainWord():
			scores[line.Number] = []int{0, m.wordScore(line.Text, m.positive[0])}
		default:
			// The earliest of the lines with a text that was chosen stand for that choice.
			scores[line.Number] = []int{0, m.termsIn(line.Text), min(isShown[line.Text], 1)}
			isShown[line.Text] = max(isShown[line.Text]-1, 0)
		}
	}
	best := slices.SortedStableFunc(slices.Values(all), func(a, b contract.Line) int { return slices.Compare(scores[b.Number], scores[a.Number]) })
	return slices.SortedFunc(slices.Values(best[:maxLines]), func(a, b contract.Line) int { return a.Number - b.Number })
}

func (m *Matcher) hasUse(line string) bool {
	return slices.ContainsFunc(m.shown, func(term *compiled) bool {
		_, isUse := useIn(line, term.Value)
		return term.Op == OpUses && isUse
	})
}

var plainWord = regexp.MustCompile(`[\pL\p{Nd}\pM_]+`)

var asciiWord = regexp.MustCompile(`\w+`)

// BeforeFormat6 returns a Matcher for the lines of an earlier format, in which words have only ASCII letters.
func (m *Matcher) BeforeFormat6() *Matcher {
	earlier := *m
	earlier.word = asciiWord
	return &earlier
}

func (m *Matcher) isOnePlainWord() bool {
	first := m.positive[0]
	return len(m.positive) == 1 && !first.Regex && first.Op != OpSymbol && m.word.FindString(first.Value) == first.Value
}

// wordScore is 2 for a line that has a term as a whole word in its case, 1 in another that it matches, and else 0.
func (m *Matcher) wordScore(line string, term *compiled) (score int) {
	for _, word := range m.word.FindAllString(line, -1) {
		switch {
		case word == term.Value:
			return 2
		case term.pattern.FindString(word) == word:
			score = 1
		}
	}
	return score
}

func (m *Matcher) termsIn(line string) (count int) {
	for _, term := range m.shown {
		if term.Op != OpSymbol && term.pattern.MatchString(line) {
			count++
		}
	}
	return count
}

// CompareLines returns the first way in which got isn't a right rendering of want, or nil.
func CompareLines(got, want []contract.Line) error {
	for i := range min(len(got), len(want)) {
		if err := compareLine(got[i], want[i]); err != nil {
			return fmt.Errorf("got line %d %.200q at offset %d with %v, want line %d %.200q with %v: %w",
				got[i].Number, got[i].Text, got[i].Offset, head(got[i].Ranges), want[i].Number, want[i].Text, head(want[i].Ranges), err)
		}
	}
	if len(got) != len(want) {
		return fmt.Errorf("got %d lines, want %d", len(got), len(want))
	}
	return nil
}

func head(ranges [][2]int) [][2]int { return ranges[:min(len(ranges), 8)] }

func compareLine(got, want contract.Line) error {
	start, end := got.Offset, got.Offset+len(got.Text)
	first := want.Ranges[0]
	switch {
	case got.Number != want.Number:
		return errors.New("it is another line")
	case start < 0 || start > len(want.Text) || !strings.HasPrefix(want.Text[start:], got.Text):
		return errors.New("the text differs")
	case len(want.Text) <= longestLine && got.Text != want.Text:
		return errors.New("a short line was cut")
	case len(got.Text) > longestLine:
		return errors.New("a long line wasn't cut")
	case first[0] < start || first[0] > end:
		return errors.New("the window misses the first match")
	}
	for i, span := range got.Ranges {
		if span[0] > span[1] || i > 0 && span[0] < got.Ranges[i-1][1] {
			return errors.New("the ranges overlap or are out of order")
		}
	}
	var inWindow [][2]int
	for _, span := range want.Ranges {
		inWindow = append(inWindow, [2]int{span[0] - start, min(span[1], end) - start})
	}
	// A window may or may not mark a match that begins just where it ends.
	outside := func(span [2]int) bool { return end < len(want.Text) && span[0] >= len(got.Text) }
	if !slices.Equal(slices.DeleteFunc(union(got.Ranges), outside), slices.DeleteFunc(inWindow, outside)) {
		return errors.New("the ranges differ")
	}
	return nil
}

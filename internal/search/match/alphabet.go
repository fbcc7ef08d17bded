package match

import (
	"regexp/syntax"
	"slices"
	"unicode"
	"unicode/utf8"
)

// The first columns of a DFA's table.
const (
	// Column 0 is never filled in. Bytes outside ASCII are in it, and so leave the fast loop.
	_ = iota
	// columnEnd is the end of the text, or of the line for a pattern that works per line.
	columnEnd
	firstRuneColumn
)

// alphabet groups the characters that a program can't tell apart into columns.
//
// The DFA steps over characters, not over UTF-8 bytes. That needs no second compiler, and
// \pL costs one column, not hundreds of states. The price is a slower step outside ASCII.
type alphabet struct {
	byByte [256]uint16
	// Interval i runs from starts[i] to the next start, and is in columns[i].
	starts  []rune
	columns []uint16
	// examples has a character of each column, and -1 for columnEnd.
	examples []rune
}

var (
	newlineRanges = []rune{'\n', '\n'}
	wordRanges    = []rune{'0', '9', 'A', 'Z', '_', '_', 'a', 'z'}
)

func newAlphabet(prog *syntax.Prog, multiline bool) *alphabet {
	sets := characterSets(prog)
	a := &alphabet{starts: make([]rune, 1, 128), examples: make([]rune, firstRuneColumn, 32)}
	for _, ranges := range sets {
		for i := 0; i < len(ranges); i += 2 {
			a.starts = append(a.starts, ranges[i], ranges[i+1]+1)
		}
	}
	slices.Sort(a.starts)
	a.starts = slices.Compact(a.starts)

	groups, count := a.group(sets)
	columnOf := make([]uint16, count)
	a.columns = make([]uint16, len(a.starts))
	a.examples[columnEnd] = -1
	for i, group := range groups {
		if columnOf[group] == 0 {
			columnOf[group] = uint16(len(a.examples))
			a.examples = append(a.examples, a.starts[i])
		}
		a.columns[i] = columnOf[group]
	}
	for c, i := rune(0), 0; c < utf8.RuneSelf; c++ {
		if i+1 < len(a.starts) && a.starts[i+1] == c {
			i++
		}
		a.byByte[c] = a.columns[i]
	}
	if !multiline {
		a.byByte['\n'] = columnEnd
	}
	return a
}

// characterSets lists, as ranges, each set that the program tests a character against.
func characterSets(prog *syntax.Prog) [][]rune {
	sets := append(make([][]rune, 0, len(prog.Inst)+1), newlineRanges)
	seen := map[*rune]bool{} // the copies of a repeat share their ranges
	hasEdges := false
	singles := make([]rune, 0, 4*len(prog.Inst))
	for _, inst := range prog.Inst {
		switch {
		case inst.Op == syntax.InstEmptyWidth && syntax.EmptyOp(inst.Arg)&(syntax.EmptyWordBoundary|syntax.EmptyNoWordBoundary) != 0:
			sets = append(sets, wordRanges)
		case inst.Op == syntax.InstEmptyWidth && syntax.EmptyOp(inst.Arg)&(noWordBehind|noWordAhead) != 0 && !hasEdges:
			hasEdges = true
			sets = append(sets, wideWordRanges())
		case len(inst.Rune) == 1:
			r, first := inst.Rune[0], len(singles)
			singles = append(singles, r, r)
			if syntax.Flags(inst.Arg)&syntax.FoldCase != 0 {
				for v := unicode.SimpleFold(r); v != r; v = unicode.SimpleFold(v) {
					singles = append(singles, v, v)
				}
			}
			sets = append(sets, singles[first:])
		case len(inst.Rune) > 1 && !seen[&inst.Rune[0]]:
			seen[&inst.Rune[0]] = true
			sets = append(sets, inst.Rune)
		}
	}
	return sets
}

// group numbers the intervals so that two share a number only if every set holds both
// or neither. Each set splits the groups that it touches. The numbers are below count.
func (a *alphabet) group(sets [][]rune) (groups []int32, count int) {
	groups = make([]int32, len(a.starts))
	// movedTo[g] is where the current set's part of g went, if it is firstNew or more.
	movedTo := make([]int32, 1, 2*len(sets))
	for _, ranges := range sets {
		firstNew := int32(len(movedTo))
		for r := 0; r < len(ranges); r += 2 {
			for i, _ := slices.BinarySearch(a.starts, ranges[r]); a.starts[i] <= ranges[r+1]; i++ {
				if movedTo[groups[i]] < firstNew {
					movedTo[groups[i]] = int32(len(movedTo))
					movedTo = append(movedTo, 0)
				}
				groups[i] = movedTo[groups[i]]
			}
		}
	}
	return groups, len(movedTo)
}

// first returns the column and width of the character that text starts with.
func (a *alphabet) first(text []byte) (column uint32, width int) {
	switch {
	case len(text) == 0:
		return columnEnd, 0
	case text[0] < utf8.RuneSelf:
		return uint32(a.byByte[text[0]]), 1
	}
	r, width := utf8.DecodeRune(text)
	return a.column(r), width
}

// last is first for the character that text ends with.
func (a *alphabet) last(text []byte) (column uint32, width int) {
	switch {
	case len(text) == 0:
		return columnEnd, 0
	case text[len(text)-1] < utf8.RuneSelf:
		return uint32(a.byByte[text[len(text)-1]]), 1
	}
	r, width := utf8.DecodeLastRune(text)
	return a.column(r), width
}

func (a *alphabet) column(r rune) uint32 {
	i, found := slices.BinarySearch(a.starts, r)
	if !found {
		i--
	}
	return uint32(a.columns[i])
}

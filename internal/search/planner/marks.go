package planner

import (
	"bytes"
	"fmt"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Mark is a property of a line: that it has a run of one of runClasses, at least as long as one of
// runLengths. Marks are part of the segment format.
type Mark uint8

const (
	// Unusual marks a line with a carriage return, a form feed, the Kelvin sign or a long s.
	// Those are so rare that a plan does better to admit all such lines than to spell them out.
	Unusual = Mark(len(runClasses) * len(runLengths))
	// Marks is the number of marks.
	Marks = Unusual + 1

	longestRun = 128
)

// runLengths are in bytes. They include the usual lengths of tokens, and one more than those of 32 and 64 bits in hex.
var runLengths = [...]int{1, 4, 8, 9, 12, 16, 17, 20, 24, 28, 32, 33, 36, 40, 48, 64, 80, longestRun}

// runClasses are the kinds of character whose runs are marked. Runs below shortest, a power of two, are too common to be worth it.
var runClasses = [8]struct {
	name     string
	has      func(rune) bool
	shortest int
}{
	{"digits", isDigit, 4},
	{"hex", isHex, 8},
	{"capitals", func(r rune) bool { return isCapital(r) || isDigit(r) }, 8},
	{"alphanumeric", func(r rune) bool { return isAlphanumeric(foldRune(r)) }, 16},
	{"base64", func(r rune) bool { return isAlphanumeric(foldRune(r)) || strings.ContainsRune("+/=_-", r) }, 32},
	{"brackets", func(r rune) bool { return strings.ContainsRune("()[]{}", r) }, 8},
	{"non-ascii", func(r rune) bool { return r >= utf8.RuneSelf }, 1},
	{"line", func(r rune) bool { return r != '\n' }, longestRun},
}

const nonASCII = 6 // in runClasses

func markOf(class, step int) Mark { return Mark(class*len(runLengths) + step) }

// classBytes has, for each byte, eight bits set for each class with a character that it may be part of.
// longEnough has the bits that only a count of shortest or more can have.
var classBytes, longEnough = func() (table [256]uint64, longEnough uint64) {
	for c, class := range runClasses {
		for b := range table {
			if class.has(rune(b)) {
				table[b] |= 0xff << (8 * c)
			}
		}
		if class.has('\u212A') {
			for _, b := range []byte("\u212A\u017F") {
				table[b] |= 0xff << (8 * c)
			}
		}
		longEnough |= uint64(uint8(-class.shortest)) << (8 * c)
	}
	return table, longEnough
}()

// longestRuns measures each class's longest run, up to longestRun. One below the class's shortest may count as 0.
func longestRuns(text []byte) (longest [len(runClasses)]uint8) {
	// Each byte of lengths counts one class's current run. It stops at 128, so it never carries into the next.
	const ones = 0x0101010101010101
	var lengths uint64
	note := func(ended uint64) {
		for c := range longest {
			longest[c] = max(longest[c], uint8(ended>>(8*c)))
		}
	}
	for _, b := range text {
		classes := classBytes[b]
		if lengths&^classes&longEnough != 0 {
			note(lengths)
		}
		lengths = (lengths + ones&^(lengths>>7)) & classes
	}
	note(lengths)
	return longest
}

// AppendMarks appends the marks of some lines of text, and maybe others.
func AppendMarks(dst []Mark, text []byte) []Mark {
	longest := longestRuns(text)
	for c, class := range runClasses {
		for step := 0; step < len(runLengths) && runLengths[step] <= int(longest[c]); step++ {
			if runLengths[step] >= class.shortest {
				dst = append(dst, markOf(c, step))
			}
		}
	}
	if bytes.IndexByte(text, '\r') >= 0 || bytes.IndexByte(text, '\f') >= 0 || longest[nonASCII] > 0 && FoldShortens(text) {
		dst = append(dst, Unusual)
	}
	return dst
}

var markPlans = func() (plans [Marks]*Plan) {
	for c, class := range runClasses {
		for step, length := range runLengths {
			mark := markOf(c, step)
			plans[mark] = &Plan{Op: Literal, Kind: Marked, Mark: mark, Literal: fmt.Sprintf("%s{%d}", class.name, length)}
		}
	}
	plans[Unusual] = &Plan{Op: Literal, Kind: Marked, Mark: Unusual, Literal: "unusual"}
	return plans
}()

// classSet has a bit for each of runClasses.
type classSet uint8

// asciiClasses holds the classes that each character is in.
var asciiClasses = func() (table [utf8.RuneSelf]classSet) {
	for r := range table {
		table[r] = classesByTest(rune(r))
	}
	return table
}()

func classesByTest(r rune) (set classSet) {
	for c, class := range runClasses {
		if class.has(r) {
			set |= 1 << c
		}
	}
	return set
}

func classesOf(r rune) classSet {
	if r < utf8.RuneSelf {
		return asciiClasses[r]
	}
	return classesByTest(r)
}

// runs bounds from below the runs of one class in every match of a regex, up to longestRun.
type runs struct {
	// whole means that a match has nothing else. The three lengths are then the same.
	whole                bool
	first, last, longest uint8
}

type runsByClass [len(runClasses)]runs

// runsOfOne describes a character that is in a set of classes.
func runsOfOne(set classSet) (each runsByClass) {
	for c := range each {
		if set>>c&1 != 0 {
			each[c] = runs{true, 1, 1, 1}
		}
	}
	return each
}

// runsOfNothing describes the empty string.
var runsOfNothing = func() (each runsByClass) {
	for c := range each {
		each[c].whole = true
	}
	return each
}()

func (x *runsByClass) followBy(next runsByClass) {
	for c, y := range next {
		seam := uint8(min(int(x[c].last)+int(y.first), longestRun))
		both := runs{x[c].whole && y.whole, x[c].first, y.last, max(x[c].longest, seam, y.longest)}
		if x[c].whole {
			both.first = seam
		}
		if y.whole {
			both.last = seam
		}
		x[c] = both
	}
}

func (x *runsByClass) allow(other runsByClass) {
	for c, y := range other {
		x[c] = runs{x[c].whole && y.whole, min(x[c].first, y.first), min(x[c].last, y.last), min(x[c].longest, y.longest)}
	}
}

func runsOf(re *syntax.Regexp, multiline bool) runsByClass {
	result := runsOfNothing
	switch re.Op {
	case syntax.OpLiteral:
		for _, r := range re.Rune {
			set := classesOf(r)
			for v := unicode.SimpleFold(r); v != r && re.Flags&syntax.FoldCase != 0; v = unicode.SimpleFold(v) {
				set &= classesOf(v)
			}
			result.followBy(runsOfOne(set))
		}
	case syntax.OpCharClass:
		return runsOfOne(classesOfAll(re.Rune, multiline))
	case syntax.OpAnyChar:
		return runsOfOne(classesOfAll([]rune{0, unicode.MaxRune}, multiline))
	case syntax.OpAnyCharNotNL:
		return runsOfOne(classesOfAll([]rune{0, unicode.MaxRune}, false))
	case syntax.OpCapture, syntax.OpConcat:
		for _, sub := range re.Sub {
			result.followBy(runsOf(sub, multiline))
		}
	case syntax.OpAlternate:
		result = runsOf(re.Sub[0], multiline)
		for _, sub := range re.Sub[1:] {
			result.allow(runsOf(sub, multiline))
		}
	case syntax.OpStar, syntax.OpQuest:
		result.allow(runsOf(re.Sub[0], multiline))
	case syntax.OpPlus:
		return runsOf(re.Sub[0], multiline)
	case syntax.OpRepeat:
		one := runsOf(re.Sub[0], multiline)
		if re.Min == 0 {
			result.allow(one)
		}
		for range min(re.Min, longestRun) {
			result.followBy(one)
		}
	}
	return result
}

// classesOfAll returns the classes that hold every character of some ranges. A newline counts only if multiline.
func classesOfAll(ranges []rune, multiline bool) classSet {
	set := ^classSet(0)
	for i := 0; i < len(ranges); i += 2 {
		first, last := ranges[i], ranges[i+1]
		// Beyond ASCII, only two characters differ from the rest, and they are in more classes and not neighbours.
		for r := first; r <= min(last, max(first, utf8.RuneSelf)+1); r++ {
			if r != '\n' || multiline {
				set &= classesOf(r)
			}
		}
	}
	return set
}

// planRuns requires a mark for each long run that a match must have.
func planRuns(re *syntax.Regexp, multiline bool) *Plan {
	var plans []*Plan
	if re.Op == syntax.OpAlternate { // Its branches may have runs of different classes.
		for _, sub := range re.Sub {
			plans = append(plans, planRuns(sub, multiline))
		}
		return join(Or, plans...)
	}
	for c, found := range runsOf(re, multiline) {
		if int(found.longest) >= runClasses[c].shortest {
			longer, _ := slices.BinarySearch(runLengths[:], int(found.longest)+1)
			plans = append(plans, markPlans[markOf(c, longer-1)])
		}
	}
	return join(And, plans...)
}

package planner

import (
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"

	"github.com/spur-search/spur/internal/search/query"
)

const (
	// MaxLiterals bounds a plan. It is the most that a query can list, at 3 bytes and a bar each.
	MaxLiterals = query.MaxLength / 4

	// narrowSet is how many spellings a stretch of a regex may multiply into. Each is a
	// lookup in every segment. It fits four letters of Cyrillic in either case.
	narrowSet = 16
	// wideSet is the limit for a second try, where the alternative is to read everything.
	// It fits \d-\d and ab\w.
	wideSet = 128
	// maxSetBytes lets a common prefix be put back on every branch of the longest alternation.
	maxSetBytes = 2 * query.MaxLength
	// fewVariants is the largest class that is always worth a lookup for each member, as in ['"].
	fewVariants = 3
	// selective is the length of the index's longest grams. A literal that long gains
	// little from one more character.
	selective = 6
	// maxCopies bounds how far a repeat is written out. Further copies add no new gram.
	maxCopies = selective
)

// For plans a pattern. The plan may share nodes with others, so callers must not change it.
func For(p *query.Pattern) *Plan {
	plan := analyzer{multiline: p.Multiline, maxSet: narrowSet}.analyze(p.Regexp).plan()
	if plan.Op == All {
		plan = analyzer{multiline: p.Multiline, maxSet: wideSet}.analyze(p.Regexp).plan()
	}
	return bound(plan)
}

// facts are true of the folded form of every match of a regex.
type facts struct {
	// If exact, each match is one of prefix's strings, suffix is the same, and inner is All.
	exact bool
	// Each match starts with a string of prefix, and ends with one of suffix. They stay
	// out of inner while a neighbour may still lengthen them.
	prefix, suffix edge
	inner          *Plan
}

// edge is a set of strings. An empty set means that nothing matches.
type edge struct {
	strings []string
	// implied means that inner already says all that these strings do.
	implied bool
}

var (
	// openEdge holds only the empty string, so it is true of anything.
	openEdge = edge{strings: []string{""}}
	anything = facts{prefix: openEdge, suffix: openEdge, inner: all}
	empty    = exactly("")
)

func exactly(set ...string) facts {
	return facts{exact: true, prefix: edge{strings: set}, suffix: edge{strings: set}, inner: all}
}

func (f facts) plan() *Plan {
	if f.exact {
		return f.prefix.plan()
	}
	return join(And, f.prefix.plan(), f.inner, f.suffix.plan())
}

func (e edge) plan() *Plan {
	if e.implied || len(e.strings) > 0 && shortest(e.strings) < MinLiteral {
		return all
	}
	if len(e.strings) == 1 {
		return substring(e.strings[0])
	}
	plans := make([]*Plan, len(e.strings))
	for i, s := range e.strings {
		plans[i] = substring(s)
	}
	return join(Or, plans...)
}

// substring requires s. No gram crosses a newline, so each of its lines stands alone.
func substring(s string) *Plan {
	if strings.Contains(s, "\n") {
		var lines []*Plan
		for line := range strings.SplitSeq(s, "\n") {
			lines = append(lines, substring(line))
		}
		return join(And, lines...)
	}
	if len(s) < MinLiteral {
		return all
	}
	return &Plan{Op: Literal, Literal: s}
}

type analyzer struct {
	multiline bool
	maxSet    int
}

func (a analyzer) analyze(re *syntax.Regexp) facts {
	switch re.Op {
	case syntax.OpNoMatch:
		return exactly()
	case syntax.OpAnyChar, syntax.OpAnyCharNotNL, syntax.OpStar:
		return anything
	case syntax.OpLiteral:
		return a.literal(re.Rune, re.Flags&syntax.FoldCase != 0)
	case syntax.OpCharClass:
		return a.class(re.Rune)
	case syntax.OpCapture:
		return a.analyze(re.Sub[0])
	case syntax.OpQuest:
		return a.repeat(re.Sub[0], 0, 1)
	case syntax.OpPlus:
		return a.repeat(re.Sub[0], 1, -1)
	case syntax.OpRepeat:
		return a.repeat(re.Sub[0], re.Min, re.Max)
	case syntax.OpConcat:
		result := empty
		for _, sub := range re.Sub {
			result = a.concat(result, a.analyze(sub))
		}
		return result
	case syntax.OpAlternate:
		branches := make([]facts, len(re.Sub))
		for i, sub := range re.Sub {
			branches[i] = a.analyze(sub)
		}
		return alternate(branches...)
	default: // ^, $, \b and the like match the empty string
		return empty
	}
}

// literal keeps each run of characters that have one folded spelling as one string.
func (a analyzer) literal(runes []rune, ignoreCase bool) facts {
	if !a.multiline && slices.Contains(runes, '\n') {
		return exactly()
	}
	result, start := empty, 0
	for i, r := range runes {
		if !ignoreCase || OneSpelling(r) {
			continue
		}
		variants := []string{string(r)}
		for v := unicode.SimpleFold(r); v != r; v = unicode.SimpleFold(v) {
			variants = append(variants, string(v))
		}
		slices.Sort(variants)
		result = a.concat(a.concat(result, folded(runes[start:i])), exactly(variants...))
		start = i + 1
	}
	return a.concat(result, folded(runes[start:]))
}

func folded(runes []rune) facts { return exactly(strings.Map(foldRune, string(runes))) }

func (a analyzer) class(ranges []rune) facts {
	size := 0
	for i := 0; i < len(ranges); i += 2 {
		size += int(ranges[i+1]-ranges[i]) + 1
	}
	if size > 3*a.maxSet { // at most three characters fold to one
		return anything
	}
	var set []string
	for i := 0; i < len(ranges); i += 2 {
		for r := ranges[i]; r <= ranges[i+1]; r++ {
			if r != '\n' || a.multiline {
				set = append(set, string(foldRune(r)))
			}
		}
	}
	if set = distinct(set); len(set) > a.maxSet {
		return anything
	}
	return exactly(set...)
}

// repeat relies on this: a match of k or more copies starts with k, and ends with k.
func (a analyzer) repeat(re *syntax.Regexp, least, most int) facts {
	switch {
	case least == 0 && most == 1:
		return alternate(a.analyze(re), empty)
	case least == 0:
		return anything
	}
	one := a.analyze(re)
	if least != most && a.maxSet == narrowSet && one.exact && isClass(one.prefix.strings) {
		return anything // \s+ would turn each of its neighbours into four lookups
	}
	result := one
	for range min(least, maxCopies) - 1 {
		result = a.concat(result, one)
	}
	result.exact = result.exact && least == most && least <= maxCopies
	return result
}

func (a analyzer) concat(x, y facts) facts {
	switch {
	case x.exact && isOpen(x.prefix.strings):
		return y
	case y.exact && isOpen(y.prefix.strings):
		return x
	}
	result := facts{prefix: x.prefix, suffix: y.suffix}
	seam, ok := a.cross(x.suffix, y.prefix)
	switch {
	case !ok:
		// An exact side's strings live on as the result's edge.
		left, right := all, all
		if !x.exact {
			left = x.suffix.plan()
		}
		if !y.exact {
			right = y.prefix.plan()
		}
		result.inner = join(And, x.inner, left, right, y.inner)
	case x.exact && y.exact:
		return exactly(seam.strings...)
	case x.exact:
		result.prefix, result.inner = seam, y.inner
	case y.exact:
		result.suffix, result.inner = seam, x.inner
	default:
		result.inner = join(And, x.inner, seam.plan(), y.inner)
	}
	return result
}

// cross joins every string of x to every string of y, if that is worth its lookups.
func (a analyzer) cross(x, y edge) (edge, bool) {
	xs, ys := x.strings, y.strings
	switch {
	case isOpen(xs):
		return y, true
	case isOpen(ys):
		return x, true
	case len(xs)*len(ys) > max(a.maxSet, len(xs), len(ys)) && !needEachOther(xs, ys),
		totalBytes(xs)*len(ys)+totalBytes(ys)*len(xs) > maxSetBytes,
		isClass(xs) && shortest(ys) >= selective,
		isClass(ys) && shortest(xs) >= selective:
		return edge{}, false
	}
	set := make([]string, 0, len(xs)*len(ys))
	for _, left := range xs {
		for _, right := range ys {
			set = append(set, left+right)
		}
	}
	return edge{strings: distinct(set)}, true
}

// needEachOther reports whether neither set can be looked up alone, and one is tiny. The
// parser causes this when it factors a first letter such as ж, in either case, out of many words.
func needEachOther(xs, ys []string) bool {
	return max(shortest(xs), shortest(ys)) < MinLiteral && min(len(xs), len(ys)) <= fewVariants
}

func alternate(branches ...facts) facts {
	var prefixes, suffixes []string
	exact := true
	for _, b := range branches {
		prefixes = append(prefixes, b.prefix.strings...)
		exact = exact && b.exact
	}
	if exact {
		return exactly(distinct(prefixes)...)
	}
	// The plan keeps each branch's parts together, which says more than the two unions do.
	plans := make([]*Plan, len(branches))
	for i, b := range branches {
		suffixes = append(suffixes, b.suffix.strings...)
		plans[i] = b.plan()
	}
	return facts{prefix: impliedEdge(prefixes), suffix: impliedEdge(suffixes), inner: join(Or, plans...)}
}

func impliedEdge(set []string) edge {
	if slices.Contains(set, "") {
		return openEdge
	}
	return edge{strings: distinct(set), implied: true}
}

func distinct(set []string) []string {
	slices.Sort(set)
	return slices.Compact(set)
}

func isOpen(set []string) bool { return len(set) == 1 && set[0] == "" }

// isClass reports whether a set is more than a few strings of at most one byte.
func isClass(set []string) bool { return len(set) > fewVariants && totalBytes(set) <= len(set) }

func totalBytes(set []string) int {
	total := 0
	for _, s := range set {
		total += len(s)
	}
	return total
}

func shortest(set []string) int {
	length := maxSetBytes
	for _, s := range set {
		length = min(length, len(s))
	}
	return length
}

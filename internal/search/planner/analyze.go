package planner

import (
	"regexp/syntax"
	"slices"
	"unicode"
	"unicode/utf8"

	"github.com/spur-search/spur/internal/search/query"
)

const (
	// MaxLiterals bounds a plan. It is the most that a query can list, at 3 bytes and a bar each.
	MaxLiterals = query.MaxLength / 4

	// narrowSet bounds the alternative strings that one stretch of a regex may expand into. Each costs
	// a lookup in every segment. It allows four Cyrillic letters in either case.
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
	if isPlainLiteral(p.Regexp) {
		return foldedView.require(foldedView.spell(p.Regexp.Rune))
	}
	a := analyzer{view: &foldedView, multiline: p.Multiline, maxSet: narrowSet}
	plan := a.plan(a.analyze(p.Regexp))
	if plan.Op == All {
		a.maxSet = wideSet
		plan = a.plan(a.analyze(p.Regexp))
	}
	return bound(plan)
}

// isPlainLiteral reports one that has a single folded spelling and no newline. Most patterns are such, and need no analysis.
func isPlainLiteral(re *syntax.Regexp) bool {
	return re.Op == syntax.OpLiteral && !slices.ContainsFunc(re.Rune, func(r rune) bool { return r == '\n' || r >= utf8.RuneSelf })
}

// facts are true of every match of a regex, as a view spells it.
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

// isJust reports whether s is the only match.
func (f facts) isJust(s string) bool {
	return f.exact && len(f.prefix.strings) == 1 && f.prefix.strings[0] == s
}

type analyzer struct {
	*view
	multiline bool
	maxSet    int
}

func (a analyzer) plan(f facts) *Plan {
	if f.exact {
		return a.planEdge(f.prefix)
	}
	return join(And, a.planEdge(f.prefix), f.inner, a.planEdge(f.suffix))
}

func (a analyzer) planEdge(e edge) *Plan {
	if e.implied || len(e.strings) > 0 && shortest(e.strings) < a.minLength {
		return all
	}
	if len(e.strings) == 1 {
		return a.require(e.strings[0])
	}
	plans := make([]*Plan, len(e.strings))
	for i, s := range e.strings {
		plans[i] = a.require(s)
	}
	return join(Or, plans...)
}

func (a analyzer) analyze(re *syntax.Regexp) facts {
	switch re.Op {
	case syntax.OpNoMatch:
		return exactly()
	case syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return anything
	case syntax.OpStar:
		return a.repeat(re.Sub[0], 0, -1)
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
		return a.alternate(branches...)
	case syntax.OpBeginLine, syntax.OpEndLine, syntax.OpBeginText, syntax.OpEndText, syntax.OpWordBoundary:
		return exactly(a.boundary)
	default:
		return empty
	}
}

// literal keeps each run of characters that have one spelling as one string.
func (a analyzer) literal(runes []rune, ignoreCase bool) facts {
	if !a.multiline && slices.Contains(runes, '\n') {
		return exactly()
	}
	result, start := empty, 0
	for i, r := range runes {
		if !ignoreCase || a.oneSpelling(r) {
			continue
		}
		variants := []string{string(a.symbol(r))}
		for v := unicode.SimpleFold(r); v != r; v = unicode.SimpleFold(v) {
			variants = append(variants, string(a.symbol(v)))
		}
		result = a.concat(a.concat(result, exactly(a.spell(runes[start:i]))), exactly(distinct(variants)...))
		start = i + 1
	}
	return a.concat(result, exactly(a.spell(runes[start:])))
}

func (a analyzer) class(ranges []rune) facts {
	var symbols []rune
	for i := 0; i < len(ranges); i += 2 {
		first, last := ranges[i], ranges[i+1]
		if a.asciiOnly {
			first, last = min(first, utf8.RuneSelf), min(last, utf8.RuneSelf)
		}
		for r := first; r <= last; r++ {
			symbol := a.symbol(r)
			if r == '\n' && !a.multiline || slices.Contains(symbols, symbol) {
				continue
			}
			if len(symbols) == a.maxSet {
				return anything
			}
			symbols = append(symbols, symbol)
		}
	}
	if (a.kind == Shape || a.kind == Outline) && slices.Contains(symbols, noShape) {
		return anything
	}
	set := make([]string, len(symbols))
	for i, symbol := range symbols {
		set[i] = string(symbol)
	}
	return exactly(distinct(set)...)
}

// repeat relies on this: a match of k or more copies starts with k, and ends with k.
func (a analyzer) repeat(re *syntax.Regexp, least, most int) facts {
	if least == 0 && most != 1 && a.squeezed == "" {
		return anything
	}
	one := a.analyze(re)
	squeezed := a.squeezed != "" && one.isJust(a.squeezed)
	switch {
	case least == 0 && (most == 1 || squeezed):
		return a.alternate(one, empty)
	case least == 0:
		return anything
	case squeezed:
		return one
	}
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
			left = a.planEdge(x.suffix)
		}
		if !y.exact {
			right = a.planEdge(y.prefix)
		}
		result.inner = join(And, x.inner, left, right, y.inner)
	case x.exact && y.exact:
		return exactly(seam.strings...)
	case x.exact:
		result.prefix, result.inner = seam, y.inner
	case y.exact:
		result.suffix, result.inner = seam, x.inner
	default:
		result.inner = join(And, x.inner, a.planEdge(seam), y.inner)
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
			set = append(set, a.joined(left, right))
		}
	}
	return edge{strings: distinct(set)}, true
}

// needEachOther reports whether neither set of strings is long enough to look up alone, and one of
// them is tiny. That happens when the regex parser factors a common first letter, such as ж in
// either case, out of many words.
func needEachOther(xs, ys []string) bool {
	return max(shortest(xs), shortest(ys)) < MinLiteral && min(len(xs), len(ys)) <= fewVariants
}

func (a analyzer) alternate(branches ...facts) facts {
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
		plans[i] = a.plan(b)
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

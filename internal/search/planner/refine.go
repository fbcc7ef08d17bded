package planner

import (
	"regexp/syntax"
	"slices"

	"github.com/spur-search/spur/internal/search/query"
)

const (
	// maxGaps is how many of a regex's \s+ and \s* are planned for each width. Each triples
	// the cases, so they are taken two neighbours at a time.
	maxGaps = 5
	// maxRefinement bounds the literals that one view adds.
	maxRefinement = 64
)

// Refine plans what For leaves out: whole words, the width of white space, capitals, the shapes
// of numbers, and long runs of one kind of character. Text that matches satisfies both plans.
func Refine(p *query.Pattern) *Plan {
	in := func(v *view) *Plan {
		a := analyzer{view: v, multiline: p.Multiline, maxSet: narrowSet}
		plan, _ := prune(a.plan(a.analyzeGaps(p.Regexp)), maxRefinement)
		return plan
	}
	plans := []*Plan{planRuns(p.Regexp, p.Multiline)}
	if hasPart(p.Regexp, hasDigit) {
		plans = append(plans, in(&shapeView), in(&outlineView))
	}
	if hasPart(p.Regexp, hasExactCapital) {
		plans = append(plans, in(&casedView))
	}
	if p.Regexp.Op == syntax.OpLiteral { // Its grams already say what is next to its words.
		return join(And, plans...)
	}
	usual := all
	if hasPart(p.Regexp, isFoldedLiteral) {
		usual = in(&anyCaseWordView)
	} else {
		plans = append(plans, in(&wordView))
	}
	if hasPart(p.Regexp, isSpaceClass) {
		usual = join(And, usual, in(&spacedView))
	}
	return join(And, append(plans, join(Or, usual, markPlans[Unusual]))...)
}

func hasPart(re *syntax.Regexp, is func(*syntax.Regexp) bool) bool {
	return is(re) || slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return hasPart(sub, is) })
}

// hasDigit looks at a literal's characters, or at the ends of a class's ranges.
func hasDigit(re *syntax.Regexp) bool { return slices.ContainsFunc(re.Rune, isDigit) }

func hasExactCapital(re *syntax.Regexp) bool {
	return re.Op == syntax.OpLiteral && !isFoldedLiteral(re) && slices.ContainsFunc(re.Rune, isCapital)
}

func isFoldedLiteral(re *syntax.Regexp) bool {
	return re.Op == syntax.OpLiteral && re.Flags&syntax.FoldCase != 0
}

func isSpaceClass(re *syntax.Regexp) bool {
	return re.Op == syntax.OpCharClass && slices.Contains(re.Rune, ' ')
}

// analyzeGaps is analyze that, in the view of spaces, plans a regex's outermost gaps apart for each width:
// a\s+b is "a b", or else has both "a  " and "  b".
func (a analyzer) analyzeGaps(re *syntax.Regexp) facts {
	if a.kind != Spaced || re.Op != syntax.OpAlternate && re.Op != syntax.OpConcat {
		return a.analyze(re)
	}
	if re.Op == syntax.OpAlternate {
		branches := make([]facts, len(re.Sub))
		for i, sub := range re.Sub {
			branches[i] = a.analyzeGaps(sub)
		}
		return a.alternate(branches...)
	}
	gaps := a.gapsIn(re.Sub)
	if len(gaps) == 0 {
		return a.analyze(re)
	}
	windows := make([]*Plan, max(1, len(gaps)-1))
	for i := range windows {
		end := min(i+2, len(gaps))
		windows[i] = a.planGaps(re.Sub, gaps, i, end)
		// Two gaps together say more, unless their cases are too many to keep.
		if end-i == 2 && countUpTo(windows[i], maxRefinement+1) > maxRefinement {
			windows[i] = join(And, a.planGaps(re.Sub, gaps, i, i+1), a.planGaps(re.Sub, gaps, i+1, end))
		}
	}
	return facts{prefix: openEdge, suffix: openEdge, inner: join(And, windows...)}
}

// gapsIn returns the indexes of the first gaps that have some other part on both sides.
func (a analyzer) gapsIn(parts []*syntax.Regexp) (gaps []int) {
	for i := 1; i < len(parts)-1 && len(gaps) < maxGaps; i++ {
		if a.widths(parts[i]) != nil {
			gaps = append(gaps, i)
		}
	}
	return gaps
}

// planGaps plans gaps[first:end] for each width, with the parts around them as far as the next gaps.
func (a analyzer) planGaps(parts []*syntax.Regexp, gaps []int, first, end int) *Plan {
	from, to := 0, len(parts)
	if first > 0 {
		from = gaps[first-1] + 1
	}
	if end < len(gaps) {
		to = gaps[end]
	}
	branches := []facts{empty}
	for i := from; i < to; i++ {
		choices := []facts{a.analyze(parts[i])}
		if slices.Contains(gaps, i) {
			choices = a.widths(parts[i])
		}
		var longer []facts
		for _, branch := range branches {
			for _, choice := range choices {
				longer = append(longer, a.concat(branch, choice))
			}
		}
		branches = longer
	}
	return a.plan(a.alternate(branches...))
}

var (
	twoSpaces = edge{strings: []string{"  "}}
	// gapWidths are no space, one, and more.
	gapWidths = []facts{empty, exactly(" "), {prefix: twoSpaces, suffix: twoSpaces, inner: all}}
)

// widths returns the cases of \s* or \s+, and nil for anything else.
func (a analyzer) widths(re *syntax.Regexp) []facts {
	switch {
	case re.Op != syntax.OpStar && re.Op != syntax.OpPlus, !a.analyze(re.Sub[0]).isJust(" "):
		return nil
	case re.Op == syntax.OpPlus:
		return gapWidths[1:]
	}
	return gapWidths
}

package query

import (
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"
)

// Obstacles is a set of kinds of file that may hold what a person looks for, and still not match.
type Obstacles uint32

// The obstacles.
const (
	// BinarySources have the name of a text file, but aren't searched as text.
	BinarySources Obstacles = 1 << iota
	// LossyFiles aren't UTF-8, so only their ASCII can be found.
	LossyFiles
	// Notebooks hold their code in JSON strings.
	Notebooks
	// CROnlyFiles are one long line.
	CROnlyFiles
)

// Obstacles returns those that could keep this query from a match.
func (q *Query) Obstacles() (all Obstacles) {
	for _, t := range q.Terms {
		if t.Positive && t.Kind.ReadsContent() {
			all |= BinarySources | obstaclesOf(t.Pattern.Regexp)
			if t.Pattern.Multiline {
				all |= Notebooks | CROnlyFiles
			}
		}
	}
	return all
}

func obstaclesOf(re *syntax.Regexp) (all Obstacles) {
	switch re.Op {
	case syntax.OpLiteral:
		if slices.ContainsFunc(re.Rune, func(r rune) bool { return r >= utf8.RuneSelf }) {
			all |= LossyFiles | Notebooks // Some programs write notebooks with \u escapes.
		}
		if strings.ContainsAny(string(re.Rune), "\"\\\t") {
			all |= Notebooks
		}
	case syntax.OpCharClass:
		if wantsNonASCII(re.Rune) {
			all |= LossyFiles | Notebooks
		}
		if hasRune(re.Rune, '"') && !hasRune(re.Rune, '\\') {
			all |= Notebooks
		}
	case syntax.OpBeginLine, syntax.OpEndLine, syntax.OpBeginText, syntax.OpEndText:
		all |= Notebooks | CROnlyFiles
	}
	for _, sub := range re.Sub {
		all |= obstaclesOf(sub)
	}
	return all
}

// wantsNonASCII reports whether a class has characters beyond ASCII, but not the one that invalid bytes read as.
func wantsNonASCII(ranges []rune) bool {
	const longS, kelvin = '\u017f', '\u212a' // Ignoring case adds these to [a-z].
	beyond := slices.ContainsFunc(ranges, func(r rune) bool { return r >= utf8.RuneSelf && r != longS && r != kelvin })
	return beyond && !hasRune(ranges, utf8.RuneError)
}

func hasRune(ranges []rune, r rune) bool {
	for bounds := range slices.Chunk(ranges, 2) {
		if bounds[0] <= r && r <= bounds[1] {
			return true
		}
	}
	return false
}

var obstacleAdvice = []struct {
	obstacle    Obstacles
	hint, lists string
}{
	{LossyFiles, "Some files in scope aren't UTF-8, so only their ASCII text can be found", "is:lossy"},
	{BinarySources, "Some source files in scope are binary (they hold a NUL, as UTF-16 with no byte-order mark does), so only their paths were searched", "is:binary-source"},
	{CROnlyFiles, `Some files in scope end their lines with a lone CR, which ^, $ and \n don't take for a line break`, "is:cr-only"},
	{Notebooks, `Some notebooks in scope store their code as JSON strings, in which " is \" and \ is \\, and each line is quoted`, "path:*.ipynb"},
}

// Explain tells of obstacles that a search found. It suggests a query that lists the first kind.
func (q *Query) Explain(found Obstacles) (advice Advice) {
	var hints []string
	for _, o := range obstacleAdvice {
		if found&o.obstacle == 0 {
			continue
		}
		if len(hints) == 0 {
			advice.Suggestion = q.listing(o.lists)
		}
		hints = append(hints, o.hint+"; "+o.lists+" lists them.")
	}
	advice.Hint = strings.Join(hints, " ")
	return advice
}

// listing gives a query for the files in scope that have a qualifier, or nothing if that would be past a limit.
func (q *Query) listing(qualifier string) string {
	source := strings.TrimSpace(q.scope(q.Root) + " " + qualifier)
	if _, err := Parse(source); err != nil {
		return ""
	}
	return source
}

// scope gives a query for the files that e's qualifiers don't rule out. It is empty if they rule out none.
func (q *Query) scope(e *Expr) string {
	if e.Op == Leaf || e.Op == Not {
		if q.ReadsContent(e) {
			return ""
		}
		return q.format(e, false)
	}
	var parts []string
	for _, kid := range e.Kids {
		part := q.scope(kid)
		if part != "" {
			parts = append(parts, part)
		} else if e.Op == Or {
			return ""
		}
	}
	if e.Op == Or {
		return "(" + strings.Join(parts, " OR ") + ")"
	}
	return strings.Join(parts, " ")
}

// ReadsContent reports whether any term under e reads content.
func (q *Query) ReadsContent(e *Expr) bool {
	if e.Op == Leaf {
		return q.Terms[e.Term].Kind.ReadsContent()
	}
	return slices.ContainsFunc(e.Kids, q.ReadsContent)
}

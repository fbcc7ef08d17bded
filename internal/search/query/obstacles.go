package query

import (
	"regexp/syntax"
	"slices"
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
	// NoDefinitions are sources in a language in which symbol: and uses: find nothing.
	NoDefinitions
	// LFSSources have the name of a text file, and hold only a pointer to Git LFS.
	LFSSources
)

// Obstacles returns those that could keep this query from a match.
func (q *Query) Obstacles() (all Obstacles) {
	for _, t := range q.Terms {
		if !t.Positive || !t.Kind.ReadsContent() {
			continue
		}
		own := obstaclesOf(t.Pattern.Regexp)
		switch {
		case t.Kind == Symbol || t.Kind == Uses: // Its pattern is matched against a name, so its anchors aren't those of a line.
			own = own&LossyFiles | NoDefinitions
		case t.Pattern.Multiline:
			own |= Notebooks
		}
		all |= own | BinarySources | LFSSources
	}
	return all
}

func obstaclesOf(re *syntax.Regexp) (all Obstacles) {
	switch re.Op {
	case syntax.OpLiteral:
		if slices.ContainsFunc(re.Rune, func(r rune) bool { return r >= utf8.RuneSelf }) {
			all |= LossyFiles | Notebooks // Some programs write notebooks with \u escapes.
		}
		if slices.ContainsFunc(re.Rune, func(r rune) bool { return r == '"' || r == '\\' || r == '\t' }) {
			all |= Notebooks
		}
		if slices.Contains(re.Rune, '\n') {
			all |= CROnlyFiles
		}
	case syntax.OpCharClass:
		if hasRune(re.Rune, '\n') && !hasRune(re.Rune, '\r') {
			all |= CROnlyFiles
		}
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

// ReadsContent reports whether any term under e reads content.
func (q *Query) ReadsContent(e *Expr) bool {
	if e.Op == Leaf {
		return q.Terms[e.Term].Kind.ReadsContent()
	}
	return slices.ContainsFunc(e.Kids, q.ReadsContent)
}

package query

import (
	"regexp/syntax"
	"slices"
	"strings"
)

// Literal returns a literal as it was typed. It is not ok for a regex or a glob.
func (p *Pattern) Literal() (literal string, ok bool) { return p.source, p.form == Quoted }

// AsTyped returns a regex's tree with its letters in the case that they were typed in, which Regexp forgets.
func (p *Pattern) AsTyped() *syntax.Regexp { return p.parseInCase(p.source) }

// WithAlternativesApart is AsTyped for reading names, and not for matching. Go's parser makes get[XY] of getX|getY, which an empty
// group after each bar prevents. After a bar that is escaped, quoted or in a class, that adds nothing to any name.
func (p *Pattern) WithAlternativesApart() *syntax.Regexp {
	return p.parseInCase(strings.ReplaceAll(p.source, "|", "|()"))
}

func (p *Pattern) parseInCase(source string) *syntax.Regexp {
	if source == p.source && p.form == Slashed && !p.IgnoresCase() && !strings.Contains(source, "(?") {
		return p.Regexp
	}
	re, err := parseRegex(strings.TrimPrefix(source, "(?i)"), parseFlags(true))
	if err != nil {
		return p.Regexp
	}
	return re
}

// IgnoresCase reports whether any part of the pattern does.
func (p *Pattern) IgnoresCase() bool { return ignoresCase(p.Regexp) }

func ignoresCase(re *syntax.Regexp) bool {
	return re.Flags&syntax.FoldCase != 0 || slices.ContainsFunc(re.Sub, ignoresCase)
}

// HasClassWith reports whether a class of characters in the pattern holds one, as \s and [^a] hold a newline.
func (p *Pattern) HasClassWith(r rune) bool { return hasClassWith(p.Regexp, r) }

func hasClassWith(re *syntax.Regexp, r rune) bool {
	return re.Op == syntax.OpCharClass && hasRune(re.Rune, r) || slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return hasClassWith(sub, r) })
}

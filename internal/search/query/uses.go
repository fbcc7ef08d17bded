package query

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
)

// plainName is a name in any of the languages, with the $ of PHP, the hyphens of a shell and the signs of save!, #tick and ~Pool.
var plainName = regexp.MustCompile(`^[#~]?[a-zA-Z_$[:^ascii:]][\w$\-[:^ascii:]]*[?!]?$`)

// UsesTerm writes the term that finds the uses of a name.
func UsesTerm(name string) string {
	if plainName.MatchString(name) {
		return "uses:" + name
	}
	return "uses:" + Quote(name)
}

// checkUsedName refuses a value of uses: that could never match. Quotes are for the rare names with other punctuation, such as a shell's log::info.
func (p *parser) checkUsedName(t Token) error {
	switch {
	case t.Form == Slashed:
		return p.fault(NotAName, t, "Give the exact name, and join several with OR. A regex by itself searches all text.", "uses: takes no regex")
	case t.Form == Bare && !plainName.MatchString(t.Value), strings.Contains(t.Value, "\n"):
		return p.fault(NotAName, t, "Give the name alone, without its owner or its arguments. To search for text, put the whole term in quotes.",
			"uses: takes one name")
	}
	return nil
}

// usedNamePattern matches wherever a name may be used: as a whole word, in exact case. A 0 may precede it, as in Rust's {:0width$}.
func usedNamePattern(name string) *Pattern {
	p := literalPattern(name, true)
	parts := []*syntax.Regexp{p.Regexp}
	if syntax.IsWordChar(rune(name[0])) {
		zero := &syntax.Regexp{Op: syntax.OpQuest, Sub: []*syntax.Regexp{{Op: syntax.OpLiteral, Rune: []rune{'0'}}}}
		parts = slices.Insert(parts, 0, &syntax.Regexp{Op: syntax.OpWordBoundary}, zero)
	}
	if syntax.IsWordChar(rune(name[len(name)-1])) {
		parts = append(parts, &syntax.Regexp{Op: syntax.OpWordBoundary})
	}
	p.Regexp = &syntax.Regexp{Op: syntax.OpConcat, Sub: parts}
	return p
}

// UsedNames returns the spellings of a Uses term's name.
func (q *Query) UsedNames(t Term) []string { return q.Spellings(t.Pattern.source) }

// CutSign splits off the sign that a name is written with, but that the lexer leaves out of it:
// JavaScript's #tick, C++'s ~Pool, Ruby's @size and @@count, C#'s @class and Rust's r#type.
func CutSign(spelling string) (sign, name string) {
	for _, sign := range []string{"#", "~", "@@", "@", "r#"} {
		if name, hasSign := strings.CutPrefix(spelling, sign); hasSign && name != "" {
			return sign, name
		}
	}
	return "", spelling
}

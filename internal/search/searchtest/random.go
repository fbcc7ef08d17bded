// Package searchtest makes seeded random regexes and texts, and says what Go's regexp
// finds in them. The planner and the matcher are both tested against it.
package searchtest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/query"
)

// The pieces are few, so that random regexes often match random texts. They include the
// characters whose case variants differ in length or number more than two.
var (
	words = []string{
		"a", "b", "k", "s", "ab", "abc", "Key", "key", "ask", "bas", "SAB", "_", "1", "12", " ", "-",
		"\u212A", "\u017F", "é", "É", "σ", "ς", "Σ", "ß", "ẞ", "世", "\uFFFD",
	}
	atoms = []string{
		".", `\w`, `\W`, `\d`, `\s`, `\S`, "[ab]", "[^a]", "[a-s]", "[kéσ]", `\pL`, `\p{Lu}`, `[\s\S]`,
		"^", "$", `\b`, `\B`, `\A`, `\z`, `\n`, `\x0A`, "()",
	}
	repeats = []string{"*", "+", "?", "*?", "+?", "??", "{2}", "{2,}", "{0,2}", "{1,3}", "{1,3}?", "{7}", "{0}"}
	groups  = []string{"(", "(?:", "(?i:", "(?-i:", "(?s:", "(?U:"}
)

func pick(rng *rand.Rand, from []string) string { return from[rng.IntN(len(from))] }

func regex(rng *rand.Rand, depth int) string {
	switch n := rng.IntN(10); {
	case depth == 0 && n < 7:
		return pick(rng, words)
	case depth == 0:
		return pick(rng, atoms)
	case n < 2:
		return regex(rng, 0)
	case n < 6:
		return regex(rng, depth-1) + regex(rng, depth-1)
	case n < 8:
		return pick(rng, groups) + regex(rng, depth-1) + "|" + regex(rng, depth-1) + ")"
	default:
		return "(?:" + regex(rng, depth-1) + ")" + pick(rng, repeats)
	}
}

// Case is a pattern, with Go's own compilation of its source.
type Case struct {
	Query   string
	Pattern *query.Pattern
	Regexp  *regexp.Regexp
}

// NewCase parses a regex both ways.
func NewCase(t testing.TB, source string, exactCase bool) Case {
	flags, setting := "(?mi)", ""
	if exactCase {
		flags, setting = "(?m)", " case:yes"
	}
	text := fmt.Sprintf("/%s/%s", source, setting)
	q, err := query.Parse(text)
	require.NoError(t, err, text)
	return Case{Query: text, Pattern: q.Terms[0].Pattern, Regexp: regexp.MustCompile(flags + source)}
}

// RandomCase makes a random regex.
func RandomCase(t testing.TB, rng *rand.Rand) Case {
	return NewCase(t, regex(rng, rng.IntN(4)), rng.IntN(3) == 0)
}

// RandomText makes a text of up to about size bytes.
func RandomText(rng *rand.Rand, size int) []byte {
	var b strings.Builder
	// Half the texts are ASCII, since the Kelvin sign and the long s turn off fast paths.
	from := words[:16+rng.IntN(2)*(len(words)-16)]
	for word := ""; b.Len() < size && rng.IntN(size) > 0; b.WriteString(word) {
		switch n := rng.IntN(10); {
		case n == 0:
			word = "\n"
		case n > 2:
			word = pick(rng, from)
		}
	}
	return []byte(b.String())
}

// Matches returns the offsets in text of what docs/query-language.md says that the pattern matches.
func (c Case) Matches(text []byte) [][]int {
	var matches [][]int
	if c.Pattern.Multiline {
		for _, m := range c.Regexp.FindAllIndex(text, -1) {
			if m[0] < len(text) || len(text) > 0 && text[len(text)-1] != '\n' {
				matches = append(matches, m)
			}
		}
		return matches
	}
	start := 0
	for line := range bytes.Lines(text) {
		for _, m := range c.Regexp.FindAllIndex(bytes.TrimSuffix(line, []byte("\n")), -1) {
			matches = append(matches, []int{start + m[0], start + m[1]})
		}
		start += len(line)
	}
	return matches
}

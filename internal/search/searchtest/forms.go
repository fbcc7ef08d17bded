package searchtest

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/query"
)

// characters lists a few characters, each with every way in which a literal must find it.
var characters = [][]string{
	{"a"}, {"k"}, {"S"}, {" "}, {"世"}, {"\u212A"},
	{"\u00FC", "u\u0308"},
	{"\u00C9", "E\u0301"},
	{"\u0439", "\u0438\u0306"},
	{"\u304C", "\u304B\u3099"},
	{"\uD55C", "\u1112\u1161\u11AB"},
	{"\u1EC7", "e\u0323\u0302", "\u1EB9\u0302", "\u00EA\u0323"},
}

// RandomLiteral makes a literal in a random mix of composed and decomposed characters,
// and a text with a line for each of several other mixes, among lines that differ.
func RandomLiteral(t testing.TB, rng *rand.Rand) (Case, []byte) {
	word := make([][]string, 1+rng.IntN(12))
	var source strings.Builder
	for i := range word {
		word[i] = characters[rng.IntN(len(characters))]
		source.WriteString("(?:" + strings.Join(word[i], "|") + ")")
	}
	spell := func(word [][]string) string {
		var b strings.Builder
		for _, forms := range word {
			b.WriteString(pick(rng, forms))
		}
		return b.String()
	}
	flags, typed := "(?i)", query.Quote(spell(word))
	if rng.IntN(3) == 0 {
		flags, typed = "", typed+" case:yes"
	}
	q, err := query.Parse(typed)
	require.NoError(t, err, typed)
	var text strings.Builder
	for range 5 {
		text.WriteString(spell(word) + "\n" + strings.ToUpper(spell(word)) + "\n" + spell(word[1:]) + spell(word[:1]) + "\n")
	}
	return Case{Query: typed, Pattern: q.Terms[0].Pattern, Regexp: regexp.MustCompile(flags + source.String())}, []byte(text.String())
}

// RandomGlob makes a glob with braces, and a path that it matches.
func RandomGlob(t testing.TB, rng *rand.Rand) (pattern *query.Pattern, path string) {
	glob, path := globAndPath(rng, 3)
	q, err := query.Parse("path:*" + glob)
	require.NoError(t, err, glob)
	return q.Terms[0].Pattern, "dir/" + path
}

func globAndPath(rng *rand.Rand, depth int) (glob, path string) {
	if depth == 0 {
		pairs := [][2]string{
			{"src", "SRC"}, {".ts", ".ts"}, {"a/b", "a/b"}, {"", ""}, {"*", "any"}, {"?", "é"}, {"x/**/y", "x/m/n/y"}, {"{c}", "{c}"},
			{"pr\u00FCf", "Pru\u0308f"}, {"e\u0301", "\u00C9"},
		}
		pair := pairs[rng.IntN(len(pairs))]
		return pair[0], pair[1]
	}
	left, leftPath := globAndPath(rng, depth-1)
	right, rightPath := globAndPath(rng, rng.IntN(depth))
	if rng.IntN(2) == 0 {
		return left + right, leftPath + rightPath
	}
	return "{" + left + "," + right + "}", pick(rng, []string{leftPath, rightPath})
}

package oracle

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

func mustCompile(t *testing.T, query Query) *Matcher {
	t.Helper()
	m, err := Compile(query)
	require.NoError(t, err)
	return m
}

func TestPrinting(t *testing.T) {
	a, b := Term(OpText, "a"), Term(OpText, `say "hi"`)
	minus := Not(Term(OpGlob, "*.go"))
	minus.Variant = true
	for want, query := range map[string]Query{
		`a "say \"hi\"" OR a`:              {Root: Or(And(a, b), a)},
		`(a OR a) NOT (a a)`:               {Root: And(Or(a, a), Not(And(a, a)))},
		`(a OR -path:*.go) case:yes`:       {Root: Or(a, minus), ExactCase: true},
		`content:/x\/y/ "NOT" NOT (NOT a)`: {Root: And(Regex(OpContent, "x/y"), Term(OpText, "NOT"), Not(Not(a)))},
	} {
		require.Equal(t, want, query.String())
	}
}

func TestLines(t *testing.T) {
	for _, c := range []struct{ raw, regex, want string }{
		{"done\r\ndone", `done$`, "1[[0 4]] 2[[0 4]] "},
		{"a\n\nb\n", `^$`, "2[[0 0]] "},
		{"a =\nb\n", `a\s*=\s*b`, ""},
		{"a =\nb\n", `a\\n|=\sb`, ""},
		{"left,\nright\n", `,\nr`, "1[[4 5]] 2[[0 1]] "},
		{"left,\nright\n", `,\n`, "1[[4 5]] "},
		{"a\n\nb\n", `(?s)a.*b`, "1[[0 1]] 2[[0 0]] 3[[0 1]] "},
		{"\xFF\xFEp\x00o\x00\n\x00", `^po$`, "1[[0 2]] "},
		{"\xEF\xBB\xBF\u212Aey", `^key`, "1[[0 5]] "},
		{"caf\xE9!", `!`, "1[[6 7]] "},
		{"bin\x00ary", `bin`, ""},
	} {
		got := ""
		for _, line := range mustCompile(t, Query{Root: Regex(OpContent, c.regex)}).Lines(Decode(c.raw)) {
			got += fmt.Sprintf("%d%v ", line.Number, line.Ranges)
		}
		require.Equal(t, c.want, got, "%q in %q", c.regex, c.raw)
	}
}

func TestGlobs(t *testing.T) {
	for glob, want := range map[string]bool{
		"*.go": true, "*.g": false, "src/*.go": false, "src/**.go": true, "/x/*": false, "/src/?/*": true,
	} {
		m := mustCompile(t, Query{Root: Term(OpGlob, glob)})
		require.Equal(t, want, m.Matches(Doc{Path: "src/x/main.go", Text: &Text{}}), glob)
	}
}

func TestAdmits(t *testing.T) {
	word, repo := Term(OpText, "word"), Term(OpRepo, "O/a")
	require.True(t, mustCompile(t, Query{Root: And(word, repo)}).Admits("o/a", ""))
	require.False(t, mustCompile(t, Query{Root: And(word, repo)}).Admits("o/b", ""))
	require.True(t, mustCompile(t, Query{Root: Or(word, repo)}).Admits("o/b", ""))
	require.False(t, mustCompile(t, Query{Root: Not(Or(word, Term(OpOrg, "o")))}).Admits("o/b", ""))
}

func TestCompareLines(t *testing.T) {
	long := strings.Repeat("x", 2000) + "hit" + strings.Repeat("y", 2000)
	want := []contract.Line{{Number: 1, Text: long, Ranges: [][2]int{{2000, 2003}}}}
	window := func(start, end int, ranges ...[2]int) error {
		return CompareLines([]contract.Line{{Number: 1, Text: long[start:end], Offset: start, Ranges: ranges}}, want)
	}
	require.NoError(t, window(1900, 2900, [2]int{100, 103}))
	require.ErrorContains(t, window(1900, 2900, [2]int{2000, 2003}), "ranges differ")
	require.ErrorContains(t, window(0, 1000), "misses the first match")
	require.ErrorContains(t, window(0, len(long), [2]int{2000, 2003}), "wasn't cut")
	require.ErrorContains(t, CompareLines(nil, want), "got 0 lines")
}

// A generator whose queries hit nothing, or everything, would let any index pass.
func TestGeneratedQueriesTellFilesApart(t *testing.T) {
	g := NewGenerator(1, 0)
	docs := make([]Doc, 40)
	for i := range docs {
		docs[i] = Doc{Repo: Pick(g, "o/a", "p/b"), Path: g.Path(), Text: Decode(g.Content(8, "mark"))}
	}
	const queries = 400
	telling := 0
	for range queries {
		m, hits := mustCompile(t, g.Query(2, []string{"o/a"})), 0
		for _, doc := range docs {
			if m.Matches(doc) {
				hits++
			}
		}
		if hits > 0 && hits < len(docs) {
			telling++
		}
	}
	require.Greater(t, telling, queries/2)
}

func TestTheBestLinesMustBeShown(t *testing.T) {
	text := Decode("amount\nMOUNT\nmount\nmount point\nmount\nvar mount int\n")
	word, words := Term(OpText, "mount"), And(Term(OpText, "mount"), Term(OpText, "point"))
	for _, c := range []struct {
		query Node
		got   []contract.Line
		want  []int
	}{
		{word, []contract.Line{{Number: 1}, {Number: 2}}, []int{3, 4}},
		{word, []contract.Line{{Number: 3}, {Number: 6, Definition: true}}, []int{3, 6}},
		{word, []contract.Line{{Number: 3}, {Number: 9, Definition: true}}, []int{3, 4}},
		{words, []contract.Line{{Number: 1}, {Number: 2}}, []int{1, 4}},
		{words, []contract.Line{{Number: 4}, {Number: 5}}, []int{3, 4}},
	} {
		var shown []int
		for _, line := range mustCompile(t, Query{Root: c.query}).Shown(text, c.got, 2) {
			shown = append(shown, line.Number)
		}
		require.Equal(t, c.want, shown, c.got)
	}
}

func TestWithUsesOnlyUsesArePreferred(t *testing.T) {
	text := Decode("// p\n// see openWidget p\nvar _ = openWidget\n")
	uses := mustCompile(t, Query{Root: And(Term(OpUses, "openWidget"), Term(OpText, "p"))})
	shown := uses.Shown(text, []contract.Line{{Number: 2}, {Number: 3}}, 2)
	require.Equal(t, []int{1, 3}, []int{shown[0].Number, shown[1].Number})
}

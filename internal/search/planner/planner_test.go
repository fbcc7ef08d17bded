package planner

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/searchtest"
)

func planOf(t testing.TB, text string) *Plan {
	q, err := query.Parse(text)
	require.NoError(t, err)
	return For(q.Terms[0].Pattern)
}

func TestPlans(t *testing.T) {
	for _, c := range [][2]string{
		{`ParseHeaderKeys`, `"parseheaderkeys"`},
		{`ParseHeaderKeys case:yes`, `"parseheaderkeys"`},
		{"\u212Aey\u017F case:yes", `"keys"`},
		{`ab`, `ALL`},
		{`世`, `"世"`},
		{`/És/`, `"És"|"és"`},
		{`/És/ case:yes`, `"És"`},
		{`És`, "\"e\u0301s\"|\"És\"|\"és\""},
		{`És case:yes`, "\"e\u0301s\"|\"És\""},
		{`path:*.{tsx,jsx}`, `".jsx"|".tsx"`},
		{"\"one\ntwo\"", `NONE`},
		{`/[^\x00-\x{10FFFF}]|a\x0Ab/`, `NONE`},
		{`/\w+Error\(/`, `"error("`},
		{`/parse.*Header/`, `"parse" "header"`},
		{`/\bLoad\b/`, `"load"`},
		{`/(tok){2,}/`, `"toktok"`},
		{`/a(tok){2}b/`, `"atoktokb"`},
		{`/a(tok)+b/`, `"atok" "tokb"`},
		{`/x{100}/`, `"xxxxxx"`},
		{`/get(Full)?Name/`, `"getfullname"|"getname"`},
		{`/(pub )?fn main\b/`, `"fn main"`},
		{`/(?i:p.q|pq)/ case:yes`, `ALL`},
		{`/key|class/`, `"class"|"key"`},
		{`/foobar|foobaz|fox/`, `"foobar"|"foobaz"|"fox"`},
		{`/cbs.*mpeg2|read_unsigned/`, `("cbs" "mpeg2")|"read_unsigned"`},
		{`/type\s+network\s+(struct|interface)/`, `"type" "network" ("interface"|"struct")`},
		{`/https?:\/\/[\w.-]+/`, `"http://"|"https://"`},
		{`/\w+@\w+\.(com|org)/`, `".com"|".org"`},
		{`/sha\d/`, `"sha0"|"sha1"|"sha2"|"sha3"|"sha4"|"sha5"|"sha6"|"sha7"|"sha8"|"sha9"`},
		{`/version\d/`, `"version"`},
		{`/if\s+x/`, `"if\t"|"if\f"|"if\r"|"if "`},
		{`/left,\nright/`, `"left," "right"`},
		{`/[0-9a-f]{40}/`, `ALL`},
		{`/foo|.*/`, `ALL`},
		{`path:/src/**/*.go`, `"src/" ".go"`},
	} {
		require.Equal(t, c[1], planOf(t, c[0]).String(), c[0])
	}
}

func TestClassesAreSpelledOutWhenNothingElseIsRequired(t *testing.T) {
	plan := planOf(t, `/\b\d{1,3}\.\d{1,3}\.\d{1,3}\b/`)
	require.Equal(t, Or, plan.Op)
	require.Len(t, plan.Kids, 100)
	require.Equal(t, "0.0", plan.Kids[0].Literal)
}

func holds(p *Plan, folded []byte) bool {
	switch p.Op {
	case Literal:
		return bytes.Contains(folded, []byte(p.Literal))
	case And:
		return !slices.ContainsFunc(p.Kids, func(kid *Plan) bool { return !holds(kid, folded) })
	case Or:
		return slices.ContainsFunc(p.Kids, func(kid *Plan) bool { return holds(kid, folded) })
	default:
		return p.Op == All
	}
}

func requireWellFormed(t *testing.T, p *Plan) {
	for _, kid := range p.Kids {
		require.NotContains(t, []Op{All, None, p.Op}, kid.Op)
		requireWellFormed(t, kid)
	}
	if p.Op == Literal {
		require.GreaterOrEqual(t, len(p.Literal), MinLiteral)
		require.NotContains(t, p.Literal, "\n")
		require.Equal(t, p.Literal, string(Fold(nil, []byte(p.Literal))))
	}
}

// Each match must satisfy the plan by itself, which is more than the index needs.
func TestNoMatchIsExcluded(t *testing.T) {
	tested := 0
	for seed := range uint64(8000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		c := searchtest.RandomCase(t, rng)
		plan := For(c.Pattern)
		requireWellFormed(t, plan)
		if plan.Op == All {
			continue
		}
		weakened, _ := prune(plan, 1+rng.IntN(4))
		text := searchtest.RandomText(rng, 4000)
		for _, m := range c.Matches(text) {
			match := Fold(nil, text[m[0]:m[1]])
			require.True(t, holds(plan, match) && holds(weakened, match), "seed %d: %s matches %q, but its plan is %s", seed, c.Query, match, plan)
			tested++
		}
	}
	require.Greater(t, tested, 5000)
}

func TestLongAlternationsKeepEveryBranch(t *testing.T) {
	for _, letters := range []string{"abcdefghijklmnopqrstuvwxyz", "абвгдежзик"} {
		rng, runes := rand.New(rand.NewPCG(1, 0)), []rune(letters)
		var words []string
		for range 120 {
			word := make([]rune, 3+rng.IntN(12))
			for i := range word {
				word[i] = runes[rng.IntN(len(runes))]
			}
			words = append(words, string(word))
		}
		plan := planOf(t, "/"+strings.Join(words, "|")+"/")
		require.False(t, holds(plan, []byte("0123456789")), letters)
		require.LessOrEqual(t, countUpTo(plan, 1<<30), MaxLiterals)
		for _, word := range words {
			require.True(t, holds(plan, Fold(nil, []byte(strings.ToUpper(word)))), word)
		}
	}
}

func TestPlanSizeIsBounded(t *testing.T) {
	var cyrillic strings.Builder
	for i := range 4000 {
		cyrillic.WriteRune('а' + rune(i*i%31))
	}
	for _, text := range []string{
		cyrillic.String(),
		"/" + strings.Repeat(`\d-\d.`, 1000) + "/",
		"/" + strings.Repeat("(abc|bcd|cde.)", 500) + "/",
		"/" + strings.Repeat("(", 9) + "abc.def|ghi" + strings.Repeat("){2}", 9) + "/",
	} {
		plan := planOf(t, text)
		require.NotEqual(t, All, plan.Op)
		require.LessOrEqual(t, countUpTo(plan, 1<<30), MaxLiterals)
	}
}

func TestFoldAgreesWithUnicode(t *testing.T) {
	for r := range rune(unicode.MaxRune + 1) {
		same := true
		for v := unicode.SimpleFold(r); v != r; v = unicode.SimpleFold(v) {
			same = same && foldRune(v) == foldRune(r)
		}
		if same != OneSpelling(r) {
			require.Failf(t, "OneSpelling is wrong", "%U", r)
		}
	}
	text := []byte("Kelvin \u212A, long \u017F, É")
	for c := range byte(128) {
		text = append(text, c)
	}
	for start := range 7 {
		require.Equal(t, "KEPT"+strings.Map(foldRune, string(text[start:])), string(Fold([]byte("KEPT"), text[start:])))
	}
}

func ExampleExplain() {
	q, _ := query.Parse(`/get(Full)?Name\(/ id lang:go -path:*_test.go`)
	fmt.Print(Explain(q))
	// Output:
	// query: /get(Full)?Name\(/ AND "id" AND language:Go AND NOT path:*_test.go
	// /get(Full)?Name\(/
	//   one line must hold "getfullname("|"getname("
	// "id"
	//   requires no 3 bytes in a row, so the index can't narrow it
	// path:*_test.go
	//   the path must hold "_test.go"
}

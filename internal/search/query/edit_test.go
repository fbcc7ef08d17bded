package query

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/tier"
)

// edited applies an edit such as "require lang:go".
func edited(t *testing.T, src, edit string) (string, error) {
	draft, err := NewDraft(src)
	require.NoError(t, err, src)
	switch verb, filter, _ := strings.Cut(edit, " "); verb {
	case "require":
		require.NoError(t, draft.Require(filter))
	case "allow":
		require.NoError(t, draft.Allow(filter))
	case "remove":
		draft.Remove(filter)
	default:
		draft.SetExactCase(filter == "yes")
	}
	return draft.Text()
}

func TestEditsKeepTheSpelling(t *testing.T) {
	for _, c := range [][3]string{
		{`("return  0" OR zz) lang:c`, "remove lang:c", `("return  0" OR zz)`},
		{`("return  0" OR zz)  lang:c`, "case yes", `("return  0" OR zz)  lang:c case:yes`},
		{`/proc`, "require path:pkg/", `/proc path:pkg/`},
		{`/proc path:a/b pkg/`, "remove path:a/b", `"/proc" pkg/`},
		{`a OR f(`, "require lang:go", `( a OR f( ) lang:go`},
		{`a OR b lang:go`, "remove lang:go", `a OR b lang:go`},
		{`a NOT lang:go`, "allow lang:c", `a NOT lang:go lang:c`},
		{`"a lang:go b"`, "remove lang:go", `"a lang:go b"`},
		{`lang:go AND a`, "remove lang:go", `a`},
		{`language:go a`, "allow lang:c", `( language:go OR lang:c ) a`},
		{`a (repo:a/b OR repo:a/c/d)`, "remove repo:a/b", `a repo:a/c/d`},
		{`a -lang:go`, "allow lang:c", `a -lang:go lang:c`},
		{`a lang:go`, "require lang:go", `a lang:go`},
		{`a case:no`, "case yes", `a case:yes`},
		{`a OR case:yes`, "case no", `a OR case:no`},
		{`case:yes`, "case no", ``},
	} {
		got, err := edited(t, c[0], c[1])
		require.NoError(t, err, c)
		require.Equal(t, c[2], got, c)
	}
}

var (
	editWords = []string{
		"a", "b", "OR", "OR", "AND", "NOT", "(", ")", "(a", "b)", "f(", "f(a,", "(int)x", `"x  y"`, `"x lang:go y"`, `log("a`, `b")`, `x="1  2"`, `it"s`, `a\`,
		"/proc", "pkg/", "/a  b/", "/[/", "//", "/*", "*/", "content:/etc", "path::Path", "case:yes", "case:no", "(lang:c OR lang:go)",
	}
	editFilters = []string{"lang:go", "language:c", "-lang:rust", "repo:a/b", "repo:a/b/c", "org:a", "path:pkg/", "path:/pkg/**", `path:"a  b"`, "path:/^a$/", "path:*.go", "-is:fork"}
)

func randomQuery(random *rand.Rand) string {
	var src strings.Builder
	for range 1 + random.IntN(7) {
		from := editWords
		if random.IntN(4) == 0 {
			from = editFilters
		}
		src.WriteString(from[random.IntN(len(from))])
		src.WriteString([]string{" ", " ", " ", "  ", "\t", ""}[random.IntN(6)])
	}
	return src.String()
}

// conjuncts returns what the parser says that a query requires, each with its alternatives.
func conjuncts(t *testing.T, src string) [][]string {
	q, err := Parse(src)
	require.NoError(t, err, src)
	kids := func(e *Expr, op Op) []*Expr {
		if e.Op == op {
			return e.Kids
		}
		return []*Expr{e}
	}
	var all [][]string
	for _, conjunct := range kids(q.Root, And) {
		var alternatives []string
		for _, alternative := range kids(conjunct, Or) {
			alternatives = append(alternatives, q.format(alternative, false))
		}
		all = append(all, alternatives)
	}
	return all
}

// differsBy reports whether more is less with one further conjunct or alternative, which is filter.
func differsBy(less, more [][]string, filter string) bool {
	for i, alternatives := range more {
		for j, alternative := range alternatives {
			rest := slices.Clone(more)
			rest[i] = slices.Delete(slices.Clone(alternatives), j, j+1)
			rest = slices.DeleteFunc(rest, func(c []string) bool { return len(c) == 0 })
			if alternative == filter && slices.EqualFunc(rest, less, slices.Equal) {
				return true
			}
		}
	}
	return false
}

func TestEditsNeverChangeTheRestOfAQuery(t *testing.T) {
	tier.Integration(t)
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	refused := 0
	const queries = 10_000
	for tried := 0; tried < queries; {
		src := randomQuery(random)
		if _, err := Parse(src); err != nil {
			continue
		}
		tried++
		if !checkEdits(t, src, editFilters[random.IntN(len(editFilters))]) {
			refused++
		}
	}
	t.Log(refused, "queries had an edit refused")
	require.Less(t, refused, queries/200)
}

// checkEdits returns false if an edit was refused.
func checkEdits(t *testing.T, src, filter string) bool {
	before := conjuncts(t, src)
	draft, err := NewDraft(src)
	require.NoError(t, err)
	// A filter's own meaning depends on case:.
	meaning := func(filter string) [][]string {
		if draft.ExactCase() {
			return conjuncts(t, "case:yes "+filter)
		}
		return conjuncts(t, filter)
	}

	for _, verb := range []string{"require", "allow"} {
		text, err := edited(t, src, verb+" "+filter)
		if err != nil {
			return false
		}
		after := conjuncts(t, text)
		added := meaning(filter)[0]
		unchanged := slices.Contains(draft.Filters(), filter) && slices.EqualFunc(before, after, slices.Equal)
		require.True(t, unchanged || differsBy(before, after, added[0]), "%s %s: %q became %q", verb, filter, src, text)
		if verb == "require" {
			require.Contains(t, after, added, src)
		}
	}

	for _, filter := range draft.Filters() {
		text, err := edited(t, src, "remove "+filter)
		if err != nil {
			return false
		}
		// A further term keeps the query valid when its only one goes.
		less, more := conjuncts(t, "z "+text), conjuncts(t, "z "+src)
		// A filter that ran into its neighbour may not parse alone, so any one term may be the one that went.
		candidates := slices.Concat(more...)
		if slices.Contains(editFilters, filter) {
			candidates = meaning(filter)[0]
		}
		went := func(candidate string) bool { return differsBy(less, more, candidate) }
		require.True(t, slices.ContainsFunc(candidates, went), "remove %s: %q became %q", filter, src, text)
	}

	// Exact case, once set and unset again, must leave the query as it was.
	there, back := "yes", "no"
	if draft.ExactCase() {
		there, back = back, there
	}
	text, err := edited(t, src, "case "+there)
	if err != nil {
		return false
	}
	require.Equal(t, there == "yes", (&Draft{mustTokens(t, text)}).ExactCase(), src)
	if text, err = edited(t, text, "case "+back); err != nil {
		return false
	}
	require.Equal(t, before, conjuncts(t, text), "%q became %q", src, text)
	return true
}

func mustTokens(t *testing.T, src string) []writtenToken {
	tokens, err := writtenTokensOf(src)
	require.NoError(t, err)
	return tokens
}

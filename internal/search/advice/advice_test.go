package advice

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/query"
)

var update = flag.Bool("update", false, "rewrite testdata/advice.txt with today's advice; read the difference before you keep it")

func mustParse(t *testing.T, src string) *query.Query {
	q, err := Parse(src)
	require.NoError(t, err, src)
	return q
}

// readableRepos are those of the caller in these tests.
var readableRepos = []string{"acme/api", "acme/web", "corp/bank/web"}

func isReadable(term query.Term) bool {
	return slices.ContainsFunc(readableRepos, func(repo string) bool {
		if term.Kind == query.Group {
			hasTopic := term.Repos.Topic == "" || term.Repos.Topic == "payments" && repo == "acme/api"
			return hasTopic && term.Repos.Glob.Match(repo) && len(term.NameStarts().Within(query.NameStarts{repo + query.NameEnd})) > 0
		}
		return term.Kind == query.Repo && repo == term.Name || term.Kind == query.Org && strings.Split(repo, "/")[0] == term.Name
	})
}

// adviceOn returns what that caller is told of a query, and whether it was refused.
func adviceOn(src string, empty bool) (advice Advice, refused bool) {
	q, err := Parse(src)
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return Advice{Hint: refusal.Hint, Suggestion: refusal.Suggestion}, true
	}
	facts := Facts{Empty: empty, Readable: func(terms []query.Term) (readable []bool) {
		for _, term := range terms {
			readable = append(readable, isReadable(term))
		}
		return readable
	}}
	facts.Called = func(name string) []string {
		return slices.DeleteFunc(slices.Clone(readableRepos), func(repo string) bool { return !strings.HasSuffix(repo, "/"+name) })
	}
	for i, term := range q.Terms {
		isAbsentRef := term.Kind == query.Ref && term.MatchesRef("refs/heads/absent")
		if isAbsentRef || term.Kind.NamesRepos() && !isReadable(term) {
			facts.Absent = append(facts.Absent, uint32(i))
		}
	}
	return For(q, facts), false
}

// codePoint is how the transcript spells a character that can't be seen, as in <00a0>.
var codePoint = regexp.MustCompile(`<[0-9a-f]{4}>`)

// transcript returns the lines of testdata/advice.txt that are headings or queries. Advice is indented.
func transcript(t testing.TB) (whole string, lines []string) {
	data, err := os.ReadFile("testdata/advice.txt")
	require.NoError(t, err)
	lines = slices.DeleteFunc(strings.Split(string(data), "\n"), func(line string) bool { return line == "" || line[0] == '\t' })
	return string(data), lines
}

func decoded(line string) string {
	return codePoint.ReplaceAllStringFunc(line, func(spelled string) string {
		code, _ := strconv.ParseInt(spelled[1:5], 16, 32)
		return string(rune(code))
	})
}

func TestAdviceOnQueriesAsPeopleTypeThem(t *testing.T) {
	want, lines := transcript(t)
	var got strings.Builder
	for _, line := range lines {
		if strings.HasPrefix(line, "# ") {
			fmt.Fprintf(&got, "\n%s\n", line)
			continue
		}
		fmt.Fprintln(&got, line)
		advice, refused := adviceOn(decoded(line), true)
		withResults, _ := adviceOn(decoded(line), false)
		switch {
		case refused:
			fmt.Fprintf(&got, "\trefused: %s\n", advice.Hint)
		case withResults.Hint != "":
			fmt.Fprintf(&got, "\talways: %s\n", advice.Hint)
		case advice.Hint != "":
			fmt.Fprintf(&got, "\tif empty: %s\n", advice.Hint)
		}
		switch {
		case advice.Sure:
			fmt.Fprintf(&got, "\tfollow: %s\n", advice.Suggestion)
		case advice.Suggestion != "":
			fmt.Fprintf(&got, "\ttry: %s\n", advice.Suggestion)
		}
		if advice.Fallback != "" {
			fmt.Fprintf(&got, "\tor else: %s\n", advice.Fallback)
		}
	}
	if *update {
		require.NoError(t, os.WriteFile("testdata/advice.txt", []byte(got.String()), 0o644))
		return
	}
	wantLines, gotLines := strings.Split(want, "\n"), strings.Split(got.String(), "\n")
	for i := range min(len(wantLines), len(gotLines)) {
		require.Equal(t, wantLines[i], gotLines[i], "line %d; run with -update to see every difference", i+1)
	}
	require.Equal(t, len(wantLines), len(gotLines))
}

func TestABadRegexIsExplained(t *testing.T) {
	for _, c := range []struct{ src, message, hint string }{
		{`é /\w+Error(/`, "column 12: bad regex: missing closing )", `/\w+Error\(/`},
		{`path:/a)[/`, "column 8", `/a\)\[/`},
		{`/*.go/`, "column 2", `/\*.go/`},
		{`/c++/`, "column 3", `/c\+\+/`},
		{`/a(?=b)/`, "column 3", "lookahead"},
		{`/(a)\1/`, "column 5", "backreferences"},
		{`/a{1001}/`, "repeat count", "1000"},
	} {
		_, err := Parse(c.src)
		var refusal *api.Error
		require.ErrorAs(t, err, &refusal, c.src)
		require.Contains(t, refusal.Message, c.message, c.src)
		require.Contains(t, refusal.Hint, c.hint, c.src)
	}
}

func TestRemovalTakesSpareOperatorsWithIt(t *testing.T) {
	for src, want := range map[string]string{
		`x a`: `a`, `a  x   b`: `a   b`, `a AND x`: `a`, `x AND a`: `a`, `a OR x`: `a`, `x OR a`: `a`, `a OR x OR b`: `a OR b`,
		`a OR x b`: `a OR b`, `a OR x AND b`: `a OR b`, `a x OR b`: `a OR b`, `a NOT (x) b`: `a b`, `(x a) b`: `(a) b`, `(a OR NOT x) b`: `(a) b`,
	} {
		tokens := mustParse(t, src).Tokens
		i := slices.IndexFunc(tokens, func(t query.Token) bool { return t.Value == "x" })
		require.Equal(t, want, apply(src, []edit{removal(tokens, i)}), src)
	}
}

func TestAdviceAsksAboutFewNames(t *testing.T) {
	var asked int
	q := mustParse(t, strings.Repeat("repo:https://host/"+strings.Repeat("a/", 20)+" OR ", 100)+"x")
	For(q, Facts{Readable: func(terms []query.Term) []bool {
		asked += len(terms)
		return nil
	}})
	require.Positive(t, asked)
	require.LessOrEqual(t, asked, 3*maxLookups*maxNameParts)
}

// requireSameScope checks a query that clients run unasked: a file that the typed query's qualifiers rule out can't match it.
func requireSameScope(t *testing.T, typed, suggested string) {
	before, after := mustParse(t, typed), mustParse(t, suggested)
	for _, qualifier := range before.Terms {
		if qualifier.Kind.ReadsContent() {
			continue
		}
		for _, holds := range []query.Tri{query.No, query.Yes} {
			rulesOut := func(q *query.Query) bool {
				return query.No == q.Eval(func(term int) query.Tri {
					if q.Terms[term].String() == qualifier.String() {
						return holds
					}
					return query.Maybe
				})
			}
			require.True(t, rulesOut(after) || !rulesOut(before), "%q loses %s of %q", suggested, qualifier, typed)
		}
	}
}

func FuzzSuggestionsParse(f *testing.F) {
	_, lines := transcript(f)
	for i, line := range lines {
		f.Add(decoded(line), true)
		f.Add("repo:acme/api "+decoded(line)+" -is:fork", true)
		f.Add(decoded(line+" "+lines[i*7%len(lines)]), i%2 == 0)
	}
	f.Fuzz(func(t *testing.T, src string, empty bool) {
		advice, _ := adviceOn(src, empty)
		require.Less(t, len(advice.Hint), 2*query.MaxLength+1000)
		if advice.Suggestion != "" {
			require.NotEmpty(t, advice.Hint)
			require.NotEqual(t, src, advice.Suggestion)
			mustParse(t, advice.Suggestion)
		}
		if advice.Fallback != "" {
			require.True(t, advice.Sure)
			mustParse(t, advice.Fallback)
			requireSameScope(t, src, advice.Fallback)
		}
		if advice.Sure {
			requireSameScope(t, src, advice.Suggestion)
		}
	})
}

func BenchmarkOrdinaryQueries(b *testing.B) {
	for _, src := range []string{"NewReader", "skip list lang:go", "failed to open the file", `/func \w+Error\(/`, "Cart.total"} {
		q, err := Parse(src)
		require.NoError(b, err)
		b.Run(src, func(b *testing.B) {
			for b.Loop() {
				For(q, Facts{})
			}
		})
	}
}

func TestASuggestionKeepsAScopeThatTouchesThePassage(t *testing.T) {
	typed, err := query.Parse("at Cart.total (/app/cart.js:12:3)repo:acme/shop")
	require.NoError(t, err)
	require.Equal(t, "symbol:Cart.total repo:acme/shop", For(typed, Facts{Empty: true}).Suggestion)
}

package planner

import (
	"bytes"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/searchtest"
)

func refinementOf(t testing.TB, text string) *Plan {
	q, err := query.Parse(text)
	require.NoError(t, err)
	return Refine(q.Terms[0].Pattern)
}

func TestRefinements(t *testing.T) {
	for _, c := range [][2]string{
		{`ParseHeader`, `ALL`},
		{`"a phrase of words"`, `ALL`},
		{`/parse.*header/`, `ALL`},
		{`Sizeof case:yes`, `cased"Sizeof"`},
		{`/\bload\b/ case:yes`, `word"load"`},
		{`/\bload\b/`, `anycase"load"|unusual`},
		{`/\bload/`, `ALL`},
		{`/\b(get|set)[(\[]/ case:yes`, `word"get"|word"set"`},
		{`path:*.c`, `anycase"c"|unusual`},
		{`/func\s+name/`, `spaced"func name"|(spaced"func  " spaced"  name")|unusual`},
		{`/\d{3}-\d{2}-\d{4}/`, `digits{4} shape"000-00-0000"`},
		{`/(\d{1,3}\.){3}\d{1,3}/`, `outline"0.0.0.0"`},
		{`/[0-9a-f]{40}/`, `hex{40} alphanumeric{40} base64{40}`},
		{`/gh[pousr]_[A-Za-z0-9]{36}/`, `alphanumeric{36} base64{40}`},
		{`/.{200,}/`, `line{128}`},
		{`/(?s).{200,}/`, `ALL`},
		{`/\p{Han}/`, `non-ascii{1}`},
		{`/[0-9a-f]{0,40}/`, `ALL`},
	} {
		require.Equal(t, c[1], refinementOf(t, c[0]).String(), c[0])
	}
}

func TestGapsAfterTheSecondArePlannedForEveryWidth(t *testing.T) {
	plan := refinementOf(t, `/for\s*\(\s*;\s*;\s*\)/`)
	lines := []string{"for"}
	for _, next := range []string{"(", ";", ";", ")"} {
		var longer []string
		for _, line := range lines {
			for _, gap := range []string{"", " ", "\t ", "   "} {
				longer = append(longer, line+gap+next)
			}
		}
		lines = longer
	}
	for _, line := range lines {
		require.True(t, holdsRefined(plan, []byte(line)), line)
	}
	require.False(t, holdsRefined(plan, []byte("for (; i < n; i++)")))
}

func TestGapsWithTooManyCasesTogetherArePlannedApart(t *testing.T) {
	plan := refinementOf(t, `/(api[_-]?key|secret|token)\s*[:=]\s*["']\w+/`)
	require.True(t, holdsRefined(plan, []byte(`token  =  "x"`)))
	require.False(t, holdsRefined(plan, []byte(`next(token, "x")`)))
}

var (
	wordPattern = regexp.MustCompile(`\w+`)
	digits      = map[Kind]*regexp.Regexp{Shape: regexp.MustCompile(`[0-9a-fA-F]`), Outline: regexp.MustCompile(`[0-9a-fA-F]+`)}
	runPatterns = map[string]string{
		"digits": `\d`, "hex": `[0-9a-fA-F]`, "capitals": `[0-9A-Z]`, "alphanumeric": `(?i)[a-z0-9]`, "base64": `(?i)[a-z0-9+/=_-]`,
		"brackets": `[][(){}]`, "non-ascii": `[^\x00-\x7F]`, "line": `.`,
	}
)

// holdsRefined is the naive meaning of a refinement.
func holdsRefined(p *Plan, text []byte) bool {
	if p.Op != Literal {
		failing := slices.ContainsFunc(p.Kids, func(kid *Plan) bool { return !holdsRefined(kid, text) })
		holding := slices.ContainsFunc(p.Kids, func(kid *Plan) bool { return holdsRefined(kid, text) })
		return p.Op == All || p.Op == And && !failing || p.Op == Or && holding
	}
	switch p.Kind {
	case Spaced:
		text = bytes.ReplaceAll(Fold(nil, text), []byte("\t"), []byte(" "))
	case Shape, Outline:
		text = digits[p.Kind].ReplaceAll(text, []byte("0"))
	case Word, AnyCaseWord:
		return slices.ContainsFunc(wordPattern.FindAllString(string(text), -1), func(word string) bool {
			return word == p.Literal || p.Kind == AnyCaseWord && strings.ToLower(word) == p.Literal
		})
	case Marked:
		found := bytes.ContainsAny(text, "\r\f\u212A\u017F")
		if name, count, isRun := strings.Cut(p.Literal, "{"); isRun {
			found = regexp.MustCompile(runPatterns[name] + "{" + count).Match(text)
		}
		return found && slices.Contains(AppendMarks(nil, text), p.Mark)
	}
	return bytes.Contains(text, []byte(p.Literal))
}

func countKinds(p *Plan, counts map[Kind]int) {
	if p.Op == Literal {
		counts[p.Kind]++
	}
	for _, kid := range p.Kids {
		countKinds(kid, counts)
	}
}

// checkRefinement requires that each line, or text, with a match satisfies both plans.
func checkRefinement(t *testing.T, seed uint64, tested map[Kind]int) {
	rng := rand.New(rand.NewPCG(seed, 0))
	c := searchtest.RandomShapedCase(t, rng)
	if seed%4 == 0 {
		c = searchtest.RandomCase(t, rng)
	}
	plan, refinement := For(c.Pattern), Refine(c.Pattern)
	for range 6 {
		texts := [][]byte{c.Example(rng)}
		if !c.Pattern.Multiline {
			texts = bytes.Split(texts[0], []byte("\n"))
		}
		for _, text := range texts {
			if len(c.Matches(text)) == 0 {
				continue
			}
			require.True(t, holds(plan, Fold(nil, text)), "seed %d: %s matches %q, but its plan is %s", seed, c.Query, text, plan)
			require.True(t, holdsRefined(refinement, text), "seed %d: %s matches %q, but is refined to %s", seed, c.Query, text, refinement)
			countKinds(refinement, tested)
		}
	}
}

func TestNoMatchIsRefinedAway(t *testing.T) {
	tested := map[Kind]int{}
	for seed := range uint64(8000) {
		checkRefinement(t, seed, tested)
	}
	for kind := Spaced; kind <= Marked; kind++ {
		require.Greater(t, tested[kind], 200, "literals of kind %d", kind)
	}
}

func FuzzRefine(f *testing.F) {
	f.Add(uint64(1))
	f.Fuzz(func(t *testing.T, seed uint64) { checkRefinement(t, seed, map[Kind]int{}) })
}

// A count must not overflow into that of the next class.
func TestMarksAfterVeryLongRuns(t *testing.T) {
	for _, long := range []string{"7", "a", "A", "z", "=", ")", "é", " "} {
		for length := 250; length < 260; length++ {
			for _, end := range []string{"1234", "abcdefab", "é", "))))))))"} {
				marks := AppendMarks(nil, []byte(strings.Repeat(long, length)+end))
				require.Subset(t, marks, AppendMarks(AppendMarks(nil, []byte(end)), []byte(strings.Repeat(long, 200))))
			}
		}
	}
}

func TestRefinementsAreBounded(t *testing.T) {
	for _, text := range []string{
		"/" + strings.Repeat(`ab\s*`, 1000) + "/",
		"/" + strings.Repeat(`\bAbcde\s+f\s+g\b|`, 300) + "[0-9a-f]{40}/ case:yes",
		"/" + strings.Repeat(`(\babc\s*`, 7) + "abc.def|ghi" + strings.Repeat(`\s+x){2}`, 7) + "/",
	} {
		require.LessOrEqual(t, countUpTo(refinementOf(t, text), 1<<30), MaxLiterals)
	}
}

package query

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func mustParse(t *testing.T, src string) *Query {
	q, err := Parse(src)
	require.NoError(t, err, src)
	return q
}

func requireParses(t *testing.T, cases [][2]string) {
	for _, c := range cases {
		require.Equal(t, c[1], mustParse(t, c[0]).String(), c[0])
	}
}

func TestOperators(t *testing.T) {
	requireParses(t, [][2]string{
		{"a \t b\n", `"a" AND "b"`},
		{`a b OR c AND NOT d e`, `("a" AND "b") OR ("c" AND NOT "d" AND "e")`},
		{`a (b OR c)`, `"a" AND ("b" OR "c")`},
		{`((a OR b))(c OR d)`, `("a" OR "b") AND ("c" OR "d")`},
		{`( a )`, `"a"`},
		{`NOT(a b)`, `NOT ("a" AND "b")`},
		{`a and or not "OR" ORDER NOTE`, `"a" AND "and" AND "or" AND "not" AND "OR" AND "ORDER" AND "NOTE"`},
		{`url NOT x:y`, `"url" AND NOT "x:y"`},
		{`("a b" OR /c\)d/)`, `"a b" OR /c\)d/`},
		{`(path:a OR lang:go) -is:fork -x`, `(path:"a" OR language:Go) AND NOT is:fork AND "-x"`},
	})
}

func TestPastedCodeIsLiterals(t *testing.T) {
	requireParses(t, [][2]string{
		{`log("hi");`, `"log(\"hi\");"`},
		{`f(a, b)`, `"f(a," AND "b)"`},
		{`(f(a, b) OR g())`, `("f(a," AND "b)") OR "g()"`},
		{`(open( OR close)`, `"open(" OR "close"`},
		{`( g( x ) OR f( ) y`, `(("g(" AND "x" AND ")") OR "f(") AND "y"`},
		{`f("a", "b");`, `"f(\"a\"," AND "\"b\");"`},
		{`log("hello ");`, `"log(\"hello \");"`},
		{`die("bad input"); x`, `"die(\"bad input\");" AND "x"`},
		{`(f("a :) b", "c d") OR g)`, `("f(\"a :) b\"," AND "\"c d\")") OR "g"`},
		{`log("a ", "b") say("\"x y\"")`, `"log(\"a \"," AND "\"b\")" AND "say(\"\"x y\"\")"`},
		{`href="http path:"my docs"`, `"href=\"http" AND path:"my docs"`},
		{`5" disk "two words"`, `"5\"" AND "disk" AND "two words"`},
		{`die("bad input`, `"die(\"bad" AND "input"`},
		{`std::vector<int> path::Path http://x`, `"std::vector<int>" AND "path::Path" AND "http://x"`},
		{`(int)x () => a)`, `"(int)x" AND "()" AND "=>" AND "a)"`},
		{`/usr/bin a|b`, `"/usr/bin" AND "a|b"`},
		{`// TODO`, `"//" AND "TODO"`},
		{`/* x */`, `"/*" AND "x" AND "*/"`},
		{`a / b`, `"a" AND "/" AND "b"`},
		{`"a\"b\\c\nd" a\\b\"c\n`, `"a\"b\\c\\nd" AND "a\\b\"c\\n"`},
		{`if (err != nil`, `"if" AND "(err" AND "!=" AND "nil"`},
		{`if ((a && b) || c (lang:go OR lang:c)`, `"if" AND "((a" AND "&&" AND "b)" AND "||" AND "c" AND (language:Go OR language:C)`},
		{`f ( x`, `"f" AND "(" AND "x"`},
		{`("a b", c`, `"(\"a b\"," AND "c"`},
		{`(`, `"("`},
		{`WHERE (a = 1 AND`, `"WHERE" AND "(a" AND "=" AND "1" AND "AND"`},
		{`User:x file:y`, `"User:x" AND "file:y"`},
	})
}

func TestARegexForAURLNeedsNoEscapes(t *testing.T) {
	requireParses(t, [][2]string{
		{`/https://[^ ]+:[^ ]+@/`, `/https://[^ ]+:[^ ]+@/`},
		{`(/\w+://host/[a-z/]+/ OR x) path:a/`, `(/\w+://host/[a-z/]+/ OR "x") AND path:"a/"`},
		{`/https?:/// x`, `/https?:/// AND "x"`},
		{`/login?next=http://x/ y`, `"/login?next=http://x/" AND "y"`},
		{`/proxy/http://x/`, `"/proxy/http://x/"`},
	})
}

func TestQualifiers(t *testing.T) {
	requireParses(t, [][2]string{
		{`content:"a b" content:/a b/ content:path:x`, `content:"a b" AND content:/a b/ AND content:"path:x"`},
		{`path:/a\/b/ path:/src/*.go path:"*"`, `path:/a\/b/ AND path:/src/*.go AND path:"*"`},
		{`repo:Acme/API org:Acme user:Bob`, `repo:acme/api AND org:acme AND org:bob`},
		{`lang:golang OR language:C++ OR lang:"emacs lisp" OR lang:js`, `language:Go OR language:C++ OR language:"Emacs Lisp" OR language:JavaScript`},
		{`lang:go,python -lang:c,"emacs lisp",`, `(language:Go OR language:Python) AND NOT (language:C OR language:"Emacs Lisp")`},
		{`lang:emacs-lisp OR lang:Emacs_Lisp OR lang:emacslisp`, `language:"Emacs Lisp" OR language:"Emacs Lisp" OR language:"Emacs Lisp"`},
		{`lang:"objective c" OR lang:kt OR lang:.py`, `language:Objective-C OR language:Kotlin OR language:Python`},
		{`is:vendored is:generated is:fork is:archived`, `is:vendored AND is:generated AND is:fork AND is:archived`},
		{`a OR (case:yes) /[/]/`, `"a" OR /[/]/`},
	})
}

func TestQualifiedSymbols(t *testing.T) {
	for src, want := range map[string]*QualifiedName{
		`symbol:total`: nil, `symbol:.hidden`: nil, `symbol:/a.b/`: nil, `symbol:git-sync`: nil,
		`symbol:shop/Total`:          {"Total", "shop", ""},
		`symbol:Cart.total`:          {"total", "Cart", ""},
		`sym:shop::Cart::~Cart`:      {"Cart", "Cart", "shop"},
		`symbol:Shop::Cart#empty?`:   {"empty?", "Cart", "Shop"},
		`symbol:\App\Shop\Cart`:      {"Cart", "Shop", "App"},
		`symbol:net/http.Header.Get`: {"Get", "Header", "http"},
	} {
		require.Equal(t, want, mustParse(t, src).Terms[0].Qualified, src)
	}
	requireParses(t, [][2]string{{`a -symbol:b.c symbol:d.e`, `"a" AND NOT symbol:"b.c" AND symbol:"d.e"`}})
}

func TestPhrase(t *testing.T) {
	for src, want := range map[string]string{
		`skip list`: `skip list`, `lang:go (skip list) -is:test`: `skip list`, `(see docs) for "more"`: `(see docs) for "more"`, `no page (of 20)`: `no page (of 20)`,
		`skip`: ``, `"skip" list`: ``, `skip AND list`: ``, `skip lang:go list`: ``, `NOT (skip list)`: ``, `lang:go OR skip list`: ``, `symbol:a skip list`: ``,
		`(lang:go a) b`: ``,
	} {
		got := ""
		if phrase, _ := mustParse(t, src).Phrase(); phrase != nil {
			got, _ = phrase.Literal()
		}
		require.Equal(t, want, got, src)
	}
}

func TestCaseAppliesToEveryPattern(t *testing.T) {
	for src, ignored := range map[string]bool{`a /b/ path:/c`: true, `a case:no`: true, `a /b/ case:yes path:/c`: false} {
		for _, term := range mustParse(t, src).Terms {
			require.Equal(t, ignored, strings.Contains(term.Pattern.Regexp.String(), "(?i"), src)
		}
	}
}

func TestPositive(t *testing.T) {
	var got []bool
	for _, term := range mustParse(t, `a NOT (b OR NOT c) -content:d e`).Terms {
		got = append(got, term.Positive)
	}
	require.Equal(t, []bool{true, false, false, false, true}, got)
}

func TestMultiline(t *testing.T) {
	for src, want := range map[string]bool{
		`/a\nb/`: true, `/[^\n]/`: true, `/(?s)a/`: true, `/(?is:a)/`: true, `/\\\n/`: true, `/\Qa\E\n/`: true, `/[a](?s)/`: true,
		`/a\s+b/`: false, `/a\\nb/`: false, `/(?i-s)a/`: false, `/\Q\n(?s)\E/`: false, `/[(?s)]/`: false, `/(?P<s>a)/`: false, `a\nb`: false,
	} {
		require.Equal(t, want, mustParse(t, src).Terms[0].Pattern.Multiline, src)
	}
}

func TestEval(t *testing.T) {
	q := mustParse(t, `a AND NOT b OR c`)
	for _, c := range [][4]Tri{{Yes, No, No, Yes}, {Yes, Maybe, No, Maybe}, {Maybe, Yes, No, No}, {Maybe, Maybe, Yes, Yes}, {No, No, Maybe, Maybe}} {
		require.Equal(t, c[3], q.Eval(func(term int) Tri { return c[term] }), c)
	}
}

func TestRefusals(t *testing.T) {
	for _, c := range []struct{ src, message, hint string }{
		{` `, "nothing to search for", "word"},
		{`""`, "nothing to search for", "word"},
		{`case:yes`, "nothing to search for", "word"},
		{`é /a(?=b)/`, "column 5: bad regex", "RE2"},
		{`a "b`, "column 3: the quotation mark is never closed", `\"`},
		{`a (b OR c`, "column 3: the parenthesis is never closed", "quotes"},
		{`a (lang:go b`, "never closed", "quotes"},
		{`a NOT (b c`, "never closed", "quotes"},
		{`a OR`, "column 5: a term is missing", "Add a term"},
		{`AND a`, "column 1: AND has no term before it", `"AND"`},
		{`path: a`, "path: has no value", `"path:"`},
		{`is:nice`, `"nice"`, "is:fork"},
		{`lang:klingon`, "not a known language", "Linguist"},
		{`lang:go,nonsense`, `"nonsense" is not a known language`, "Linguist"},
		{"lang:" + strings.Repeat("c,", MaxTerms+1), "more than 256 terms", "Split"},
		{`repo:/a.*/`, "takes no regex", "exact"},
		{`a case:maybe`, "yes or no", "case:yes"},
		{`a NOT case:yes`, "negated", "Leave"},
		{`a case:yes case:no`, "both", "(?-i)"},
		{"ab\xFF", "column 3: the query is not UTF-8", "UTF-8"},
		{strings.Repeat("a", MaxLength+1), "limit is 8192", "shorter"},
		{strings.Repeat("a ", MaxTerms+1), "more than 256 terms", "Split"},
		{strings.Repeat("( ", MaxDepth+1), "nests", "fewer"},
		{strings.Repeat("NOT ", MaxDepth+1) + "a", "nests", "fewer"},
		{strings.Repeat("/a{1000}/ ", 6), "instructions", "repeat"},
		{"/" + strings.Repeat(`\pL`, MaxWideClasses+1) + "/", "Unicode classes", "repeat"},
		{`/\Q[\E[]` + strings.Repeat("A-世", MaxWideClasses+1) + "]/", "Unicode classes", "repeat"},
		{strings.Repeat(`/[a-\x{FFFF}]/ /[a-世]/ `, MaxWideClasses/2+1), "Unicode classes", "repeat"},
	} {
		_, err := Parse(c.src)
		var refusal *api.Error
		require.ErrorAs(t, err, &refusal, c.src)
		require.Equal(t, api.CodeInvalidQuery, refusal.Code)
		require.Contains(t, refusal.Message, c.message, c.src)
		require.Contains(t, refusal.Hint, c.hint, c.src)
	}
}

func FuzzParse(f *testing.F) {
	for _, src := range []string{`(f(a, b) OR "c\"") -path:/x/**`, `/\w+Error(/ lang:go`, `NOT(/[[:alpha:]/]\Q/) case:yes`} {
		f.Add(src)
	}
	f.Fuzz(func(t *testing.T, src string) {
		q, err := Parse(src)
		if err != nil {
			var refusal *api.Error
			require.ErrorAs(t, err, &refusal)
			require.NotEmpty(t, refusal.Hint)
			return
		}
		leaves := 0
		q.Eval(func(term int) Tri {
			require.Equal(t, leaves, term, "each term has one leaf, in order")
			require.Equal(t, q.Terms[term].Kind <= Path, q.Terms[term].Pattern != nil)
			leaves++
			return Maybe
		})
		require.Len(t, q.Terms, leaves)
		require.NotEmpty(t, q.String())
	})
}

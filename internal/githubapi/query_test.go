package githubapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/query"
)

var translations = map[string]string{
	`retry`:                                `content:"retry"`,
	`retry in:path`:                        `path:"retry"`,
	`a*b /c+/ in:path`:                     `path:"a*b" path:/c+/`,
	`retry in:file in:path`:                `retry`,
	`in:file,path retry`:                   `retry`,
	`f(a, b)`:                              `content:"f(a," content:"b)"`,
	`"not found"`:                          `content:"not found"`,
	`"say \"hi\"\tnow"`:                    "content:\"say \\\"hi\\\"\tnow\"",
	`"/func \\w+\\(/"`:                     `content:/func \w+\(/`,
	`"/* a comment */"`:                    `content:"/* a comment */"`,
	`"/usr/"`:                              `content:"/usr/"`,
	`symbol:"/^get \\w/"`:                  `symbol:/^get \w/`,
	`error:" not found"`:                   `content:"error: not found"`,
	`key:"value"`:                          `content:"key:\"value\""`,
	`/x/ /the key:" \\d+/" lang:go`:        `content:/x/ content:/the key: \d+/ lang:go`,
	`std::vector in:: size:`:               `content:"std::vector" content:"in::" content:"size:"`,
	`x repo:a/b repo:a/c user:d -repo:d/e`: `content:"x" (repo:a/b OR repo:a/c OR user:d) -repo:d/e`,
	`repo:a/b x org:c topic:go`:            `content:"x" (repo:a/b OR org:c) topic:go`,
	`x NOT repo:a/b org:a`:                 `content:"x" -repo:a/b org:a`,
	`x OR y language:go repo:a/b`:          `( content:"x" OR content:"y" ) language:go repo:a/b`,
	`x repo:a/b OR y repo:a/c`:             `content:"x" repo:a/b OR content:"y" repo:a/c`,
	`repo:a/b x OR repo:a/c y`:             `repo:a/b content:"x" OR repo:a/c content:"y"`,
	`(x repo:a/b) OR (y repo:a/c)`:         `(content:"x" repo:a/b) OR (content:"y" repo:a/c)`,
	`x extension:.c++ extension:h`:         `content:"x" (path:/\.c\+\+$/ OR path:/\.h$/)`,
	`filename:go.mod -filename:"my *.txt"`: `path:/(^|\/)go\.mod$/ -path:/(^|\/)my [^\/]*\.txt$/`,
	`filename:README path:/`:               `path:/(^|\/)README(\.[^\/]*)?$/ path:/^[^\/]+$/`,
	`x language:"Emacs Lisp" fork:only`:    `content:"x" language:"Emacs Lisp" is:fork`,
	`uses:" actions/checkout" ref:" main"`: `content:"uses: actions/checkout" content:"ref: main"`,
	`size:" 10" language:" go" path:" x"`:  `content:"size: 10" content:"language: go" content:"path: x"`,
	`x extension:go,.h`:                    `content:"x" path:/\.go$|\.h$/`,
	`repo:a/x repo:a/y a OR b`:             `(repo:a/x OR repo:a/y) content:"a" OR content:"b"`,
	`b path:src OR a repo:a/x org:c`:       `content:"b" path:src OR content:"a" (repo:a/x OR org:c)`,
	`(a lang:go b lang:c) OR c`:            `(content:"a" (lang:go OR lang:c) content:"b") OR content:"c"`,
	`a org:c AND repo:c/x`:                 `content:"a" org:c AND repo:c/x`,
	`/a:" b./" /c:" d./"`:                  `content:/a: b./ content:/c: d./`,
	`(/a:" b./" OR c)`:                     `(content:/a: b./ OR content:"c")`,
	`NOT lang:go a OR b lang:go`:           `-lang:go content:"a" OR content:"b" lang:go`,
	`a OR b NOT extension:go`:              `( content:"a" OR content:"b" ) -path:/\.go$/`,
	`uses:Open case:yes ref:v1 fork:true`:  `uses:Open case:yes ref:v1`,
}

func TestTranslations(t *testing.T) {
	for typed, want := range translations {
		got, err := translate(typed, true)
		require.NoError(t, err, typed)
		require.Equal(t, want, got, typed)
		_, err = query.Parse(got)
		require.NoError(t, err, typed)
	}
	for _, typed := range []string{"", "x size:>10", "x in:name", "x -in:path", "x fork:maybe", `/f(/`, `"open`, "x language:nonesuch",
		"x type:diff", "NOT fork:true x", "x AND in:file", "(in:path) x", "x (in:file fork:true)", `x extension:"go repo:a/b"`, `path:"src lang:go"`} {
		_, err := translate(typed, true)
		require.True(t, api.HasCode(err, api.CodeInvalidQuery), "%s: %v", typed, err)
	}
}

func TestOnlyGhWritesGosEscapes(t *testing.T) {
	for typed, want := range map[string]string{
		`"error: %s\n"`:   `error: %s\n`,
		`"C:\temp files"`: `C:\temp files`,
		`"a \"b\" \\"`:    `a "b" \`,
		`content:" a"`:    ` a`,
		`uses:" a"`:       `uses: a`,
	} {
		got, err := translate(typed, false)
		require.NoError(t, err, typed)
		require.Equal(t, "content:"+query.Quote(want), got, typed)
	}
}

func TestAnExclusionHoldsForEveryAlternative(t *testing.T) {
	for typed, want := range map[string]string{
		"a":              "a -repo:o/r",
		"a OR b":         "a OR b -repo:o/r",
		"a lang:go OR b": "(a lang:go OR b) -repo:o/r",
		"a -repo:o/r":    "",
	} {
		require.Equal(t, want, request{typed: typed}.narrowed("-repo:o/r"), typed)
	}
}

func FuzzTranslate(f *testing.F) {
	for typed := range translations {
		f.Add(typed, true)
	}
	f.Fuzz(func(t *testing.T, typed string, isGh bool) {
		if _, err := translate(typed, isGh); err != nil {
			require.True(t, api.HasCode(err, api.CodeInvalidQuery), "%v", err)
		}
	})
}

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
	`x NOT repo:a/b org:a`:                 `content:"x" NOT repo:a/b org:a`,
	`x OR y language:go repo:a/b`:          `( content:"x" OR content:"y" ) language:go repo:a/b`,
	`x repo:a/b OR y repo:a/c`:             `content:"x" repo:a/b OR content:"y" repo:a/c`,
	`repo:a/b x OR repo:a/c y`:             `repo:a/b content:"x" OR repo:a/c content:"y"`,
	`(x repo:a/b) OR (y repo:a/c)`:         `(content:"x" repo:a/b) OR (content:"y" repo:a/c)`,
	`x extension:.c++ extension:h`:         `content:"x" (path:/\.c\+\+$/ OR path:/\.h$/)`,
	`filename:go.mod -filename:"my *.txt"`: `path:/(^|\/)go\.mod$/ -path:/(^|\/)my [^\/]*\.txt$/`,
	`filename:README path:/`:               `path:/(^|\/)README(\.[^\/]*)?$/ path:/^[^\/]+$/`,
	`x language:"Emacs Lisp" fork:only`:    `content:"x" language:"Emacs Lisp" is:fork`,
	`uses:Open case:yes ref:v1 fork:true`:  `uses:Open case:yes ref:v1`,
}

func TestTranslations(t *testing.T) {
	for typed, want := range translations {
		got, err := translate(typed)
		require.NoError(t, err, typed)
		require.Equal(t, want, got, typed)
		_, err = query.Parse(got)
		require.NoError(t, err, typed)
	}
	for _, typed := range []string{"", "x size:>10", "x in:name", "x -in:path", "x fork:maybe", `/f(/`, `"open`, "x language:nonesuch"} {
		_, err := translate(typed)
		require.True(t, api.HasCode(err, api.CodeInvalidQuery), "%s: %v", typed, err)
	}
}

func FuzzTranslate(f *testing.F) {
	for typed := range translations {
		f.Add(typed)
	}
	f.Fuzz(func(t *testing.T, typed string) {
		if _, err := translate(typed); err != nil {
			require.True(t, api.HasCode(err, api.CodeInvalidQuery), "%v", err)
		}
	})
}

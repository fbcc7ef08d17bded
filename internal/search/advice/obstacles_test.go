package advice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/query"
)

func TestObstaclesAreListedWithinTheQuerysScope(t *testing.T) {
	for source, want := range map[string]string{
		`needle`:                          `is:binary-source`,
		`needle repo:a/b -lang:c++ NOT x`: `repo:a/b NOT language:C++ is:binary-source`,
		`(repo:a/b x) OR (org:c y)`:       `(repo:a/b OR org:c) is:binary-source`,
		`repo:a/b OR y`:                   `is:binary-source`,
		`x path:*.go lang:"emacs lisp"`:   `path:*.go language:"Emacs Lisp" is:binary-source`,
		`x path:"my dir"`:                 `path:"my dir" is:binary-source`,
	} {
		q, err := Parse(source)
		require.NoError(t, err)
		got := For(q, Facts{Empty: true, Obstacles: query.BinarySources})
		require.Contains(t, got.Hint, "; "+want+" lists them.", source)
		require.Empty(t, got.Suggestion, source)
	}
}

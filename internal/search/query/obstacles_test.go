package query

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyObstaclesThatBearOnAQueryCount(t *testing.T) {
	for source, want := range map[string]Obstacles{
		`lang:go path:café`:   0,
		`repo:a/b NOT café`:   0,
		`needle NOT café`:     BinarySources,
		`/[a-z]+\w.[^x]\s\S/`: BinarySources,
		`café`:                BinarySources | LossyFiles | Notebooks,
		`/\p{Han}+/`:          BinarySources | LossyFiles | Notebooks,
		`print("hi")`:         BinarySources | Notebooks,
		`/open\(['"]/`:        BinarySources | Notebooks,
		`/^import/`:           BinarySources | Notebooks | CROnlyFiles,
		`/a\nb/`:              BinarySources | Notebooks | CROnlyFiles,
	} {
		q, err := Parse(source)
		require.NoError(t, err)
		require.Equal(t, want, q.Obstacles(), source)
	}
}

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
		require.Equal(t, want, q.Explain(BinarySources).Suggestion, source)
		require.Zero(t, q.Explain(0))
	}
}

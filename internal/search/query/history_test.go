package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/patch"
)

func TestHistoryQueries(t *testing.T) {
	for source, want := range map[string]string{
		`a type:diff`:                   `content:"a" AND type:diff`,
		`type:diff a OR b`:              `(content:"a" OR content:"b") AND type:diff`,
		`type:diff -is:mainline path:x`: `NOT is:mainline AND path:"x" AND type:diff`,
		`type:string select:all`:        `"type:string" AND "select:all"`,
		`f(a, type:diff)`:               `"f(a," AND "type:diff)"`,
	} {
		q, err := Parse(source)
		require.NoError(t, err, source)
		require.Equal(t, want, q.String())
		require.Equal(t, q.History, q.NewestFirst)
	}
	for _, source := range []string{
		`type:diff`, `a -type:diff`, `a NOT type:diff`, `a is:mainline`, `a is:patch type:diff`, `a select:commit.diff.added`,
		`a type:diff select:commit.diff.added select:commit.diff.removed`,
		`type:diff symbol:a`, `type:diff uses:a`, `type:diff a ref:v1`, `type:diff /a\nb/`,
	} {
		_, err := Parse(source)
		require.Error(t, err, source)
	}
}

func TestSelectChoosesTheSignsOfLines(t *testing.T) {
	q, err := Parse(`a type:diff select:commit.diff.removed`)
	require.NoError(t, err)
	require.Equal(t, patch.OnlyRemoved, q.Signs)
}

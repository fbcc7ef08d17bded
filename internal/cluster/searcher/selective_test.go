package searcher

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/query"
)

func TestWhichQueriesSkipTheSample(t *testing.T) {
	for source, skips := range map[string]bool{
		`parseError lang:go`:             true,
		`/func\s+ReadFile\(/`:            true,
		`/ReadFile|WriteFile/`:           true,
		`/ReadFile|Open/`:                false,
		`/\w+Error\(/`:                   false,
		`/[a-z]\s[0-9]/`:                 false,
		`ab`:                             false,
		`NOT parseError`:                 false,
		`one1 two2 three3 four4 five5`:   false,
		`parseError OR /\w{9}\d{9}\w+x/`: false,
	} {
		q, err := query.Parse(source)
		require.NoError(t, err)
		require.Equal(t, skips, LooksSelective(q), source)
	}
}

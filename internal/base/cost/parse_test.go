package cost

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyWideRangesMakeAQueryCostlyToParse(t *testing.T) {
	for _, cheap := range []string{"parse-error -path:test", `/\w+[a-z]/`, "/[а-я]+ [а-я]+/", `/\pL\p{Greek}/`} {
		require.Less(t, Parse(cheap), Allowance, cheap)
	}
	for _, costly := range []string{`/[A-\x{1e900}]/`, `/[A-\x{0000000000000000001E900}]/`, "/[A-𞥂]/", `"[" /\Q[\E[]A-𞥂]/`} {
		require.Greater(t, Parse(costly), Allowance, costly)
	}
	require.Equal(t, longestParse, Parse(strings.Repeat("/[A-𞥂]/ ", 500)))
}

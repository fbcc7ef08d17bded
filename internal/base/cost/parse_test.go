package cost

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyWideRangesAndManyChoicesMakeAQueryCostlyToParse(t *testing.T) {
	for _, cheap := range []string{"parse-error -path:test", "path:**/*.{c,h,cc,hh,cpp,hpp,m,mm,s}", "path:{/src,/lib}/**", "repo:acme/{api,web,cli} ref:v{1,2}.*", `/\w+[a-z]/`, "/[а-я]+ [а-я]+/", `/\pL\p{Greek}/`} {
		require.Less(t, Parse(cheap), Allowance, cheap)
	}
	for _, costly := range []string{"path:" + strings.Repeat("{a,b}", 8) + "**", "repo:o/" + strings.Repeat("{a,b}", 8) + strings.Repeat("x", 190), `/[A-\x{1e900}]/`, `/[A-\x{0000000000000000001E900}]/`, "/[A-𞥂]/", `"[" /\Q[\E[]A-𞥂]/`} {
		require.Greater(t, Parse(costly), Allowance, costly)
	}
	require.Equal(t, longestParse, Parse(strings.Repeat("/[A-𞥂]/ ", 500)))
}

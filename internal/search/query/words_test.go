package query

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWholeWords(t *testing.T) {
	for written, want := range map[string]string{
		`open`:                           `/\bopen\b/`,
		`content:"a b" NOT c path:d/e`:   `content:/\ba b\b/ NOT /\bc\b/ path:d/e`,
		`("x.y(" OR /get|set/) case:yes`: `(/\bx\.y\(/ OR /\b(?:get|set)\b/) case:yes`,
		`http://x`:                       `/\bhttp:\/\/x\b/`,
		`café`:                           `/\bcafé(?:$|[^\pL\pN_])/`,
		`"*p" lang:c repo:acme/api "[]"`: `/\*p\b/ lang:c repo:acme/api /\[\]/`,
	} {
		got, err := WholeWords(written)
		require.NoError(t, err, written)
		require.Equal(t, want, got)
		_, err = Parse(got)
		require.NoError(t, err)
	}
}

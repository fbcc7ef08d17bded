package query

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALiteralMatchesEachOfItsSpellingsInExactCase(t *testing.T) {
	for literal, want := range map[string][]string{
		"key":            {"key"},
		"caf\u00e9":      {"caf\u00e9", "cafe\u0301"},
		"e\u0301t\u00e9": {"e\u0301t\u00e9", "\u00e9t\u00e9", "e\u0301te\u0301"},
		"\u212Aey":       {"\u212Aey"},
		"\u2126\u00e9":   {"\u2126\u00e9", "\u2126e\u0301"},
	} {
		q, err := Parse(literal + " case:yes")
		require.NoError(t, err)
		require.Equal(t, want, q.Spellings(literal))
		for _, spelling := range want {
			require.Regexp(t, regexp.MustCompile("^"+q.Terms[0].Pattern.Regexp.String()+"$"), spelling)
		}
	}
}

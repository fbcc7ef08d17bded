package query

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWholeWords(t *testing.T) {
	for written, want := range map[string]string{
		`open`:                           `/<open>/`,
		`content:"a b" NOT c path:d/e`:   `content:/<a b>/ NOT /<c>/ path:d/e`,
		`("x.y(" OR /get|set/) case:yes`: `(/<x\.y\(>/ OR /<(?:get|set)>/) case:yes`,
		`http://x`:                       `/<http:\/\/x>/`,
		`/http://x+/ /\Qa+/`:             `/<(?:http:\/\/x+)>/ /<(?:\Qa+\E)>/`,
		"caf\u00e9":                      "/<caf(?:e\u0301|\u00e9)>/",
		`"*p" lang:c repo:acme/api "[]"`: `/<\*p>/ lang:c repo:acme/api /<\[\]>/`,
	} {
		got, err := WholeWords(written)
		require.NoError(t, err, written)
		require.Equal(t, strings.NewReplacer("<", WordStart, ">", WordEnd).Replace(want), got)
		_, err = Parse(got)
		require.NoError(t, err)
	}
}

func TestWholeWordsMendsNoRegex(t *testing.T) {
	got, err := WholeWords(`/a)|(b/`)
	require.NoError(t, err)
	require.Equal(t, `/a)|(b/`, got)
}

package query

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGroupTermsParse(t *testing.T) {
	for src, want := range map[string]string{
		"repo:Acme/Pay-*":       "repo:acme/pay-*",
		"repo:acme/{api,web}":   "repo:acme/{api,web}",
		`repo:"acme/*"`:         `repo:"acme/*"`,
		"user:acme/Platform":    "org:acme/platform",
		"-topic:Go":             "NOT topic:go",
		"(topic:go)":            "topic:go",
		"topic: orders":         `"topic:" AND "orders"`,
		"kafka topic::Producer": `"kafka" AND "topic::Producer"`,
	} {
		q, err := Parse(src)
		require.NoError(t, err, src)
		require.Equal(t, want, q.String(), src)
	}
}

func TestGroupTermsAreRefused(t *testing.T) {
	for src, want := range map[string]string{
		"topic:/go/": "takes no regex",
		strings.Repeat("topic:a ", MaxGroupTerms+1):     "more than 32 globs",
		strings.Repeat("repo:a/*x* ", MaxWildcards/2+1): "more than 32 wildcards",
		"repo:a/" + strings.Repeat("{a,b}", 9):          "more than 256 choices",
	} {
		_, err := Parse(src)
		require.ErrorContains(t, err, want)
	}
}

func TestTheNamesThatAQueryAllows(t *testing.T) {
	for src, want := range map[string]string{
		"needle":                               `[""]`,
		"topic:go":                             `[""]`,
		"topic:go org:a":                       `["a/"]`,
		"-org:a":                               `[""]`,
		"org:a OR needle":                      `[""]`,
		"repo:a/{x,y*,yz?}":                    `["a/x\x00" "a/y"]`,
		"repo:a* org:a/g":                      `["a/g/"]`,
		"(org:a OR org:ab OR org:b) repo:a*":   `["a/" "ab/"]`,
		"repo:a/x repo:a/xy*":                  `[]`,
		"(repo:a/x OR org:a/g) repo:{a/x,b/*}": `["a/x\x00"]`,
	} {
		q, err := Parse(src)
		require.NoError(t, err, src)
		require.Equal(t, want, fmt.Sprintf("%q", q.NameStarts()), src)
	}
}

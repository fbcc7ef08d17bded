package query

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALaterPathTermClosesNoRegex(t *testing.T) {
	for src, terms := range map[string]int{
		"retry -path:/vendor -path:test/":   3,
		"retry (path:/src OR path:test/)":   3,
		"/healthz lang:go (path:src/ OR a)": 4,
		"/healthz path:src/":                2,
		`/healthz path\:src/`:               1,
		"path:/src NOT(path:test/ OR a)":    3,
		`/(url| path:)/`:                    1,
		`/at user:\d+/`:                     1,
		`/path:\w+/`:                        1,
	} {
		q, err := Parse(src)
		require.NoError(t, err, src)
		require.Len(t, q.Terms, terms, src)
	}
}

func TestAnEscapedSlashIsASlashInQuotedText(t *testing.T) {
	for src, text := range map[string]string{
		`/^\Qapi\/v1\E$/`:      "api/v1",
		`/^\Qa\\\/b\E\/c$/`:    `a\\/b/c`,
		`/^\\Q\/$/`:            `\Q/`,
		`/^a\Q.\/ never ends/`: "a./ never ends",
	} {
		q, err := Parse(src)
		require.NoError(t, err, src)
		require.Regexp(t, regexp.MustCompile(q.Terms[0].Pattern.Regexp.String()), text)
	}
}

package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestWebURL(t *testing.T) {
	const pattern api.WebURL = "https://example.com/o/r/blob/{commit}/{path}#L{line}"
	require.NoError(t, pattern.Check())
	require.Equal(t, "https://example.com/o/r/blob/9f2c/a%20b/%7Bline%7D%23%3F%2B%E9.c#L7", pattern.Link("9f2c", "a b/{line}#?+\xe9.c", 7))
	require.Equal(t, "https://example.com/o/r/blob/9f2c/a", pattern.Link("9f2c", "a", 0))
	require.Empty(t, api.WebURL("").Link("9f2c", "a", 7))

	for _, bad := range []api.WebURL{
		"javascript:alert(1)//{path}", "file:///{path}", "//example.com/{path}", "https://{path}", "https://example.com{path}",
		"https://user:secret@example.com/{path}", "https://example.com/o/r", "https://example.com/{path}?l={line}", "https://example.com/\n{path}",
	} {
		require.Error(t, bad.Check(), bad)
	}
}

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

	const inQuery api.WebURL = "https://example.com/r?path=/{path}&at={commit}&line={line}&end={line}&column=1"
	require.NoError(t, inQuery.Check())
	require.Equal(t, "https://example.com/r?path=/a%26b&at=9f2c&line=7&end=7&column=1", inQuery.Link("9f2c", "a&b", 7))
	require.Equal(t, "https://example.com/r?path=/a&at=9f2c", inQuery.Link("9f2c", "a", 0))

	for _, bad := range []api.WebURL{
		"javascript:alert(1)//{path}", "file:///{path}", "//example.com/{path}", "https://{path}", "https://example.com{path}",
		"https://user:secret@example.com/{path}", "https://example.com/o/r", "https://example.com/{path}?l={line}", "https://example.com/\n{path}",
		"https://example.com/r?at=1&line={line}&path={path}",
	} {
		require.Error(t, bad.Check(), bad)
	}
}

func TestCommitLink(t *testing.T) {
	for ofFile, ofCommit := range map[string]string{
		"/blob/{commit}/{path}?plain=1#L{line}": "/commit/c", "/-/blob/{commit}/{path}#L{line}": "/-/commit/c", "/src/commit/{commit}/{path}": "/commit/c",
		"/src/{commit}/{path}#lines-{line}": "/commits/c", "/browse/{path}?at={commit}#{line}": "/commits/c", "/+/{commit}/{path}#{line}": "/+/c%5E%21",
		"/own/{path}?v={commit}#{line}": "/own/a?v=c", "?path=/{path}&version=GC{commit}&_a=contents": "/commit/c",
	} {
		require.Equal(t, "https://h/o/r"+ofCommit, api.WebURL("https://h/o/r"+ofFile).CommitLink("c", "a"))
	}
}

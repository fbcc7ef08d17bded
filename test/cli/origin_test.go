package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
)

func TestLinksFollowTheOrigin(t *testing.T) {
	u := newUser(t)
	clone := pushtest.Init(t, t.TempDir())
	clone.Commit(files{"a.go": "needle\n"})
	clone.Git("remote", "add", "origin", "unset")
	linkWith := func(origin string) string {
		clone.Git("remote", "set-url", "origin", origin)
		u.must("push", "--repo=o/r", "--wait", clone.Path)
		return u.exportCSV("needle")[0][5]
	}
	require.Contains(t, linkWith("https://example.com/scm/old/r.git"), "example.com/projects/old/repos/r/browse/")
	require.Contains(t, linkWith("https://gitlab.example.com/new/r.git"), "gitlab.example.com/new/r/-/blob/")
	require.Empty(t, linkWith("git@github.com-work:new/r.git"))

	u.must("repo", "set", "o/r", "--web-url=https://github.example.com/new/r/blob/{commit}/{path}#L{line}")
	require.Contains(t, linkWith("https://mirror.example.com/new/r.git"), "github.example.com/new/r/blob/", "an admin's choice stays")
}

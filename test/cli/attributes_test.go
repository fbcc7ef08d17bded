//go:build integration

package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
)

func TestGitAttributesAreHonoured(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	content := files{
		".gitattributes": "gen/** linguist-generated\nvendor/** -linguist-vendored\n*.tmpl linguist-language=Go\n",
		"gen/a.txt":      "needle\n", "vendor/b.txt": "needle\n", "c.tmpl": "needle\n",
	}
	check := func(s site, name string) {
		s.t.Helper()
		require.Equal(s.t, name+"/gen/a.txt\n", s.run("search", "-l", "needle is:generated repo:"+name).Stdout)
		require.Equal(s.t, 1, s.run("search", "needle is:vendored repo:"+name).ExitCode)
		require.Equal(s.t, name+"/c.tmpl\n", s.run("search", "-l", "needle lang:go repo:"+name).Stdout)
	}
	t.Run("a plain folder", func(t *testing.T) {
		s := u.site(t)
		s.must("push", "--repo=o/plain", "--wait", pushtest.Folder(t, t.TempDir(), content).Path)
		check(s, "o/plain")
	})
	t.Run("a remote whose rules change", func(t *testing.T) {
		s := u.site(t)
		repo := pushtest.Init(t, s.root.Join("o/remote"))
		repo.Commit(content)
		s.must("sync", "--once", s.list("o/remote"))
		check(s, "o/remote")
		repo.Commit(files{"gen/.gitattributes": "* linguist-generated=false\n"})
		s.must("sync", "--once", s.list("o/remote"))
		s.finds(u.AdminToken, "needle is:generated repo:o/remote")
	})
	t.Run("a commit that was pushed without them", func(t *testing.T) {
		s := u.site(t)
		repo := s.repo("o/earlier", "first")
		repo.Commit(content)
		s.pushWithoutSource("o/earlier", repo)
		s.must("push", "--wait", repo.Path)
		check(s, "o/earlier")
	})
}

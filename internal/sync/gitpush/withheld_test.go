package gitpush_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
)

// opened pushes to a new server as `spur push --public PATH...` does, and returns the last part of each path that became public.
func opened(t *testing.T, paths ...string) (public []string) {
	t.Helper()
	s := pushtest.NewServer(t)
	found, err := gitpush.DiscoverFor(t.Context(), s.Client, paths)
	require.NoError(t, err)
	for _, source := range found.Sources {
		result, err := gitpush.Push(t.Context(), s.Client, source, gitpush.Options{Public: new(true)})
		require.NoError(t, err)
		isPublic := s.Repo(result.Repo).Public
		require.Equal(t, isPublic, result.Withheld == "", "the reason is given")
		if isPublic {
			public = append(public, filepath.Base(source.Path))
		}
	}
	return public
}

func TestAPartOfAWorkTreeOpensNoRepositoryInIt(t *testing.T) {
	app, theme := pushtest.Init(t, filepath.Join(t.TempDir(), "app")), pushtest.Init(t, t.TempDir())
	theme.Commit(files{"a": "secret"})
	app.Git("-c", "protocol.file.allow=always", "submodule", "add", theme.Path, "docs/theme")
	app.Commit(files{"docs/guide/a": "1", ".gitignore": "internal/"})
	pushtest.Init(t, app.Join("docs/internal"))
	pushtest.Init(t, app.Join("docs/untracked"))
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(app.Join("docs"), link))

	require.Equal(t, []string{"guide"}, opened(t, app.Join("docs")))
	require.Equal(t, []string{"guide"}, opened(t, link))
	require.Equal(t, []string{"app", "guide"}, opened(t, filepath.Dir(app.Path), app.Join("docs")))
	require.Equal(t, []string{"guide", "theme"}, opened(t, app.Join("docs"), app.Join("docs/theme")))
}

func TestWhatAGitignoreLeavesOutIsOpenedOnlyByItsPath(t *testing.T) {
	for _, rules := range []string{"private/", "/private/*", "keys\nnotes", "private/*/**"} {
		site := pushtest.Folder(t, filepath.Join(t.TempDir(), "site"), files{".gitignore": rules, "private/notes/a": "secret"})
		pushtest.Init(t, site.Join("lib")).Commit(files{".gitignore": "*"})
		keys := pushtest.Init(t, site.Join("private/keys"))
		require.Equal(t, []string{"lib"}, opened(t, site.Path), rules)
		require.Empty(t, opened(t, site.Join("private")), rules)
		require.Equal(t, []string{"lib", "keys"}, opened(t, site.Path, keys.Path), rules)

		require.NoError(t, os.Symlink("private/keys", site.Join("latest")))
		require.Equal(t, []string{"lib"}, opened(t, site.Path), rules)
	}
}

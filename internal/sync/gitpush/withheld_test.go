package gitpush_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

// opened pushes to a new server as `spur push --public PATH...` does, and returns the last part of each path that became public.
func opened(t *testing.T, paths ...string) (public []string) {
	t.Helper()
	s := pushtest.NewServer(t)
	found, err := gitpush.DiscoverFor(t.Context(), s.Client, paths, gitpush.Options{})
	require.NoError(t, err)
	for _, source := range found.Sources {
		result, err := gitpush.Push(t.Context(), s.Client, source, gitpush.Options{Public: new(true)})
		if errors.Is(err, gitpush.ErrNoRest) {
			continue
		}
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

	require.Empty(t, opened(t, app.Join("docs")))
	require.Empty(t, opened(t, link))
	require.Equal(t, []string{"app"}, opened(t, filepath.Dir(app.Path), app.Join("docs")))
	require.Equal(t, []string{"theme"}, opened(t, app.Join("docs"), app.Join("docs/theme")))
}

func TestWhatAGitignoreLeavesOutIsOpenedOnlyByItsPath(t *testing.T) {
	tier.Integration(t)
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

func TestAFolderWhoseOnlyCloneHasLostItsGitFolderIsNotOpened(t *testing.T) {
	s, repo := pushed(t)
	require.NoError(t, os.RemoveAll(repo.Join(".git")))
	opening := gitpush.Options{Public: new(true)}
	found, err := gitpush.DiscoverFor(t.Context(), s.Client, []string{filepath.Dir(repo.Path)}, opening)
	require.NoError(t, err)
	result, err := gitpush.Push(t.Context(), s.Client, found.Sources[0], opening)
	require.NoError(t, err)
	require.False(t, s.Repo(result.Repo).Public)
}

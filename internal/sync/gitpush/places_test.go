package gitpush_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
)

func TestNewCodeAtAnOldPathFollowsNoRename(t *testing.T) {
	other := pushtest.Init(t, t.TempDir())
	other.Commit(files{"b": "1"})
	other.Commit(files{"secret": "2"})
	successors := map[string]func(path string){
		"no commit":     func(path string) { pushtest.Init(t, path) },
		"clone":         func(path string) { other.Git("clone", other.Path, path) },
		"shallow clone": func(path string) { other.Git("clone", "--depth=1", "file://"+other.Path, path) },
	}
	for name, create := range successors {
		for _, pushOnly := range []bool{false, true} {
			s, repo := pushed(t)
			s.Patch("o/r", api.RepoPatch{Name: new("o/retired")})
			s.PushOnly = pushOnly
			require.NoError(t, os.RemoveAll(repo.Path))
			create(repo.Path)
			require.Equal(t, refused, pushUnnamed(t, s, repo.Path), name)
			push(t, s, "o/r", repo.Path)
			require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path), name)
			require.Equal(t, files{"a": "1"}, s.Files("o/retired"), name)
		}
	}
}

func TestARefilledFolderJoinsNoRepositoryOfAnotherName(t *testing.T) {
	for _, firstName := range []string{"ci/build", "acme/docs"} {
		s, dir := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "ci/build"), files{"guide": "1"})
		push(t, s, firstName, dir.Path)
		s.Patch(firstName, api.RepoPatch{Name: new("acme/docs")})
		dir.Write(files{"guide": "2"})
		require.Equal(t, []string{"acme/docs"}, pushUnnamed(t, s, dir.Path), "it is still the same")

		require.NoError(t, os.Remove(dir.Join("guide")))
		dir.Write(files{"secret": "3"})
		require.Equal(t, refused, pushUnnamed(t, s, dir.Path), firstName)
		require.Equal(t, files{"guide": "2"}, s.Files("acme/docs"), firstName)
	}
}

func TestARenamedFolderIsComparedAsItIsPushed(t *testing.T) {
	for name, others := range map[string]files{
		"binary files":           {"site/a.png": "\x00a", "site/b.png": "\x00b"},
		"ignored from above":     {".gitignore": "*.o", "site/a.o": "a", "site/b.o": "b"},
		"a clone that is hidden": {"site/.deps/x/.git/HEAD": "", "site/.deps/x/a": "a", "site/.deps/x/b": "b"},
	} {
		s, src := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), others)
		pushtest.Init(t, src.Join("tool"))
		src.Write(files{"site/page": "1"})
		pushUnnamed(t, s, src.Path)
		s.Patch("src/site", api.RepoPatch{Name: new("acme/site")})
		src.Write(files{"site/page": "2"})
		require.Equal(t, []string{"acme/site", "src/tool"}, pushUnnamed(t, s, src.Path), name)
	}
}

func TestLinksInAFormerRepositoryAreNotFollowed(t *testing.T) {
	s, repo := pushed(t)
	require.NoError(t, os.Symlink(".", repo.Join("itself")))
	require.NoError(t, os.RemoveAll(repo.Join(".git")))
	found, err := gitpush.DiscoverFor(t.Context(), s.Client, []string{filepath.Dir(repo.Path)})
	require.NoError(t, err)
	require.Equal(t, 1, len(found.Sources))
}

func TestAWorkTreeWithoutItsGitFolderIsRefusedUnderAMachinesNewName(t *testing.T) {
	for _, name := range []string{"acme/api", "named/otherwise"} {
		s, src := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), nil)
		repo := pushtest.Init(t, src.Join("acme/api"))
		repo.Commit(files{"a": "1"})
		push(t, s, name, repo.Path)
		setSource(t, s, name, "file://before"+gitpush.FolderOf(gitpush.LocalPlace(repo.Path)))
		require.NoError(t, os.RemoveAll(repo.Join(".git")))
		require.Equal(t, refused, pushUnnamed(t, s, src.Path), name)
	}
}

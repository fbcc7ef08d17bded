package gitpush_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/knownbug"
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

func TestOneSharedNameDoesNotPassForTheSameFolder(t *testing.T) {
	s, dir := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "ci/out"), files{"README": "1", "p1": "1", "p2": "1", "p3": "1"})
	push(t, s, "acme/manual", dir.Path)
	dir.Write(files{"p1": "2"})
	require.Equal(t, []string{"acme/manual"}, pushUnnamed(t, s, dir.Path), "it is still the same")

	require.NoError(t, os.RemoveAll(dir.Path))
	pushtest.Folder(t, dir.Path, files{"README": "3", "pay1": "secret", "pay2": "secret"})
	require.Equal(t, refused, pushUnnamed(t, s, dir.Path))
}

func TestADividedFolderAtAnOldPathChangesNoRetiredRepository(t *testing.T) {
	s, src := pushedFolder(t)
	s.Patch("me/src", api.RepoPatch{Name: new("attic/src"), Public: new(true)})
	before := s.Repo("attic/src")
	require.NoError(t, os.RemoveAll(src.Path))
	pushtest.Init(t, src.Join("tool"))
	found, err := gitpush.DiscoverFor(t.Context(), s.Client, []string{src.Path})
	require.NoError(t, err)
	_, err = gitpush.Push(t.Context(), s.Client, found.Sources[0], gitpush.Options{Public: new(false)})
	require.True(t, api.HasCode(err, api.CodeOtherSource), "%v", err)
	require.Equal(t, before, s.Repo("attic/src"))
}

func TestANamedFolderThatIsDividedIsNotPassedOverUnderAMachinesNewName(t *testing.T) {
	for _, given := range []string{".", ".."} {
		s, src := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "me/src"), firstFiles)
		push(t, s, "acme/named", src.Path)
		setSource(t, s, "acme/named", "file://before"+gitpush.FolderOf(gitpush.LocalPlace(src.Path)))
		pushtest.Init(t, src.Join("tool"))
		require.Contains(t, pushUnnamed(t, s, src.Join(given)), "refused", given)

		require.NoError(t, os.RemoveAll(src.Path))
		pushtest.Init(t, src.Join("tool"))
		require.NotContains(t, pushUnnamed(t, s, src.Join(given)), "refused", "another machine's folder at that path")
	}
}

func TestAHiddenWorkTreeWithoutItsGitFolderIsNoPartOfAPlainFolder(t *testing.T) {
	for _, hidden := range []string{".deps/x", "lib/.deps/x"} {
		s, src := pushedFolder(t)
		link := filepath.Join(t.TempDir(), "link")
		require.NoError(t, os.Symlink(src.Path, link))
		pushtest.Init(t, src.Join(hidden)).Commit(files{"secret": "2"})
		push(t, s, "its/own", src.Join(hidden))
		require.NoError(t, os.RemoveAll(src.Join(hidden+"/.git")))
		for _, given := range []string{src.Path, link} {
			require.Equal(t, []string{"me/src"}, pushUnnamed(t, s, given))
			require.Equal(t, firstFiles, s.Files("me/src"), hidden)
			found, err := gitpush.DiscoverFor(t.Context(), s.Client, []string{given})
			require.NoError(t, err)
			require.Equal(t, []string{filepath.Join(given, hidden)}, found.LeftOutRepos(t.Context()))
		}
	}
}

// withholdings are the ways in which a repository comes to show none of its paths.
var withholdings = map[string]func(*pushtest.Server, string){
	"damaged":        (*pushtest.Server).Damage,
	"not searchable": (*pushtest.Server).Unindex,
}

func TestARenamedFolderThatHasChangedHealsItsRepository(t *testing.T) {
	for name, withhold := range withholdings {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "a renamed folder that has changed needs --repo while its repository shows no paths")
			s, src := pushedFolder(t)
			s.Patch("me/src", api.RepoPatch{Name: new("me/renamed")})
			withhold(s, "me/renamed")
			src.Write(files{"a": "2"})
			require.Equal(t, []string{"me/renamed"}, pushUnnamed(t, s, src.Path))
		})
	}
}

func TestARefilledFolderTakesNoRepositoryThatShowsNoPaths(t *testing.T) {
	for name, withhold := range withholdings {
		s, src := pushedFolder(t)
		s.Patch("me/src", api.RepoPatch{Name: new("me/renamed"), Public: new(true)})
		withhold(s, "me/renamed")
		require.NoError(t, os.RemoveAll(src.Path))
		src.Write(files{"secret": "2"})
		require.Equal(t, refused, pushUnnamed(t, s, src.Path), name)
	}
}

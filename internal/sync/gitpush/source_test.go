package gitpush_test

import (
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
)

// discover returns the names of all sources but the rest of a folder of repositories.
func discover(t *testing.T, paths ...string) (names []string, found gitpush.Found) {
	t.Helper()
	found, err := gitpush.Discover(t.Context(), paths)
	require.NoError(t, err)
	for _, source := range found.Sources {
		if !source.IsRest {
			names = append(names, source.Name)
		}
	}
	return names, found
}

func TestDiscover(t *testing.T) {
	src := pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), files{"loose.txt": "", "notes/deep/a": "", ".cache/b": ""})
	for _, path := range []string{"flat", "flat/vendored", "host/acme/api"} {
		pushtest.Init(t, src.Join(path))
	}
	pushtest.Folder(t, src.Join("empty"), nil)
	pushtest.Init(t, src.Join("acme/bare.git"), "--bare")
	require.NoError(t, os.Symlink(pushtest.Init(t, t.TempDir()).Path, src.Join("linked")))
	require.NoError(t, os.Symlink(".", src.Join("cycle")))

	names, _ := discover(t, src.Path, src.Join("flat"), src.Join("flat/.git"))
	require.Equal(t, []string{"acme/bare", "src/flat", "flat/vendored", "host/acme/api", "src/linked"}, names)
	s := pushtest.NewServer(t)
	rest := pushUnnamed(t, s, src.Path)[0]
	require.Equal(t, files{"loose.txt": "", "notes/deep/a": "", "cycle": pushtest.Symlink}, s.Files(rest))

	names, found := discover(t, src.Join("notes"))
	require.Equal(t, []string{"src/notes"}, names)
	require.Empty(t, found.Notice(t.Context()))

	for _, bad := range []string{"loose.txt", "absent"} {
		_, err := gitpush.Discover(t.Context(), []string{src.Join(bad)})
		require.ErrorContains(t, err, bad)
	}
}

func TestRepositoriesAreFoundAtAnyDepth(t *testing.T) {
	src := pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), nil)
	outer := pushtest.Init(t, src.Join("outer"))
	pushtest.Init(t, outer.Join("submodule"), "--separate-git-dir", outer.Join(".git/module")).Commit(files{"a": "1"})
	outer.Commit(files{"lib/a": "1"})
	for _, path := range []string{"inner", "inner/.deeper", "lib/x/y"} {
		pushtest.Init(t, outer.Join(path))
	}
	pushtest.Init(t, outer.Join("bare.git"), "--bare")
	names, found := discover(t, src.Path)
	require.Equal(t, []string{"src/outer", "outer/bare", "outer/inner", "outer/inner/.deeper", "outer/lib/x/y"}, names)
	require.Empty(t, found.Notice(t.Context()))
}

func TestARepositoryInAHiddenOrIgnoredFolderIsNamed(t *testing.T) {
	for _, path := range []string{".trash/old/repo", "outer/.cache/repo", "outer/build", "outer/build/deps/repo"} {
		src := pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), nil)
		pushtest.Init(t, src.Join("outer")).Commit(files{".gitignore": "build/"})
		pushtest.Init(t, src.Join(path))
		names, found := discover(t, src.Path)
		require.Equal(t, []string{"src/outer"}, names)
		require.Contains(t, found.Notice(t.Context()), strconv.Quote(src.Join(path)))

		names, found = discover(t, src.Path, src.Join(path))
		require.Len(t, names, 2)
		require.Empty(t, found.Notice(t.Context()))
	}
}

func TestEachRepositoryThatIsLeftOutIsNamedUpToAScreenful(t *testing.T) {
	src := pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), nil)
	pushtest.Init(t, src.Join("outer")).Commit(files{".gitignore": "build/"})
	paths := []string{".config/a", ".config/b", "outer/.cache/c", "outer/build/d"}
	for _, path := range paths {
		pushtest.Init(t, src.Join(path))
	}
	_, found := discover(t, src.Path)
	for _, path := range paths {
		require.Equal(t, 1, strings.Count(found.Notice(t.Context()), strconv.Quote(src.Join(path))), path)
	}
	require.NotContains(t, found.Notice(t.Context()), "more")

	for i := range 30 {
		src.Write(files{".config/" + strconv.Itoa(i) + "/.git/HEAD": ""})
	}
	require.Len(t, found.LeftOutRepos(t.Context()), 20)
	require.Contains(t, found.Notice(t.Context()), "There may be more.")
}

// Nothing on the disk tells one that is wanted from a dependency or the trash.
func TestARepositoryInAHiddenOrIgnoredFolderIsFoundOnlyByItsOwnPath(t *testing.T) {
	for name, path := range map[string]string{"hidden": ".config/editor", "ignored": "tool/build/dependency"} {
		t.Run(name, func(t *testing.T) {
			src := pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), nil)
			pushtest.Init(t, src.Join("tool")).Commit(files{".gitignore": "build/"})
			pushtest.Init(t, src.Join(path))
			names, _ := discover(t, src.Path)
			require.Equal(t, []string{"src/tool"}, names)
			names, _ = discover(t, src.Path, src.Join(path))
			require.Len(t, names, 2)
		})
	}
}

func TestFoldersWithTheSameHiddenDependencyDoNotClash(t *testing.T) {
	s, infra := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "infra"), files{"prod/main.tf": "1", "test/main.tf": "2"})
	for _, name := range []string{"prod", "test"} {
		pushtest.Init(t, infra.Join(name+"/.terraform/modules/vpc")).Commit(files{"vpc.tf": name})
		require.NotContains(t, pushUnnamed(t, s, infra.Join(name)), "refused")
	}
}

func TestWhatLiesInsideAWorkTreeIsNotPublishedWithIt(t *testing.T) {
	s, src := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), nil)
	outer := pushtest.Init(t, src.Join("outer"))
	outer.Commit(files{"a": "1"})
	outer.Git("worktree", "add", "linked")
	pushtest.Init(t, outer.Join("inner")).Commit(files{"b": "2"})
	names, found := discover(t, src.Path)
	require.Equal(t, []string{"src/outer", "outer/inner"}, names)
	for _, source := range found.Sources[1:] {
		_, err := gitpush.Push(t.Context(), s.Client, source, gitpush.Options{Public: new(true)})
		require.NoError(t, err)
		require.Equal(t, source.Name == "src/outer", s.Repo(source.Name).Public)
	}
}

func TestANestedRepositoryThatIsReachedInAnotherWayIsPushedOnceAndNotAsNested(t *testing.T) {
	src := pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), nil)
	pushtest.Init(t, src.Join("app"))
	inner := pushtest.Init(t, src.Join("app/libs/inner"))
	check := func(name string, paths ...string) {
		names, found := discover(t, paths...)
		require.Equal(t, []string{"src/app", name}, names)
		require.False(t, found.Sources[len(found.Sources)-1].IsNested)
		require.Empty(t, found.Notice(t.Context()))
	}
	check("libs/inner", src.Path, inner.Path)
	check("libs/inner", src.Path, src.Join("app/libs"))
	require.NoError(t, os.Symlink(inner.Path, src.Join("link")))
	check("src/link", src.Path)
}

func TestANestedRepositoryKeepsItsNameWhenALinkAppears(t *testing.T) {
	s, src := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), nil)
	s.PushOnly = true
	pushtest.Init(t, src.Join("app"))
	pushtest.Init(t, src.Join("app/inner"))
	names := pushUnnamed(t, s, src.Path)
	require.NoError(t, os.Symlink("app/inner", src.Join("link")))
	require.Equal(t, names, pushUnnamed(t, s, src.Path))
}

func TestNothingInAFormerRepositoryGoesUnnoticed(t *testing.T) {
	s, repo := pushed(t)
	require.NoError(t, os.Rename(repo.Join(".git"), repo.Join(".bare")))
	pushtest.Folder(t, repo.Join(".bare"), nil).Git("worktree", "add", "--detach", "../main")
	hidden := pushtest.Init(t, repo.Join(".old/clone"))
	require.Equal(t, []string{"refused", "r/.bare", "r/main"}, pushUnnamed(t, s, repo.Path))
	found, err := gitpush.DiscoverFor(t.Context(), s.Client, []string{repo.Path}, gitpush.Options{})
	require.NoError(t, err)
	require.Contains(t, found.Notice(t.Context()), strconv.Quote(hidden.Path))
}

func TestAHiddenFolderIsNoPartOfAPlainFolder(t *testing.T) {
	want := files{"a": "1", ".profile": "2"}
	s, site := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "me/site"), want)
	site.Write(files{".conf/b": "3"})
	clone := pushtest.Init(t, site.Join(".deps/x"))
	clone.Commit(files{"secret": "3"})
	_, found := discover(t, site.Path)
	require.Contains(t, found.Notice(t.Context()), strconv.Quote(clone.Path))
	require.Equal(t, []string{"me/site"}, pushUnnamed(t, s, site.Path))
	require.Equal(t, want, s.Files("me/site"))
}

func TestALinkedWorkTreeInAHiddenFolderIsNamed(t *testing.T) {
	site, other := pushtest.Folder(t, t.TempDir(), files{"a": "1"}), pushtest.Init(t, t.TempDir())
	other.Commit(files{"b": "2"})
	other.Git("worktree", "add", site.Join(".trees/topic"))
	_, found := discover(t, site.Path)
	require.Equal(t, []string{site.Join(".trees/topic")}, found.LeftOutRepos(t.Context()))
}

func TestALinkToANestedRepositoryDoublesNoneInsideIt(t *testing.T) {
	src := pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), nil)
	for _, path := range []string{"w", "w/n", "w/n/m"} {
		pushtest.Init(t, src.Join(path)).Commit(files{"a": path})
	}
	s := pushtest.NewServer(t)
	before := pushUnnamed(t, s, src.Path)
	require.NoError(t, os.Symlink("w/n", src.Join("link")))
	require.ElementsMatch(t, before, pushUnnamed(t, s, src.Path))
}

func TestALinkBesideARepositoryDoesNotDoubleIt(t *testing.T) {
	for _, pushOnly := range []bool{false, true} {
		s, src := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), nil)
		s.PushOnly = pushOnly
		repo := pushtest.Init(t, src.Join("tool"))
		require.NoError(t, os.Symlink("tool", src.Join("current")))
		pushAll := func(content string) {
			repo.Commit(files{"a": content})
			_, found := discover(t, src.Path)
			found.Sources = found.Sources[1:]
			found.PushAll(t.Context(), s.Client, gitpush.Options{}, io.Discard, func(_ *gitpush.Source, _ gitpush.Result, err error) {
				assert.NoError(t, err)
			})
			require.Equal(t, files{"a": content}, s.Files("src/tool"))
		}
		pushAll("1")
		require.Nil(t, s.Files("src/current"))

		push(t, s, "src/current", repo.Path)
		pushAll("2")
		require.Equal(t, files{"a": "2"}, s.Files("src/current"), "a double from an earlier release is kept in step")
	}
}

func TestTheRestOfAFolderGetsARepositoryOnceItHasFiles(t *testing.T) {
	s, src := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "me/src"), files{".DS_Store": "1"})
	pushtest.Init(t, src.Join("tool"))
	require.Equal(t, []string{"src/tool"}, pushUnnamed(t, s, src.Path))

	require.NoError(t, os.Rename(src.Join(".DS_Store"), src.Join("a")))
	require.Equal(t, []string{"me/src", "src/tool"}, pushUnnamed(t, s, src.Path))

	require.NoError(t, os.Remove(src.Join("a")))
	pushUnnamed(t, s, src.Path)
	require.Equal(t, files{}, s.Files("me/src"))
}

func TestTheRestOfAFolderCostsNoRepositoryItsName(t *testing.T) {
	s, git := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "srv/git"), files{"README": "1"})
	pushtest.Init(t, git.Join("srv/git"))
	names := pushUnnamed(t, s, git.Path)
	require.Regexp(t, `^srv/git-[0-9a-f]{8}$`, names[0])
	require.Equal(t, "srv/git", names[1])
}

func TestNamesAreValidAndDistinct(t *testing.T) {
	seen := map[string]bool{}
	for _, part := range []string{"my project", "my-project", "my&project", "日本", "中国", "..", ".", "", "/", "\xe9",
		strings.Repeat("x", 200), strings.Repeat("x", 201)} {
		name := gitpush.Name(part, part)
		require.NoError(t, limits.CheckRepoName(name))
		require.False(t, seen[name], name)
		seen[name] = true
	}
	require.Equal(t, "C++/.github", gitpush.Name("C++", ".github.git"))
}

func TestSourcesThatShareANameAllGetAnother(t *testing.T) {
	root := pushtest.Folder(t, t.TempDir(), nil)
	for _, path := range []string{"one/acme/api", "two/acme/API", "two/acme/api.git"} {
		pushtest.Init(t, root.Join(path))
	}
	names, _ := discover(t, root.Join("one"), root.Join("two"))
	distinct := map[string]bool{}
	for _, name := range names {
		require.Regexp(t, `(?i)^acme/api-[0-9a-f]{8}$`, name)
		distinct[strings.ToLower(name)] = true
	}
	require.Len(t, distinct, 3)
}

package gitpush_test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

func TestANestedRepositoryIsStillPushedOnceTheOuterOneHasAddedIt(t *testing.T) {
	for _, pushOnly := range []bool{false, true} {
		s, src := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), nil)
		s.PushOnly = pushOnly
		outer, inner := pushtest.Init(t, src.Join("outer")), pushtest.Init(t, src.Join("outer/inner"))
		inner.Commit(files{"b": "1"})
		names := pushUnnamed(t, s, src.Path)
		outer.Commit(files{"a": "1"})
		inner.Commit(files{"b": "2"})
		require.Equal(t, names, pushUnnamed(t, s, src.Path))
		require.Equal(t, files{"b": "2"}, s.Files("outer/inner"))
		require.Equal(t, []string{"outer"}, opened(t, src.Path))

		require.NoError(t, os.RemoveAll(inner.Path))
		require.NoError(t, os.Symlink(".", inner.Path))
		require.Equal(t, names[:1], pushUnnamed(t, s, src.Path), "a link in its place is not followed")
	}
}

func TestWhatTheServerHasAndAPushLeavesOutIsNamedAndCanBeClosed(t *testing.T) {
	tier.Integration(t)
	for name, leaveOut := range map[string]func(outer pushtest.Dir){
		"a submodule": func(outer pushtest.Dir) {
			outer.Git("submodule", "add", "./inner", "inner")
			outer.Git("submodule", "absorbgitdirs")
		},
		"ignored":     func(outer pushtest.Dir) { outer.Commit(files{".gitignore": "inner"}) },
		"plain files": func(outer pushtest.Dir) { require.NoError(t, os.RemoveAll(outer.Join("inner/.git"))) },
	} {
		for _, above := range []string{"src", strings.Repeat("long", 40)} {
			s, src := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), above), nil)
			outer, inner := pushtest.Init(t, src.Join("outer")), pushtest.Init(t, src.Join("outer/inner"))
			inner.Commit(files{"b": "1"})
			pushUnnamed(t, s, src.Path)
			s.Patch("outer/inner", api.RepoPatch{Name: new("o/r"), Public: new(true)})
			inner.Commit(files{"b": "2"})
			leaveOut(outer)

			found, err := gitpush.DiscoverFor(t.Context(), s.Client, []string{src.Path}, gitpush.Options{})
			require.NoError(t, err)
			require.Len(t, found.Sources, 2, name)
			require.Equal(t, 1, strings.Count(found.Notice(t.Context()), strconv.Quote(inner.Path)), name)
			require.Len(t, found.Unreached, 1, name)
			require.NoError(t, found.Unreached[0].MakePrivate(t.Context(), s.Client))
			require.False(t, s.Repo("o/r").Public)
			require.Equal(t, files{"b": "1"}, s.Files("o/r"))

			found, err = gitpush.DiscoverFor(t.Context(), s.Client, []string{src.Path, inner.Path}, gitpush.Options{})
			require.NoError(t, err)
			require.Empty(t, found.Unreached, "once its path is given")
		}
	}
}

func TestTheClonesOfAFolderThatHasBecomeAWorkTreeAreStillReached(t *testing.T) {
	s, src := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "me/src"), nil)
	for _, name := range []string{"gone", "ignored", "kept"} {
		pushtest.Init(t, src.Join(name)).Commit(files{"a": "1"})
	}
	pushUnnamed(t, s, src.Path)
	require.NoError(t, os.RemoveAll(src.Join("gone")))
	pushtest.Init(t, src.Path).Write(files{".gitignore": "ignored"})
	require.Equal(t, []string{"me/src", "src/kept"}, pushUnnamed(t, s, src.Path))

	found, err := gitpush.DiscoverFor(t.Context(), s.Client, []string{src.Path}, gitpush.Options{Public: new(false)})
	require.NoError(t, err)
	require.Equal(t, []gitpush.Unreached{
		{Path: src.Join("gone"), Repo: s.Repo("src/gone")},
		{Path: src.Join("ignored"), Repo: s.Repo("src/ignored")},
	}, found.Unreached)
}

func TestALongPathThatHasGone(t *testing.T) {
	s, src := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), nil)
	long := pushtest.Init(t, src.Join(strings.Repeat("文档", 10)))
	_, err := tryPush(t, s, "o/r", long.Path, gitpush.Options{Public: new(true)})
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(long.Path))

	found, err := gitpush.DiscoverFor(t.Context(), s.Client, []string{src.Path}, gitpush.Options{})
	require.NoError(t, err)
	require.Len(t, found.Unreached, 1)
	require.NoError(t, found.Unreached[0].MakePrivate(t.Context(), s.Client))
	require.False(t, s.Repo("o/r").Public)
}

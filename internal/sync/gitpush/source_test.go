package gitpush_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/knownbug"
)

func discover(t *testing.T, paths ...string) (names []string, found gitpush.Found) {
	t.Helper()
	found, err := gitpush.Discover(paths)
	require.NoError(t, err)
	for _, source := range found.Sources {
		names = append(names, source.Name)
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

	names, found := discover(t, src.Path, src.Join("flat"), src.Join("flat/.git"))
	require.Equal(t, []string{"acme/bare", "src/flat", "host/acme/api", "src/linked", "src/notes"}, names)
	require.Equal(t, []string{src.Join("cycle"), src.Join("loose.txt")}, found.Loose)

	names, found = discover(t, src.Join("notes"))
	require.Equal(t, []string{"src/notes"}, names)
	require.Empty(t, found.LooseNotice())

	for _, bad := range []string{"loose.txt", "absent"} {
		_, err := gitpush.Discover([]string{src.Join(bad)})
		require.ErrorContains(t, err, bad)
	}
}

func TestRepositoriesAreFoundAtAnyDepth(t *testing.T) {
	knownbug.Expect(t, "a repository inside another's work tree, or under a hidden folder, is left out with no notice")
	src := pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), nil)
	for _, path := range []string{"outer", "outer/inner", ".hidden/repo"} {
		pushtest.Init(t, src.Join(path))
	}
	names, _ := discover(t, src.Path)
	require.Len(t, names, 3)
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

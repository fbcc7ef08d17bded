package gitpush

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/knownbug"
)

func writeFiles(t *testing.T, files map[string]string) string {
	root := t.TempDir()
	for name, content := range files {
		path := filepath.Join(root, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	}
	return root
}

// listed returns the files of each plain folder that a push of the given paths would send, but for the rules themselves.
func listed(t *testing.T, given ...string) (paths []string) {
	found, err := Discover(t.Context(), given)
	require.NoError(t, err)
	for _, source := range found.Sources {
		if source.IsGit() {
			continue
		}
		entries, err := source.tree.(*folder).list(t.Context())
		require.NoError(t, err)
		for _, e := range entries {
			if filepath.Base(e.path) != ignoreFile {
				paths = append(paths, e.path)
			}
		}
	}
	return paths
}

func TestAPlainFoldersGitignoreIsRead(t *testing.T) {
	root := writeFiles(t, map[string]string{
		".gitignore": "\uFEFF.env\r\nbuild/\r\n*.log\r\nout/*\r\n!out/keep\r\n",
		".env":       "", "a/.env": "", "build/x": "", "a/build": "", "x.log": "", "out/drop": "", "out/keep": "", ":(odd)*": "",
		"a/.gitignore": "!kept.log\r/only\r", "a/kept.log": "", "a/only": "", "only": "",
		"b/.gitignore": "\xff\xfek\x00e\x00y\x00\r\x00\n\x00", "b/key": "", "key": "",
	})
	require.NoError(t, os.Symlink("a", filepath.Join(root, "link")))
	require.Equal(t, []string{":(odd)*", "a/build", "a/kept.log", "key", "link", "only", "out/keep"}, listed(t, root))

	require.Equal(t, []string{"x"}, listed(t, writeFiles(t, map[string]string{".gitignore": "absent", "x": ""})))
}

func TestRulesAboveAFolderCount(t *testing.T) {
	files := map[string]string{".gitignore": ".env\nsecrets/\n", "app/.env": "", "app/main": "", "secrets/key": "", "lib/.git/HEAD": ""}
	require.Equal(t, []string{"main"}, listed(t, writeFiles(t, files)), "folders beside a repository")

	files[".git/HEAD"] = ""
	clone := writeFiles(t, files)
	require.Equal(t, []string{"main"}, listed(t, filepath.Join(clone, "app")), "a part of a work tree")
	require.Equal(t, []string{"key"}, listed(t, filepath.Join(clone, "secrets")), "a folder that the user names")
}

func TestOnlyTheRulesThatIgnoreANamedFolderAreSkipped(t *testing.T) {
	for _, rules := range []map[string]string{
		{".gitignore": ".env\ndist/\n"},
		{".gitignore": "\uFEFF*\r\n.env\r\n"},
		{".gitignore": "dist/\n**/dist/*\n.env\napp/dist/**\n"},
		{".gitignore": "dist\n/app\n.env\ndist/"},
		{".gitignore": "# The same line, in two files\n.env\n", "app/.gitignore": "\ndist\n"},
	} {
		top := writeFiles(t, rules)
		pushtest.Folder(t, top, pushtest.Files{".git/HEAD": "", "app/dist/.env": "", "app/dist/index.js": ""})
		pushtest.Folder(t, top, pushtest.Files{"app/dist/.gitignore": "key\nprivate/", "app/dist/key": "", "app/dist/private/a": ""}) // Its own rules count too.
		require.Equal(t, []string{"index.js"}, listed(t, filepath.Join(top, "app/dist")), "%q", rules)
	}
}

func TestRulesAboveCountBesideARepositoryAndThroughALink(t *testing.T) {
	top := writeFiles(t, map[string]string{
		".git/HEAD": "", ".gitignore": ".env\nsecrets/\n",
		"part/app/main": "", "part/app/.env": "", "part/secrets/key": "", "part/secrets/.env": "",
	})
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(filepath.Join(top, "part"), link))
	require.Equal(t, []string{"app/main"}, listed(t, link))

	require.NoError(t, os.MkdirAll(filepath.Join(top, "part/module/.git"), 0o755))
	require.Equal(t, []string{"main"}, listed(t, filepath.Join(top, "part")))
	require.Equal(t, []string{"main"}, listed(t, link))
}

// notesBesideARepository returns a folder with rules, and the plain folder in it.
func notesBesideARepository(t *testing.T) (top, notes string) {
	top = writeFiles(t, map[string]string{".gitignore": "*.env", "notes/a": "", "notes/p.env": "", "lib/.git/HEAD": ""})
	return top, filepath.Join(top, "notes")
}

func TestTheOuterFoldersRulesCountInEitherOrder(t *testing.T) {
	top, notes := notesBesideARepository(t)
	require.Equal(t, []string{"a"}, listed(t, top, notes))
	require.Equal(t, []string{"a"}, listed(t, notes, top))
}

func TestAFolderGainsNoFileWhenItIsGivenAlone(t *testing.T) {
	knownbug.Expect(t, "a folder that is pushed by its own path gains what a plain folder above it had left out")
	top, notes := notesBesideARepository(t)
	require.Equal(t, listed(t, top), listed(t, notes))
}

func TestRulesAreReadAsPeopleSaveThem(t *testing.T) {
	const wide = "d\x00i\x00s\x00t\x00\r\x00\n\x00"
	for name, rules := range map[string]string{
		"PowerShell has appended to UTF-8": ".env\n" + wide,
		"a shell has appended to UTF-16":   "\xff\xfe" + wide + ".env\n",
		"macOS's template":                 ".env\nIcon\r\r\nIcon[\r]\ndist\n",
		"a line was added after lone CRs":  ".env\rdist\rother\n",
	} {
		root := writeFiles(t, map[string]string{".gitignore": rules, ".env": "", "dist/x": "", "Icon/index.tsx": ""})
		require.Equal(t, []string{"Icon/index.tsx"}, listed(t, root), name)
	}
	if runtime.GOOS == "linux" { // Others refuse such a name.
		require.Empty(t, listed(t, writeFiles(t, map[string]string{".gitignore": "donn\xe9es/\n", "donn\xe9es/x": ""})))
	}
}

func TestTheCallersWayOfReadingPathsIsIgnored(t *testing.T) {
	for _, way := range []string{"LITERAL", "GLOB", "NOGLOB", "ICASE"} {
		t.Run(way, func(t *testing.T) {
			t.Setenv("GIT_"+way+"_PATHSPECS", "1")
			require.Equal(t, []string{"a"}, listed(t, writeFiles(t, map[string]string{".gitignore": "b", "a": "", "b": ""})))
		})
	}
}

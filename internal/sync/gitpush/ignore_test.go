package gitpush

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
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
	require.Equal(t, []string{"app/main"}, listed(t, writeFiles(t, files)), "folders beside a repository")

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
	require.Equal(t, []string{"app/main"}, listed(t, filepath.Join(top, "part")))
	require.Equal(t, []string{"app/main"}, listed(t, link))
}

func TestAFolderGainsNoFileWhenItIsGivenAlone(t *testing.T) {
	top := writeFiles(t, map[string]string{".gitignore": "*.env", "notes/a": "", "notes/p.env": ""})
	require.Equal(t, []string{"notes/a"}, listed(t, top))
	require.Equal(t, []string{"a"}, listed(t, filepath.Join(top, "notes")))
}

func TestAllOfGitsExcludesCount(t *testing.T) {
	personal := writeFiles(t, map[string]string{"rules": "\uFEFF*.pem\n*.log"})
	app := pushtest.Init(t, t.TempDir())
	app.Commit(pushtest.Files{".gitignore": "\uFEFF!kept.log"})
	app.Git("config", "core.excludesFile", filepath.Join(personal, "rules"))
	app.Write(pushtest.Files{".git/info/exclude": "/docs/local.env\n!public.pem\ndocs/"})
	linked := filepath.Join(t.TempDir(), "linked")
	app.Git("worktree", "add", linked)
	for _, top := range []string{app.Path, linked} {
		docs := pushtest.Folder(t, filepath.Join(top, "docs"), pushtest.Files{"local.env": "", "key.pem": "", "public.pem": "", "a.log": "", "kept.log": ""})
		require.Equal(t, []string{"kept.log", "public.pem"}, listed(t, docs.Path))
	}
}

func TestTheUsersExcludesCountOutsideAWorkTree(t *testing.T) {
	t.Setenv("GIT_CONFIG_GLOBAL", os.DevNull)
	t.Setenv("XDG_CONFIG_HOME", writeFiles(t, map[string]string{"git/ignore": "/conf/key"}))
	dir := writeFiles(t, map[string]string{"a": "", "conf/key": ""})
	require.Equal(t, []string{"a"}, listed(t, dir))

	home := writeFiles(t, map[string]string{"settings": "[core]\nexcludesFile = ~/rules\n", "rules": "a"})
	t.Setenv("HOME", home)
	t.Setenv("GIT_CONFIG_GLOBAL", filepath.Join(home, "settings"))
	require.Equal(t, []string{"conf/key"}, listed(t, dir))
}

func TestAFolderWithoutRulesNeedsNoGit(t *testing.T) {
	t.Setenv("PATH", "")
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	require.Equal(t, []string{"a"}, listed(t, writeFiles(t, map[string]string{"a": ""})))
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

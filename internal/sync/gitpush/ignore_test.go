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

func TestAFolderHasTheSameFilesHoweverItIsReached(t *testing.T) {
	top := writeFiles(t, map[string]string{".gitignore": "*.env", "notes/a": "", "notes/p.env": "", "lib/.git/HEAD": ""})
	notes, link := filepath.Join(top, "notes"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(notes, link))
	for _, given := range [][]string{{top}, {top, notes}, {notes, top}, {notes}, {link}} {
		require.Equal(t, []string{"a"}, listed(t, given...), given)
	}
	found, err := Discover(t.Context(), []string{notes})
	require.NoError(t, err)
	require.Contains(t, found.Notice(t.Context()), filepath.Join(top, ignoreFile))

	pushtest.Folder(t, top, pushtest.Files{".gitignore": "*.env\nnotes/"})
	require.Empty(t, listed(t, top))
	for _, given := range [][]string{{top, notes}, {notes, top}, {notes}} {
		require.Equal(t, []string{"a"}, listed(t, given...), "one that is named is wanted: %v", given)
	}
}

// homeWith makes a home folder that has these rules, a plain folder and a repository, and returns the first two.
func homeWith(t *testing.T, rules string) (home, notes string) {
	home = writeFiles(t, map[string]string{".gitignore": rules, "src/notes/a": "", "src/notes/p.env": "", "src/lib/.git/HEAD": ""})
	t.Setenv("HOME", home)
	return home, filepath.Join(home, "src/notes")
}

func TestAHomeFoldersRulesCountOnlyIfItIsNamed(t *testing.T) {
	_, notes := homeWith(t, "*\n!*/\n!.bashrc")
	pushtest.Folder(t, filepath.Dir(notes), pushtest.Files{".gitignore": "*.env"})
	require.Equal(t, []string{"a"}, listed(t, notes), "those below it count")

	home, notes := homeWith(t, "*.env")
	require.Equal(t, []string{"a"}, listed(t, home))
	require.Equal(t, []string{"a"}, listed(t, home, notes))
	require.Equal(t, []string{"a"}, listed(t, notes, filepath.Dir(home)))

	_, notes = homeWith(t, ".DS_Store")
	t.Setenv("PATH", "") // Running git for each folder would slow every look of a follower.
	require.Equal(t, []string{"a", "p.env"}, listed(t, notes))
}

func TestAFolderGainsNoFileThatAPushOfTheHomeFolderLeftOut(t *testing.T) {
	knownbug.Expect(t, "a home folder's .gitignore doesn't count for a folder that is pushed by its own path")
	home, notes := homeWith(t, "*.env")
	require.Equal(t, listed(t, home), listed(t, notes))
}

func TestTheRulesAboveBothEndsOfALinkCount(t *testing.T) {
	near := writeFiles(t, map[string]string{".git/HEAD": "", ".gitignore": "a"})
	far := writeFiles(t, map[string]string{".gitignore": "b", "site/a": "", "site/b": "", "site/c": ""})
	require.NoError(t, os.Symlink(filepath.Join(far, "site"), filepath.Join(near, "link")))
	require.Equal(t, []string{"c"}, listed(t, filepath.Join(near, "link")))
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

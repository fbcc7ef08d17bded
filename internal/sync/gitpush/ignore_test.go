package gitpush

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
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

// listed returns the files of each plain folder that a push of path would send, but for the rules themselves.
func listed(t *testing.T, path string) (paths []string) {
	found, err := Discover([]string{path})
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

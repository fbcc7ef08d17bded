package gitpush_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
)

// omissionsOf pushes a plain folder, by a name if that isn't "", and returns what the user is told.
func omissionsOf(t *testing.T, path, name string) string {
	source, err := gitpush.Open(path)
	require.NoError(t, err)
	if name != "" {
		source.NameAs(name)
	}
	_, err = gitpush.Push(t.Context(), pushtest.NewServer(t).Client, source, gitpush.Options{})
	require.NoError(t, err)
	return strings.Join(source.Omissions(), "\n")
}

func TestAPlainFolderNamesTheFoldersThatItLeavesOut(t *testing.T) {
	dir := pushtest.Folder(t, t.TempDir(), files{
		"a": "", ".github/ci.yml": "", ".gitignore": ".venv/", ".venv/lib": "", ".spur/admin-token": "", ".spur/processes.json": "",
	})
	pushtest.Init(t, dir.Join("deps/tool"))
	require.Regexp(t, `^\S+ leaves out hidden folders: "[^"]*/\.github"\. [^\n]*$`, omissionsOf(t, dir.Path, ""))
	require.Regexp(t, `o/r leaves out git repositories: "[^"]*/deps/tool"\.`, omissionsOf(t, dir.Path, "o/r"))

	dir.Write(files{".a/f": "", ".b/f": "", ".c/f": "", "sub/.d/f": ""})
	require.Contains(t, omissionsOf(t, dir.Path, ""), `/.c" and 2 more.`)
}

func TestAFolderThatRulesEmptySaysSo(t *testing.T) {
	for rules, named := range map[string]string{"dist/*": `"dist/*"`, "dist/*\n!.keep": `"dist/*"`, "*\n!*/": `"*"`, "*.js": `"*.js"`} {
		top := pushtest.Folder(t, t.TempDir(), files{".gitignore": rules, "dist/.keep": "", "dist/lib/a.js": ""})
		require.Contains(t, omissionsOf(t, top.Join("dist"), "o/r"), named)
	}
	require.Empty(t, omissionsOf(t, pushtest.Folder(t, t.TempDir(), files{".gitignore": "b", "a": "", "b": ""}).Path, "o/r"))
}

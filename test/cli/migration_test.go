//go:build integration

package cli_test

import (
	"encoding/csv"
	"strings"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
)

func (u user) pushFiles(repo string, content files) {
	u.must("push", "--repo="+repo, "--wait", pushtest.Folder(u.t, u.t.TempDir(), content).Path)
}

// exportCSV returns the rows after the headings.
func (u user) exportCSV(query ...string) [][]string {
	out := u.must(append([]string{"export", "--csv"}, query...)...)
	rows, err := csv.NewReader(strings.NewReader(out)).ReadAll()
	require.NoError(u.t, err)
	require.Equal(u.t, []string{"\uFEFFrepo", "path", "line", "text", "commit", "url"}, rows[0])
	return rows[1:]
}

func TestCountAndExportCallSites(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.pushFiles("o/a", files{"a.go": "open()\n", "b.py": "open()\n", "c.go": "reopen()\n"})
	u.pushFiles("o/b", files{"=x.txt": "=open(\"a,b\")\n\t@open\n1e5\n"})

	require.Equal(t, "4\n", u.must("count", "open"))
	require.Equal(t, "2  o/a\n1  o/b\n3  (total)\n", u.must("count", "--by=repo", "-w", "open"))
	require.Equal(t, "3 lines  3 files  o/a\n2 lines  1 file   o/b\n5 lines  4 files  (total)\n", u.must("count", "--lines", "--by=repo", "open"))
	require.Contains(t, u.must("count", "--lines", "--json", "--by=org", "open"), `{"lines":5,"files":4,"groups":[{"name":"o","lines":5,"files":4}],"partial":false`)
	require.Contains(t, u.must("count", "--lines", "--json", "open"), `"lag":{"repos":0`)
	require.Equal(t, "o/a/a.go\n", u.must("search", "-lw", "open", "lang:go"))
	require.Equal(t, 1, u.run("count", "absent").ExitCode)
	require.Contains(t, u.run("count", "--by=size", "open").Stderr, "repo, org, language or month")

	var cells []string
	for _, row := range u.exportCSV("repo:o/b", "/open|1e5/") {
		cells = append(cells, strings.Join(row[:4], "|"))
	}
	require.Equal(t, []string{`o/b|'=x.txt|1|'=open("a,b")`, "o/b|'=x.txt|2|'\t'@open", "o/b|'=x.txt|3|'1e5"}, cells)
	require.Equal(t, []string{"o/a", "b.py", "", ""}, u.exportCSV("path:b.py")[0][:4])
	require.Empty(t, u.run("export", "--csv", "/(/").Stdout)
}

// tools returns a function that calls a tool of `spur mcp`.
func (u user) tools() func(tool string, arguments map[string]any) string {
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(u.t.Context(), &mcp.CommandTransport{Command: u.command("mcp")}, nil)
	require.NoError(u.t, err)
	u.t.Cleanup(func() { _ = session.Close() })
	return func(tool string, arguments map[string]any) string {
		result, err := session.CallTool(u.t.Context(), &mcp.CallToolParams{Name: tool, Arguments: arguments})
		require.NoError(u.t, err)
		return result.Content[0].(*mcp.TextContent).Text
	}
}

func TestAgentExploresARepository(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.pushFiles("o/r", files{
		"read me": "call Parse\nor Parse\n", "src/parse.go": "package p\n\nfunc Parse() {}\n", "src/use.go": "package p\n\nvar x = ParseAll()\n",
	})
	call := u.tools()
	type with = map[string]any
	require.Equal(t, "2 entries.\nsrc/\n\"read me\"\n", call("list_folder", with{"repo": "o/r"}))
	require.Equal(t, "2 entries.\nparse.go\nuse.go\n", call("list_folder", with{"repo": "o/r", "path": "src/"}))
	require.Regexp(t, `^Complete answer: 1 file.*\n\nrepo=o/r path="src/parse.go"\n3:func Parse`, call("search", with{"query": "symbol:Parse"}))
	require.Equal(t, "Matching files: 3.\nGo: 2 files\n(no language): 1 file\n", call("count", with{"query": "Parse", "by": "language"}))
	require.Equal(t, "Matching files: 2.\n", call("count", with{"query": "Parse", "whole_words": true}))
	require.Equal(t, "Matching lines: 4, in 3 files.\no/r: 4 lines in 3 files\n", call("count", with{"query": "content:Parse", "lines": true, "by": "repo"}))
	require.Equal(t, "3:func Parse() {}\nThe file ends at line 3.\n", call("read_file", with{"repo": "o/r", "path": "/src/parse.go", "start_line": 3, "end_line": nil}))
	require.Equal(t, "2 entries.\nparse.go\nuse.go\n", call("list_folder", with{"repo": "o/r", "path": "./src"}))
	require.Equal(t, "Matching files: 1.\n", call("count", with{"query": "symbol:Parse"}))
	require.Regexp(t, `^Complete answer: 3 files.*\n(repo=o/r path=.*\n){3}$`, call("search", with{"query": "Parse", "names_only": true}))
	require.Regexp(t, `^Best matches: 1 file.*\n- More files match`, call("search", with{"query": "Parse", "limit": 1}))

	for _, refusal := range []string{call("read_file", with{"repo": "o/r", "path": ""}), call("search", with{"query": ""}), call("count", with{"query": ""})} {
		require.NotRegexp(t, `URL|&\w+=|\?q=`, refusal)
	}
}

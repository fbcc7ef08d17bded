package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cli/local"
	"github.com/spur-search/spur/internal/sync/pushtest"
)

// stub gives one answer to every request, and keeps the last request.
type stub struct {
	url           string
	request       api.SearchRequest
	authorization string
}

func newStub(t *testing.T, answer string) *stub {
	s := &stub{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.authorization = r.Header.Get("Authorization")
		_ = json.NewDecoder(r.Body).Decode(&s.request) // Not every request is a search.
		fmt.Fprint(w, answer)
	}))
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

// isolate hides the user's own clusters and settings.
func isolate(t *testing.T) {
	for _, name := range []string{"HOME", "XDG_CACHE_HOME", "SPUR_SERVER", "SPUR_TOKEN"} {
		t.Setenv(name, t.TempDir())
	}
	os.Unsetenv("SPUR_SERVER")
	os.Unsetenv("SPUR_TOKEN")
}

func run(t *testing.T, args ...string) (stdout, stderr string, status int) {
	var out, errs strings.Builder
	root := New("test")
	root.SetArgs(args)
	root.SetOut(&out)
	root.SetErr(&errs)
	status = Run(t.Context(), root)
	return out.String(), errs.String(), status
}

func TestPrinting(t *testing.T) {
	isolate(t)
	s := newStub(t, `{"results": [
		{"locations": [{"repo": "o/r", "path": "a"}], "lines": [
			{"number": 2, "text": "x one", "ranges": [[0, 1]], "before": ["b1"], "after": ["x \u001b[2J"]},
			{"number": 3, "text": "x \u001b[2J", "ranges": [[0, 1]], "before": ["x one"], "after": ["b4"]},
			{"number": 9, "text": "far x", "offset": 5000, "ranges": [[4, 5], [4, 99]], "before": ["b8"]}]},
		{"locations": [{"repo": "o/r", "path": "x?", "path_base64": "eOk="}, {"repo": "o/s", "path": "x\ny"}]}]}`)
	for flag, want := range map[string]string{
		"-C1": "o/r/a-1-b1\no/r/a:2:x one\no/r/a:3:x \\x1b[2J\no/r/a-4-b4\n--\no/r/a-8-b8\no/r/a:9:…far x\no/r/x\\xe9\no/s/x\\x0ay\n",
		"-A1": "o/r/a:2:x one\no/r/a:3:x \\x1b[2J\no/r/a-4-b4\n--\no/r/a:9:…far x\no/r/x\\xe9\no/s/x\\x0ay\n",
		"-B1": "o/r/a-1-b1\no/r/a:2:x one\no/r/a:3:x \\x1b[2J\n--\no/r/a-8-b8\no/r/a:9:…far x\no/r/x\\xe9\no/s/x\\x0ay\n",
		"-o":  "o/r/a:2:x\no/r/a:3:x\no/r/a:9:x\n",
		"-l":  "o/r/a\no/r/x\\xe9\no/s/x\\x0ay\n",
		"-c":  "o/r/a:3\no/r/x\\xe9:0\no/s/x\\x0ay:0\n",
	} {
		stdout, stderr, status := run(t, "search", "--server", s.url, flag, "x")
		require.Equal(t, []any{want, "", 0}, []any{stdout, stderr, status})
	}
	stdout, _, _ := run(t, "search", "--server", s.url, "--color=always", "x")
	require.Contains(t, stdout, "\x1b[35mo/r/a\x1b[m:\x1b[32m9\x1b[m:…far \x1b[1;31mx\x1b[m\n")
}

func TestOnATerminalCopiesShareTheirLines(t *testing.T) {
	var out strings.Builder
	p, err := newPrinter(&out, style{}, "never")
	require.NoError(t, err)
	p.headings = true
	result := api.Result{Locations: []api.Location{{Repo: "o/r", Path: "a"}, {Repo: "o/s", Path: "b"}}, Lines: []api.Line{{Number: 7, Text: "x"}}}
	require.NoError(t, p.file(result))
	result.Locations[0].Date = time.Date(2025, time.March, 1, 12, 0, 0, 0, time.UTC)
	require.NoError(t, p.file(result))
	require.NoError(t, p.flush())
	require.Equal(t, "o/r/a\no/s/b\n7:x\n\no/r/a  2025-03-01\no/s/b\n7:x\n", out.String())
}

func TestWhatIsLeftOutIsSaid(t *testing.T) {
	isolate(t)
	const one = `"done": true, "files": 1, "results": [{"locations": [{"repo": "o/r", "path": "a"}]}], `
	for _, c := range []struct {
		answer, says string
		status       int
	}{
		{`"done": true, "partial": false`, "", 1},
		{`"done": true, "hint": "Use OR."`, "Use OR.", 1},
		{one + `"partial_reasons": ["limit"]`, "more files match", 0},
		{one + `"partial_reasons": ["oversized_files"], "oversized_files": 2`, "2 files are over 100 MiB", 0},
		{one + `"partial_reasons": ["a_new_one"]`, "partial answer: a_new_one", 0},
		{one + `"lag": {"repos": 1, "max_seconds": 71.3, "behind": [{"repo": "big/mono"}]}`, "big/mono is 71 s behind", 0},
		{one + `"partial_reasons": ["shards_missing"], "shards": {"total": 8, "missing": 3}`, "3 of 8 shards are missing", 2},
		{`"done": true, "partial_reasons": ["budget"]`, "stopped early", 2},
	} {
		s := newStub(t, "{"+c.answer+"}")
		for _, mode := range []string{"-n", "--json", "--all"} {
			_, stderr, status := run(t, "search", "--server", s.url, mode, "x")
			require.Contains(t, stderr, c.says)
			require.Equal(t, c.status, status, c.answer)
		}
	}
}

func TestFlagsShapeTheQuery(t *testing.T) {
	isolate(t)
	s := newStub(t, "{}")
	for want, args := range map[string][]string{
		"a lang:go":               {"a", "lang:go"},
		"case:yes a OR b":         {"-s", "a OR b"},
		"a":                       {"-s", "-i", "a"},
		`"/a\\\" OR b/" -is:fork`: {"-F", "--", `/a\" OR b/`, "-is:fork"},
	} {
		run(t, append([]string{"search", "--server", s.url}, args...)...)
		require.Equal(t, want, s.request.Query)
	}
}

func TestMistakesGetAHintAndStatusTwo(t *testing.T) {
	isolate(t)
	server := "--server=" + newStub(t, "{}").url
	for args, says := range map[string]string{
		"search":                        "no query",
		"search x":                      "spur up",
		"search x -lang:go":             "put -- before it",
		"search x --all -C1 " + server:  "doesn't go with --all",
		"search x --color=no " + server: "auto, always or never",
		`explain /\w+Error(/`:           `\(`,
		"push --repo=odd . " + server:   "owner/name",
		"sync absent " + server:         "no such file",
		"repo lsit":                     "unknown command",
		"serch":                         "Did you mean",
	} {
		stdout, stderr, status := run(t, strings.Fields(args)...)
		require.Contains(t, stderr, says)
		require.Equal(t, []any{"", 2}, []any{stdout, status}, args)
	}
}

func TestVersionIsAFlagAndACommand(t *testing.T) {
	for _, arg := range []string{"--version", "version"} {
		stdout, stderr, status := run(t, arg)
		require.Equal(t, []any{"spur version test\n", "", 0}, []any{stdout, stderr, status}, arg)
	}
}

func TestLocalTokenGoesOnlyToTheLocalCluster(t *testing.T) {
	isolate(t)
	own, other := newStub(t, "{}"), newStub(t, "{}")
	cluster := local.Cluster{URL: own.url, Address: strings.TrimPrefix(own.url, "http://"), TokenFile: filepath.Join(t.TempDir(), "admin-token")}
	require.NoError(t, os.WriteFile(cluster.TokenFile, []byte("admin\nretiring\n"), 0o600))
	dir, err := local.Dir()
	require.NoError(t, err)
	withdraw, err := local.Announce(dir, cluster)
	require.NoError(t, err)
	defer withdraw()

	run(t, "search", "x")
	require.Equal(t, "Bearer admin", own.authorization)
	run(t, "search", "--server", other.url, "by-flag")
	require.Equal(t, []string{"by-flag", ""}, []string{other.request.Query, other.authorization})

	t.Setenv("SPUR_SERVER", other.url)
	run(t, "search", "by-environment")
	require.Equal(t, []string{"by-environment", ""}, []string{other.request.Query, other.authorization})

	t.Setenv("SPUR_SERVER", "")
	t.Setenv("SPUR_TOKEN", "")
	run(t, "search", "x")
	require.Empty(t, own.authorization, "an empty token asks as nobody")
}

func TestVerifyStatus(t *testing.T) {
	isolate(t)
	for answer, want := range map[string]int{`{"repos": 0}`: 0, `{"mismatches": [{"repo": "o/r"}]}`: 1, `{"shards": {"missing": 1}}`: 2} {
		_, _, status := run(t, "verify", "--server", newStub(t, answer).url)
		require.Equal(t, want, status, answer)
	}
}

func TestRepoCreateReplacesNothingThatWasMadeMeanwhile(t *testing.T) {
	isolate(t)
	s := pushtest.NewServer(t)
	t.Setenv("SPUR_SERVER", s.Client.Server())
	require.NoError(t, s.Client.PutRepo(t.Context(), "o/r", api.RepoSettings{}))
	var asked []string
	s.Loses = func(r *http.Request) bool {
		asked = append(asked, r.Method+" "+r.Header.Get("If-None-Match"))
		return false
	}
	_, stderr, status := run(t, "repo", "create", "o/r", "--public")
	require.Equal(t, 2, status)
	require.Contains(t, stderr, "exists already")
	require.Equal(t, []string{"PUT *"}, asked, "one request both looks and writes")
}

func TestOnlyMatchesAndAllThatIsLeftOut(t *testing.T) {
	isolate(t)
	s := newStub(t, `{"suggestion": "symbol:A.b", "suggestion_sure": true, "partial_reasons": ["lines", "locations"], "results": [
		{"locations": [{"repo": "o/r", "path": "a"}], "lines": [{"number": 1, "text": "x.readAllLines", "ranges": [[2, 14]]}]}]}`)
	for terms, want := range map[string]string{
		"readAll AllLines":             "o/r/a:1:readAll\no/r/a:1:AllLines\n",
		"read readAll /all.*/":         "o/r/a:1:readAll\no/r/a:1:AllLines\n",
		"All readAllLines":             "o/r/a:1:readAllLines\n",
		"read All symbol:readAllLines": "o/r/a:1:readAllLines\n",
	} {
		stdout, _, _ := run(t, "search", "--server", s.url, "-o", terms)
		require.Equal(t, want, stdout, terms)
	}
	stdout, _, _ := run(t, "search", "--server", s.url, "A.b")
	require.Contains(t, stdout, "# some files have more matching lines")
	require.Contains(t, stdout, "# some files have more identical copies")
}

func TestOnlyMatchesPartsADefinitionFromWhatOverlapsIt(t *testing.T) {
	isolate(t)
	for _, c := range []struct{ text, terms, name, other string }{
		{"int readAll(x)", `symbol:readAll "All(x"`, "readAll", "All(x"},
		{"int readAll(x)", `symbol:/^read/ "All(x"`, "readAll", "All(x"},
		{"int readAll(x)", `symbol:File.readAll "(x"`, "readAll", "(x"},
		{"def is_set?(x)", `symbol:"is_set?" "?(x"`, "is_set?", "?(x"},
		{"def is_set?(x)", `symbol:/set\?$/ "?(x"`, "is_set?", "?(x"},
		{"def is_set?(x)", `symbol:/^is_/ "?(x"`, "is_set?", "?(x"},
	} {
		for path, language := range map[string]string{"a.rb": "", "script": "Ruby", "exported-script": ""} {
			s := newStub(t, `{"results": [{"language": "`+language+`", "locations": [{"repo": "o/r", "path": "`+path+`"}],
				"lines": [{"number": 1, "text": "`+c.text+`", "definition": true, "ranges": [[4, 13]]}]}]}`)
			stdout, _, _ := run(t, "search", "--server", s.url, "-o", c.terms)
			require.Equal(t, "o/r/"+path+":1:"+c.name+"\no/r/"+path+":1:"+c.other+"\n", stdout, c.terms)
		}
	}
}

func TestAResultWithoutALocationIsPrintedOnATerminal(t *testing.T) {
	var out strings.Builder
	p, err := newPrinter(&out, style{onlyMatching: true}, "never")
	require.NoError(t, err)
	p.headings, p.finder = true, newFinder("symbol:a b")
	require.NoError(t, p.file(api.Result{Lines: []api.Line{{Number: 1, Text: "a", Ranges: [][2]int{{0, 1}}}}}))
	require.NoError(t, p.Flush())
	require.Equal(t, "1:a\n", out.String())
}

func TestOnlyMatchesMarksOneThatTheLinesEndMayHaveCut(t *testing.T) {
	isolate(t)
	s := newStub(t, `{"results": [{"locations": [{"repo": "o/r", "path": "a"}],
		"lines": [{"number": 1, "text": "id_111 id_22", "offset": 9, "truncated": true, "ranges": [[0, 6], [7, 12]]}]}]}`)
	stdout, _, _ := run(t, "search", "--server", s.url, "-o", `/id_\d{3}/`)
	require.Equal(t, "o/r/a:1:id_111\no/r/a:1:id_22…\n", stdout)
}

func TestAnEarlierReleasesUpIsRefusedClearly(t *testing.T) {
	isolate(t)
	earlier := newStub(t, "{}")
	dir, err := local.Dir()
	require.NoError(t, err)
	withdraw, err := local.Announce(dir, local.Cluster{URL: earlier.url})
	require.NoError(t, err)
	defer withdraw()

	t.Setenv("SPUR_TOKEN", "secret")
	_, stderr, _ := run(t, "search", "x")
	require.Contains(t, stderr, "is of an earlier release")
	require.Empty(t, earlier.authorization)
}

func TestADamagedRepositoryIsNotUpToDate(t *testing.T) {
	isolate(t)
	const repo = `"name": "o/r", "indexed_commit": "c1", "acknowledged_commit": "c1", "damaged": true`
	s := newStub(t, `{`+repo+`, "repos": [{`+repo+`}]}`)
	for _, command := range []string{"repo list", "repo show o/r"} {
		stdout, _, _ := run(t, append(strings.Fields(command), "--server", s.url)...)
		require.Contains(t, stdout, "damaged", command)
		require.NotContains(t, stdout, "up to date", command)
	}
}

//go:build integration

package cli_test

import (
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/tier"
)

// pushFolder indexes a plain folder as a repository.
func (u user) pushFolder(name string, content files, flags ...string) {
	u.t.Helper()
	u.must(append([]string{"push", "--wait", "--repo=" + name, pushtest.Folder(u.t, u.t.TempDir(), content).Path}, flags...)...)
}

// manyCopies has 130 distinct files with a word, and one more at 120 paths.
func manyCopies(word string) files {
	content := files{}
	for i := range 250 {
		content[fmt.Sprint("f", i)] = fmt.Sprintln(word, min(i, 130))
	}
	return content
}

func TestGhSearchesCode(t *testing.T) {
	t.Parallel()
	program := tier.Program(t, "gh")
	u := newUser(t)
	u.pushFolder("acme/api", files{"main.go": "// é retry\nfunc Retry(n int) {}\n", "domain.go": "retry: 3 times\n", "retry/notes.md": "nothing\n",
		"ci.yml": "uses: actions/checkout\nrun: printf \"%s\\n\"\n"}, "--public")
	u.pushFolder("acme/web", files{"app.py": "def retry(): pass\n"})
	u.pushFolder("acme/secret", files{"key.py": "retry secretly\n"})
	u.pushFolder("corp/many", manyCopies("plenty"), "--public")
	u.must("repo", "set", "acme/web", "--readers=user:ann", "--web-url=https://git.example/acme/web/blob/{commit}/{path}#L{line}")

	server, err := url.Parse(u.URL)
	require.NoError(t, err)
	proxy := harness.NewReverseProxy(server)
	var lastPage atomic.Value
	secure := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { // gh speaks only HTTPS.
		lastPage.Store(r.FormValue("page"))
		proxy.ServeHTTP(w, r)
	}))
	defer secure.Close()
	authority := pushtest.Folder(t, t.TempDir(), files{"ca": string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw}))})
	u.Env = append(u.Env, "SSL_CERT_FILE="+authority.Join("ca"), "GH_HOST="+secure.Listener.Addr().String(), "GH_NO_UPDATE_NOTIFIER=1", "GH_TELEMETRY=false", "DO_NOT_TRACK=1")
	u.setenv("GH_ENTERPRISE_TOKEN", strings.TrimSpace(u.must("token", "create", "ann")))
	gh := func(args ...string) (string, error) {
		said, err := u.program(program, append([]string{"search", "code"}, args...)...).CombinedOutput()
		return string(said), err
	}
	lines := func(args ...string) []string {
		said, err := gh(args...)
		require.NoError(t, err, said)
		return slices.Sorted(strings.Lines(said))
	}
	const comment, function, times, python = "acme/api:main.go: // é retry\n", "acme/api:main.go: func Retry(n int) {}\n", "acme/api:domain.go: retry: 3 times\n", "acme/web:app.py: def retry(): pass\n"
	for _, c := range []struct{ args, want []string }{
		{[]string{"retry"}, []string{times, comment, function, python}},
		{[]string{`/func \w+\(/`}, []string{function}},
		{[]string{`/retry: \d+/`}, []string{times}},
		{[]string{"retry: 3"}, []string{times}},
		{[]string{"uses: actions/checkout"}, []string{"acme/api:ci.yml: uses: actions/checkout\n"}},
		{[]string{`"%s\n"`}, []string{"acme/api:ci.yml: run: printf \"%s\\n\"\n"}},
		{[]string{"retry", "--extension=py,md"}, []string{python}},
		{[]string{"symbol:retry"}, []string{function, python}},
		{[]string{"retry", "--language=python"}, []string{python}},
		{[]string{"retry", "--extension=py"}, []string{python}},
		{[]string{"retry", "--filename=main.go"}, []string{comment, function}},
		{[]string{"retry", "--match=path"}, []string{"acme/api:retry/notes.md: retry/notes.md\n"}},
		{[]string{"pass", "OR", "times", "--repo=acme/web", "--repo=acme/secret"}, []string{python}},
		{[]string{"times", "--owner=corp", "--owner=acme"}, []string{times}},
	} {
		require.Equal(t, c.want, lines(c.args...), c.args)
	}
	require.Len(t, slices.Compact(lines("plenty", "--limit=1000")), 250)
	require.Regexp(t, `^\d{3,}003$`, lastPage.Load(), "gh sends the number with its check")
	require.Regexp(t, `^acme/web true https://git.example/acme/web/blob/\S+/app.py`,
		lines("pass", "--json=repository,url", "--jq", `.[] | "\(.repository.nameWithOwner) \(.repository.isPrivate) \(.url)"`)[0])

	refused := func(why string, args ...string) {
		said, err := gh(args...)
		require.Error(t, err)
		require.Contains(t, said, why)
	}
	refused("no file matches", "retry", "--repo=acme/nope")
	refused("no file matches", "repo:acme/api retry")
	refused("an argument of its own", "retry extension:go repo:acme/api")
	refused("lines of the past", "retry", "type:diff")
	refused("can't filter by size", "retry", "--size=>10")
	refused(`\(`, "/retry(/")
	u.setenv("GH_ENTERPRISE_TOKEN", "spur_made-up")
	refused("HTTP 401: ", "retry")
}

// gitHubPage is an answer of GitHub's API.
type gitHubPage struct {
	status     int
	links      map[string]string
	Message    string
	Total      int  `json:"total_count"`
	Incomplete bool `json:"incomplete_results"`
	Items      []struct {
		Path       string
		Repository struct {
			FullName string `json:"full_name"`
		}
	}
}

func (p gitHubPage) names() (names []string) {
	for _, item := range p.Items {
		names = append(names, item.Repository.FullName+"/"+item.Path)
	}
	return names
}

func (u user) getAsGitHub(token, address string) gitHubPage {
	req, err := http.NewRequestWithContext(u.t.Context(), http.MethodGet, address, nil)
	require.NoError(u.t, err)
	if token != "" {
		req.Header.Set("Authorization", "token "+token)
	}
	resp, err := http.DefaultClient.Do(req)
	require.NoError(u.t, err)
	defer resp.Body.Close()
	page := gitHubPage{status: resp.StatusCode, links: map[string]string{}}
	require.NoError(u.t, json.NewDecoder(resp.Body).Decode(&page))
	for _, link := range regexp.MustCompile(`<([^>]+)>; rel="(\w+)"`).FindAllStringSubmatch(resp.Header.Get("Link"), -1) {
		page.links[link[2]] = link[1]
	}
	return page
}

func TestGitHubsPages(t *testing.T) {
	t.Parallel()
	u := newUser(t, "--replicas=1", "--restart-after=1h")
	u.pushFolder("o/many", manyCopies("plenty"))
	copies := files{}
	for i := range 1100 {
		copies[fmt.Sprint("c", i)] = "copied"
	}
	u.pushFolder("o/copies", copies)
	search := u.URL + "/api/v3/search/code?q="
	get := func(params string) gitHubPage { return u.getAsGitHub(u.AdminToken, search+params) }
	follow := func(page gitHubPage, total int) (names []string) {
		for {
			require.Equal(t, gitHubPage{status: 200, Total: total}, gitHubPage{status: page.status, Message: page.Message, Total: page.Total, Incomplete: page.Incomplete})
			names = append(names, page.names()...)
			if page.links["next"] == "" {
				return names
			}
			page = u.getAsGitHub(u.AdminToken, page.links["next"])
		}
	}
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(follow(get("copied&per_page=500"), 1100)))), 1100)

	first := get("plenty&per_page=40")
	var byNumber []string
	for page := 1; page <= 8; page++ {
		byNumber = append(byNumber, get(fmt.Sprint("plenty&per_page=40&page=", page)).names()...)
	}
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(byNumber))), 250)

	t.Log("Links keep their snapshot, and a first page is of the newest.")
	u.pushFolder("o/many", files{"new": "plenty"})
	require.Equal(t, byNumber, follow(first, 250))
	fourth := first
	for range 3 {
		fourth = u.getAsGitHub(u.AdminToken, fourth.links["next"])
	}
	require.Regexp(t, `cursor_at=[1-9]`, fourth.links["next"], "it needn't pass the earlier pages again")
	last := u.getAsGitHub(u.AdminToken, first.links["last"])
	require.Equal(t, byNumber[240:], last.names())
	require.Equal(t, byNumber[200:240], u.getAsGitHub(u.AdminToken, last.links["prev"]).names())
	require.Equal(t, []string{"o/many/new"}, get("plenty&page=1").names())

	t.Log("A link carries no rights.")
	for _, link := range first.links {
		require.Empty(t, u.getAsGitHub("", link).Items)
	}
	for _, params := range []string{"", "in:path", "x&page=-1", "x&per_page=many", "x&page=9999", "x+size:1"} {
		refused := get(params)
		require.Equal(t, http.StatusUnprocessableEntity, refused.status, params)
		require.NotEmpty(t, refused.Message, params)
	}

	u.Processes("shard")[0].Kill(t)
	require.Equal(t, http.StatusServiceUnavailable, get("plenty").status)
}

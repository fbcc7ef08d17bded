package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
	"github.com/spur-search/spur/test/tier"
)

// gitHubPage is an answer of GitHub's API.
type gitHubPage struct {
	status  int
	link    string
	Message string `json:"message"`
	Items   []struct {
		Path        string `json:"path"`
		TextMatches []struct {
			Property string     `json:"property"`
			Matches  []struct{} `json:"matches"`
		} `json:"text_matches"`
	} `json:"items"`
}

// gitHubClient sends the headers of one client.
type gitHubClient http.Header

var (
	anyClient = gitHubClient{}
	gh        = gitHubClient{"User-Agent": {"GitHub CLI 2.102.0"}, "Accept": {"application/vnd.github.text-match+json"}}
)

func (client gitHubClient) page(c *cluster, query, number string) gitHubPage {
	params := url.Values{"q": {query}, "page": {number}, "per_page": {"100"}}
	request := httptest.NewRequestWithContext(c.Context(), http.MethodGet, "http://localhost/api/v3/search/code?"+params.Encode(), nil)
	request.Header = http.Header(client).Clone()
	request.Header.Set("Authorization", "token "+root)
	answer := httptest.NewRecorder()
	c.server.ServeHTTP(answer, request)
	page := gitHubPage{status: answer.Code, link: answer.Header().Get("Link")}
	require.NoError(c, json.Unmarshal(answer.Body.Bytes(), &page))
	return page
}

// nextNumber reads the Link header as gh does.
func (p gitHubPage) nextNumber() string {
	return regexp.MustCompile(`[?&]page=(\d+)[^>]*>; rel="next"`).FindStringSubmatch(p.link)[1]
}

func (p gitHubPage) paths() (paths []string) {
	for _, item := range p.Items {
		paths = append(paths, item.Path)
	}
	return paths
}

// pushTwoPages replaces o/r's files with 150 whose paths begin with the commit.
func (c *cluster) pushTwoPages(commit string) {
	var lines []string
	for i := range 150 {
		lines = append(lines, fmt.Sprintf(`{"path": "%s/%d", "content": "needle %d"}`, commit, i, i))
	}
	c.push(commit, lines...)
}

func TestGitHubsPagesByNumberKeepToOneCommit(t *testing.T) {
	for name, client := range map[string]gitHubClient{"gh": gh, "another": anyClient} {
		t.Run(name, func(t *testing.T) {
			c := start(t)
			c.pushTwoPages("c1")
			first := client.page(c, "needle", "1")
			c.pushTwoPages("c2")
			second := client.page(c, "needle", first.nextNumber())
			require.Len(t, second.Items, 50)
			require.NotContains(t, strings.Join(second.paths(), " "), "c2")
			require.NotContains(t, strings.Join(client.page(c, "needle", "1").paths(), " "), "c1")
		})
	}
}

func TestGhsPagesThatAScriptNumbersKeepToOneCommit(t *testing.T) {
	c := start(t)
	c.pushTwoPages("c1")
	gh.page(c, "needle", "1")
	c.pushTwoPages("c2")
	second := gh.page(c, "needle", "2")
	require.Len(t, second.Items, 50)
	require.NotContains(t, strings.Join(second.paths(), " "), "c2")
}

func TestGhsNextPageAtAnotherGatewayFollowsItsLastOrFails(t *testing.T) {
	c := start(t)
	c.pushTwoPages("c1")
	next := gh.page(c, "needle", "1").nextNumber()
	require.Len(t, gh.page(c.anotherGateway(func(*Config) {}), "needle", next).Items, 50)

	c.pushTwoPages("c2")
	require.Equal(t, http.StatusGone, gh.page(c.anotherGateway(func(*Config) {}), "needle", next).status)

	gh.page(c, "needle", "1")
	require.Contains(t, gh.page(c, "needle", next).paths()[0], "c1/", "a second run of the search leaves the first alone")
}

func TestGhsSecondRunGetsNothingOfTheFirstsSnapshot(t *testing.T) {
	c := start(t)
	c.pushTwoPages("c1")
	gh.page(c, "needle", "1")
	c.ok(root, "POST push?wait=true", `{"repo": "o/later", "commit": "c1", "full": true, "files": 1}`+"\n"+`{"path": "vendor/new", "content": "needles"}`)
	next := gh.page(c.anotherGateway(func(*Config) {}), "needle", "1").nextNumber()
	require.Contains(t, gh.page(c, "needle", next).paths(), "vendor/new")
}

func TestNoLinkLeadsPastAFilesLastListedCopy(t *testing.T) {
	tier.Integration(t)
	c := start(t)
	files := map[string]string{"vendor/other": "needles"}
	for i := range api.MaxLocations + 1 {
		files[fmt.Sprint(i)] = "needle"
	}
	c.pushPublic(files)
	last := anyClient.page(c, "needle", "100")
	require.Len(t, last.Items, 100)
	require.Contains(t, last.link, "cursor=&cursor_at=0&page=101&")
	require.Equal(t, http.StatusUnprocessableEntity, anyClient.page(c, "needle", "101").status)
}

func TestAPlainNumberAtAnotherGatewayMixesNoCommits(t *testing.T) {
	knownbug.Expect(t, "pages of GitHub's API that a program numbers by itself can mix two commits", "the second page is of another commit")
	c := start(t)
	c.pushTwoPages("c1")
	anyClient.page(c, "needle", "1")
	c.pushTwoPages("c2")
	second := anyClient.page(c.anotherGateway(func(*Config) {}), "needle", "2")
	require.NotContains(t, strings.Join(second.paths(), " "), "c2", "the second page is of another commit")
}

// forgetful is a searcher for which every snapshot has expired.
type forgetful struct{ Searcher }

func (f forgetful) Search(ctx context.Context, who *wire.Credentials, req *api.SearchRequest, out searcher.PageOutput) (*api.SearchResponse, error) {
	if req.Snapshot != "" {
		return nil, api.Errorf(api.CodeSnapshotExpired, "Search again.", "the snapshot has expired")
	}
	return f.Searcher.Search(ctx, who, req, out)
}

func TestAGatewayThatGetsOnlyLaterPagesRefusesNoSearchForGood(t *testing.T) {
	c := start(t, func(cfg *Config) { cfg.Searcher = forgetful{cfg.Searcher} })
	c.pushTwoPages("c1")
	for _, want := range []int{http.StatusOK, http.StatusGone, http.StatusOK} {
		require.Equal(t, want, anyClient.page(c, "needle", "2").status)
	}
}

func TestAScriptThatLooksLikeGhKeepsItsBackslashes(t *testing.T) {
	knownbug.Expect(t, "`gh api` with text matches and both numbers has its escapes read as Go's", "the backslash is lost")
	c := start(t)
	c.pushPublic(map[string]string{"a": `total: %d\n`})
	require.Len(t, gh.page(c, `"total: %d\n"`, "1").Items, 1, "the backslash is lost")
}

// amending is a searcher whose pages get one more gap.
type amending struct {
	Searcher
	amend *atomic.Pointer[func(*api.SearchResponse)]
}

func (a amending) Search(ctx context.Context, who *wire.Credentials, req *api.SearchRequest, out searcher.PageOutput) (*api.SearchResponse, error) {
	page, err := a.Searcher.Search(ctx, who, req, out)
	if err == nil {
		(*a.amend.Load())(page)
	}
	return page, err
}

func TestAtGitHubsAPIAGapIsAnError(t *testing.T) {
	var amend atomic.Pointer[func(*api.SearchResponse)]
	c := start(t, func(cfg *Config) { cfg.Searcher = amending{cfg.Searcher, &amend} })
	c.pushPublic(map[string]string{"a": "needle"})
	lag := func(seconds float64) api.Lag {
		return api.Lag{Repos: 1, MaxSeconds: seconds, Behind: []api.Behind{{Repo: "o/slow", Seconds: seconds}}}
	}
	for _, gap := range []struct {
		page   api.SearchResponse
		status int
		says   string
	}{
		{api.SearchResponse{PartialReasons: []string{api.ReasonShardsMissing}}, 503, "shards are missing"},
		{api.SearchResponse{PartialReasons: []string{api.ReasonBudget}}, 503, "ran out of time"},
		{api.SearchResponse{PartialReasons: []string{api.ReasonDamaged}, Damaged: []string{"o/bad"}, DamagedRepos: 1}, 422, "Try: needle -repo:o/bad"},
		{api.SearchResponse{PartialReasons: []string{"a reason of a later release"}}, 422, "can't be searched"},
		{api.SearchResponse{Lag: lag(61)}, 503, "Try: needle -repo:o/slow"},
		{api.SearchResponse{Lag: lag(59)}, 200, ""},
	} {
		amend.Store(new(func(page *api.SearchResponse) {
			page.PartialReasons, page.Damaged, page.DamagedRepos, page.Lag = gap.page.PartialReasons, gap.page.Damaged, gap.page.DamagedRepos, gap.page.Lag
		}))
		page := anyClient.page(c, "needle", "1")
		assert.Equal(t, gap.status, page.status, gap.says)
		assert.Contains(t, page.Message, gap.says)
	}
}

func TestGitHubsAPISuggestsAQueryWithoutOversizedFiles(t *testing.T) {
	c := start(t)
	c.push("c1", `{"path": "a", "content": "needle"}`, `{"path": "dump.sql", "oversized": true}`)
	refused := gh.page(c, "needle", "1")
	require.Equal(t, http.StatusUnprocessableEntity, refused.status)
	_, suggestion, _ := strings.Cut(refused.Message, "Try: ")
	require.Equal(t, []string{"a"}, gh.page(c, suggestion, "1").paths())
	require.Equal(t, []string{"dump.sql"}, gh.page(c, "is:oversized", "1").paths())
}

func TestGitHubsAPIRefusesAQueryThatCannotMatch(t *testing.T) {
	c := start(t)
	c.pushPublic(map[string]string{"a": "needle"})
	for query, want := range map[string][2]int{
		"needle repo:o/nope": {422, 422}, "needle repo:r": {422, 422}, "needle user:@me": {422, 422}, "needle ref:v9": {422, 422},
		"absent": {200, 200}, "absent repo:o/r": {200, 200}, "needle repo:o/nope repo:o/r": {200, 200},
		`nee\w+le repo:o/r`: {422, 200},
	} {
		assert.Equal(t, want, [2]int{gh.page(c, query, "1").status, anyClient.page(c, query, "1").status}, query)
	}
}

func TestGitHubsAPIGivesEveryCopyOfAFileItsLine(t *testing.T) {
	c := start(t)
	files := map[string]string{}
	for i := range 1000 {
		files[fmt.Sprint(strings.Repeat("deep/", 150), i)] = "needle"
	}
	c.pushPublic(files)
	for _, number := range []string{"1", "10"} {
		page := anyClient.page(c, "needle", number)
		require.Len(t, page.Items, 100, page.Message)
		for _, item := range page.Items {
			require.Equal(t, "content", item.TextMatches[0].Property)
		}
	}
}

func TestGitHubsAPIGivesFewOfAMinifiedLinesMatches(t *testing.T) {
	c := start(t)
	c.pushPublic(map[string]string{"a.min.js": strings.Repeat("a;", 500)})
	require.Len(t, anyClient.page(c, "/a/", "1").Items[0].TextMatches[0].Matches, 50)
}

func TestALongQuerysLinksFitAProxysBuffer(t *testing.T) {
	c := start(t)
	c.pushTwoPages("c1")
	page := anyClient.page(c, "needle repo:o/r"+strings.Repeat(" repo:o/a-repository-with-a-long-name", 45), "1")
	require.Equal(t, "2", page.nextNumber())
	require.Less(t, len(page.link), 3<<10)
}

//go:build integration

package web_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// TestAPartIsNotTakenForTheWhole has the views that show only some of what there is.
func TestAPartIsNotTakenForTheWhole(t *testing.T) {
	t.Parallel()
	chromium(t)
	c := harness.Up(t, "--shards", "2", "--nodes", "1", "--replicas", "1")
	for name, test := range map[string]func(*tab, *harness.Cluster){
		"an estimate leaves the filters of the results": estimateKeepsFilters,
		"a last page that lacks shards":                 lastPageLacksShards,
		"a last page after losing a repository":         lastPageAfterLoss,
		"the nearest of many uses":                      nearestOfManyUses,
		"a definition among many platforms":             definitionOfManyPlatforms,
		"the status warns of what it is told":           statusWarns,
	} {
		t.Run(name, func(t *testing.T) { test(newTab(t, c.URL), c) })
	}
}

// rewriteAnswers changes each answer of one endpoint.
func rewriteAnswers[T any](b *tab, method, endpoint string, change func(*T)) {
	b.throughProxy(func(response *http.Response) error {
		if !isCall(response, method, endpoint) || response.StatusCode != http.StatusOK {
			return nil
		}
		var answer T
		if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
			return err
		}
		change(&answer)
		return replaceJSON(response, answer)
	})
}

func estimateKeepsFilters(b *tab, c *harness.Cluster) {
	push(b.t, c, "sampled/large", "c1", public, series(1, 40, "f#.c", "int sampled = #;\n")...)
	push(b.t, c, "sampled/small", "c1", contract.Settings{Public: true, Stars: 5000}, contract.File{Path: "a.py", Content: "def sampled(): pass\n"})
	rewriteAnswers(b, http.MethodPost, "count", func(answer *map[string]any) {
		count := *answer
		largest := count["groups"].([]any)[0].(map[string]any)
		largest["low"], largest["high"] = 30, 50
		count["exact"], count["low"], count["high"], count["groups"] = false, 30, 50, []any{largest}
	})
	b.open(search("content:sampled"))
	b.expectSays("h1", "About 41 files")
	b.expectTexts(`[data-filter="lang"] a, [data-filter="repo"] a`, "C~40", "Python1+", "sampled/large~40", "sampled/small1+")
}

func lastPageLacksShards(b *tab, c *harness.Cluster) {
	push(b.t, c, "paused/repo", "c1", public, series(1, 40, "f#.c", "int paused = #;\n")...)
	var paused atomic.Bool
	rewriteAnswers(b, http.MethodPost, "search", func(page *api.SearchResponse) {
		if paused.Load() {
			page.Results = page.Results[:4]
			page.Partial, page.PartialReasons, page.Shards.Missing = true, []string{api.ReasonShardsMissing}, 1
		}
	})
	b.open(search("content:paused"))
	b.expectSays("h1", "40 files in 1 repository")
	paused.Store(true)
	b.click("footer button")
	b.expectCount(".result", 34)
	require.NotContains(b.t, b.eval(textsOf("h1")), "distinct")
}

func lastPageAfterLoss(b *tab, c *harness.Cluster) {
	push(b.t, c, "lent/private", "c1", contract.Settings{Readers: []string{"user:ada"}}, series(1, 40, "f#.c", "int lent = #;\n")...)
	push(b.t, c, "lent/public", "c1", public, series(41, 45, "f#.c", "int lent = #;\n")...)
	b.open(search("content:lent") + "#token=" + newToken(b, c, "ada"))
	b.expectSays("h1", "45 files in 2 repositories")
	require.NoError(b.t, c.Admin.PutRepo(b.t.Context(), "lent/private", contract.Settings{}))
	b.click("footer button")
	b.expectCount(".result", 35)
	require.NotRegexp(b.t, "distinct|every file|45 files", b.eval(textsOf("h1, footer")))
	b.expectTexts(".notices strong", "Some matches have gone")
}

func nearestOfManyUses(b *tab, c *harness.Cluster) {
	// Tests rank last, so the first 30 files are all far away.
	push(b.t, c, "near/uses", "c1", public, slices.Concat(
		series(1, 40, "far/f#.py", "crowded(#)\n"),
		series(41, 42, "app/tests/unit/test_#.py", "crowded(#)\n"),
		series(43, 43, "app/tests/test_#.py", "crowded(#)\n"))...)
	b.open("/file?repo=near/uses&path=app/tests/unit/test_41.py")
	b.clickWord(1, "crowded")
	b.expectTexts(".uses .place:nth-of-type(-n+3) h4", "This file", "app/tests/unit/test_42.py", "app/tests/test_43.py")
}

func statusWarns(b *tab, c *harness.Cluster) {
	rewriteAnswers(b, http.MethodGet, "status", func(status *api.Status) {
		status.Outage, status.Shards.WithoutRoom = true, 2
		status.Syncs = []api.Sync{{Name: "killed", Repos: 3, StaleRepos: 3}}
	})
	b.open("/status#token=" + c.AdminToken)
	b.expectSays(".notice", "Over half of the machines are down")
	b.expectSays(".notice", "No machine has room to rebuild 2 shards")
	b.expectSays("td", "It has stopped reporting")
}

func definitionOfManyPlatforms(b *tab, c *harness.Cluster) {
	push(b.t, c, "many/platforms", "c1", public, append(series(1, 60, "unix/call#_darwin.go", "package unix\n\nfunc Close() int { return # }\n"),
		contract.File{Path: "go.mod", Content: "module example.com/sys\n"},
		contract.File{Path: "unix/zcall_linux.go", Content: "// Code generated by mksyscall. DO NOT EDIT.\n\npackage unix\n\nfunc Close() int { return 0 }\n"},
		contract.File{Path: "main_linux.go", Content: "package main\n\nimport \"example.com/sys/unix\"\n\nvar status = unix.Close()\n"})...)
	b.open("/file?repo=many/platforms&path=main_linux.go")
	b.clickWord(5, "Close")
	b.expectSays(".definitions", "unix/zcall_linux.go")
}

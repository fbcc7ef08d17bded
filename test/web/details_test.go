//go:build integration

package web_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestDetailsOfThePage(t *testing.T) {
	chromium(t)
	c := harness.Up(t, "--shards", "4", "--nodes", "2", "--replicas", "1")
	push(t, c, "shop/few", "c1", public, series(1, 9, "src/f#.go", "asserted #\n")...)
	push(t, c, "shop/many", "c1", public, append(series(1, 2, "test/unit/f#.go", strings.Repeat("asserted #\n", 10)),
		contract.File{Path: "test/e2e/a.go", Content: "asserted\n"}, contract.File{Path: "asserted.md", Content: "other\n"})...)
	for name, test := range map[string]func(*tab, *harness.Cluster){
		"lines are counted for each repository": linesByRepository,
		"a CSV's rows are its lines":            rowsAreLines,
		"a silent export shows signs of life":   silentExport,
		"a link to lines outlasts a commit":     browsedLinkLasts,
		"Back keeps further places":             backKeepsPlaces,
		"a line past the end gets a message":    linePastTheEnd,
		"a folder offers its subfolders":        subfolders,
		"a filter keeps the focus":              filterKeepsFocus,
		"an expired Raw link is readable":       expiredRaw,
		"an escaped last slash gets a hint":     escapedLastSlash,
	} {
		t.Run(name, func(t *testing.T) { test(newTab(t, c.URL), c) })
	}
}

func linesByRepository(b *tab, _ *harness.Cluster) {
	b.open(search("asserted"))
	b.click(".count-lines")
	b.expectTexts(".export td", "shop/many", "21", "shop/few", "9")
	b.screenshot("lines-by-repository")
}

func rowsAreLines(b *tab, _ *harness.Cluster) {
	b.allowDownloads()
	b.open(search("asserted"))
	b.click("button.csv")
	require.Equal(b.t, 1+30, strings.Count(b.downloaded("spur-export.csv"), "\n"))
	b.expectSays(".export", "no row for 1 file")
}

func silentExport(b *tab, _ *harness.Cluster) {
	b.throughProxy(func(response *http.Response) error {
		if isCall(response, http.MethodGet, "export") {
			<-response.Request.Context().Done()
		}
		return nil
	})
	b.open(search("asserted"))
	b.click(".count-lines")
	b.expectSays(".export", "No match yet, after")
	b.expectCount(`button.csv[aria-disabled="true"]`, 1)
	b.click(".export button")
	b.expectSays(".export", "cancelled")
	b.expectCount("[aria-disabled]", 0)
}

func browsedLinkLasts(b *tab, c *harness.Cluster) {
	push(b.t, c, "shop/linked", "old", public, contract.File{Path: "a.txt", Content: "as linked\n"})
	b.open("/tree?repo=shop/linked")
	b.click(".tree a")
	b.click(`[data-line="1"] .number`)
	b.expect("location.hash", "#L1")
	push(b.t, c, "shop/linked", "new", public, contract.File{Path: "a.txt", Content: "changed\n"})
	b.reload()
	b.expectTexts(".selected code", "as linked")
}

func backKeepsPlaces(b *tab, c *harness.Cluster) {
	push(b.t, c, "shop/copies", "c1", public, series(1, 14, "svc#/limit.go", "duplicated\n")...)
	b.open(search("duplicated"))
	b.click(".also summary")
	b.click(".also button")
	b.expectCount(".also[open] li", 13)
	b.click(".also li:last-child .path")
	b.expectCount(".file", 1)
	b.eval("history.back()")
	b.expectCount(".also[open] li", 13)
}

func linePastTheEnd(b *tab, _ *harness.Cluster) {
	b.open("/file?repo=shop/many&path=test/unit/f01.go#L99999")
	b.expectSays(".bar .notice", "There is no line 99,999This file has 10 lines.")
	b.screenshot("past-the-end")
	b.click(`[data-line="10"] .number`)
	b.expectCount(".notice", 0)
}

func subfolders(b *tab, _ *harness.Cluster) {
	const folders = `[data-filter="path"] li span`
	b.open(search("asserted repo:shop/many"))
	b.expectTexts(folders, "test/")
	b.click(`[data-filter="path"] a`)
	b.expectTexts(folders, "test/unit/", "test/e2e/")
	b.click(`[data-filter="path"] a`)
	b.expectCount(".result", 2)
}

func filterKeepsFocus(b *tab, _ *harness.Cluster) {
	b.open(search("asserted"))
	b.typeInto(`[data-filter="repo"] input`, "shop/few\r")
	b.expectCount(".result", 9)
	b.expect("document.activeElement.dataset.filter", "repo")
}

func expiredRaw(b *tab, c *harness.Cluster) {
	push(b.t, c, "shop/raw", "old", public, contract.File{Path: "a.txt", Content: "as shown\n"})
	b.open("/file?repo=shop/raw&path=a.txt")
	b.expectTexts(".file code", "as shown")
	expired := b.eval(`document.querySelector(".file > header > a").href.replace(/(snapshot=\w+-)\d+/, (_, start) => start + "99999999")`)
	push(b.t, c, "shop/raw", "new", public, contract.File{Path: "a.txt", Content: "newer\n"})
	b.navigate(expired)
	b.await("document.body.textContent", `"a.txt" has changed`, strings.HasPrefix)
}

func escapedLastSlash(b *tab, _ *harness.Cluster) {
	b.open(search(`/zfree\/`))
	b.expectSays(".notice", "A regex needs a slash at each end")
}

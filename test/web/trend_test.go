//go:build integration

package web_test

import (
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func trendAndPastDates(b *tab, c *harness.Cluster) {
	const repo = "past/lib"
	commit := func(id, parent string, month time.Month, patch string) contract.Commit {
		return contract.Commit{ID: id, Parent: parent, Date: time.Date(2025, month, 28, 0, 0, 0, 0, time.UTC), Patches: []contract.File{{Path: "a.txt", Content: patch}}}
	}
	push(b.t, c, repo, "c3", public, contract.File{Path: "a.txt", Content: "waning 1\n"})
	require.NoError(b.t, c.Admin.PatchRepo(b.t.Context(), repo, contract.Patch{"history": "public", "web_url": "https://git.example.com/a/b/blob/{commit}/{path}#L{line}"}))
	_, err := c.Admin.PushHistory(b.t.Context(), contract.HistoryPush{Repo: repo, Commit: "c3", Wait: true, Commits: []contract.Commit{
		commit("c1", "", time.January, "@@ -0,0 +1,2 @@\n+waning 1\n+waning 2\n"),
		commit("c2", "c1", time.February, "@@ -2,0 +3,2 @@\n+waning 2\n+waning "+markup+"\n"),
		commit("c3", "c2", time.April, "@@ -2,3 +1,0 @@\n-waning 2\n-waning 2\n-waning "+markup+"\n"),
	}})
	require.NoError(b.t, err)

	b.open(search("waning OR dwindling"))
	b.click(".trend-link")
	b.expectSays(".trend h1", "1 matching line")
	b.expect("q.value", "waning OR dwindling")
	b.expect(`[...document.querySelectorAll(".chart i")].map((bar) => bar.style.height)`, "50%,100%,100%,25%")
	b.expectTexts(".trend td", "2025-04", "0", "3", "1", "2025-02", "2", "0", "4", "2025-01", "2", "0", "2")
	b.screenshot("trend")
	b.click(".chart a:nth-child(2)")
	b.expectTexts(".commit a", "c2")

	b.eval("history.back()")
	b.click(".chart a:nth-child(3)")
	b.expectCount(".result .line", 3)
	b.expectSays("h1", "as of 2025-04-01")

	b.eval("history.back()")
	b.click(".trend tr:nth-child(2) td:last-child a")
	b.expect("q.value", "waning OR dwindling rev:at.time(2025-03-01)")
	b.expectCount(".result .line", 3)
	b.click(".result > .more")
	b.expect(`[...document.querySelectorAll(".result .line")].map((line) => line.textContent).sort().join("|")`, "waning 1|waning 2|waning 2|waning "+markup)
	b.expect(`document.querySelector(".result .host").href`, "https://git.example.com/a/b/blob/c2/a.txt")
	b.expectCount(".newest, .history", 0)
	b.expectCount(".notice", 1)
	b.expectSays(".notice", "no history that you can read")
	b.screenshot("past")
	b.allowDownloads()
	b.click(".csv")
	fromTerminal := harness.Run(b.t, "", "export", "--csv", "--server", c.URL, "waning OR dwindling rev:at.time(2025-03-01)")
	require.Equal(b.t, fromTerminal.Stdout, b.downloaded("spur-export.csv"))

	b.open("/trend?q=waning+1")
	b.expectSays(".notice.error", "adds up single lines")
	b.open("/trend?q=dwindling")
	b.expectSays(".trend h1", "No matches in any history")
	b.do(chromedp.EmulateViewport(360, 740))
	b.open("/trend?q=waning")
	b.expectCount(".chart", 1)
	b.expect("document.documentElement.scrollWidth <= innerWidth", "true")
}

//go:build integration

package web_test

import (
	"fmt"
	"strings"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func historyOfChanges(b *tab, c *harness.Cluster) {
	const repo, site = "past/app", "https://git.example.com/a/b"
	on := func(day int) time.Time { return time.Date(2025, time.March, day, 23, 30, 0, 0, time.UTC) }
	patch := func(path, text string) []contract.File { return []contract.File{{Path: path, Content: text}} }
	require.NoError(b.t, c.Admin.PutRepo(b.t.Context(), repo, public))
	require.NoError(b.t, c.Admin.PatchRepo(b.t.Context(), repo, contract.Patch{"history": "public", "web_url": site + "/blob/{commit}/{path}?plain=1#L{line}"}))
	push(b.t, c, repo, "c3", public, contract.File{Path: "app.env", Content: "clean\n"})
	const pressed = `document.querySelector(".history")?.ariaPressed`

	b.open(search("bygone repo:" + repo))
	b.expectSays(".empty", "No matches")
	b.expect(pressed, "false")
	b.click(".history")
	b.expect("q.value", "bygone repo:past/app type:diff")
	b.expectSays(".notice", "The history of past/app is searched once it has been pushed")

	changed := "@@ -2 +2 @@\n-bygone=1\n+bygone=2 " + markup + "\n"
	_, err := c.Admin.PushHistory(b.t.Context(), contract.HistoryPush{Repo: repo, Commit: "c3", Wait: true, Commits: []contract.Commit{
		{ID: "c1", Date: on(1), Patches: patch("app.env", "@@ -0,0 +1,5 @@\n"+strings.Repeat("+bygone=1\n", 5))},
		{ID: "c2", Side: true, Patches: patch("app.env", changed)},
		{ID: "c3", Parent: "c1", Date: on(5), Patches: patch("app.env", changed)},
	}})
	require.NoError(b.t, err)
	b.click(".notice button")
	b.expect(pressed, "true")
	b.expectSays("h1", "3 patches")
	b.expectCount(".newest, .blame", 0)
	b.expectTexts(".result > header time", "2025-03-05", "2025-03-01")
	b.expectTexts(".result:first-child .line", "2-bygone=1", "2+bygone=2 "+markup)
	b.expectTexts(".result:first-child .removed mark", "bygone")
	b.expect(`[...document.querySelectorAll(".commit a")].map((a) => a.href).sort()`, fmt.Sprintf("%s/commit/c1,%[1]s/commit/c2,%[1]s/commit/c3", site))
	b.expectTexts(".commit .tag", "merged branch")
	b.click(".also summary")
	b.click(".result:last-child > .more")
	b.expectCount(".result:last-child .added", 5)
	b.screenshot("history")

	b.allowDownloads()
	b.click(".csv")
	fromTerminal := harness.Run(b.t, "", "export", "--csv", "--server", c.URL, "bygone repo:past/app type:diff")
	require.Contains(b.t, fromTerminal.Stdout, site+"/commit/c2,removed,2025-03-05T23:30:00Z,false\n")
	require.Equal(b.t, fromTerminal.Stdout, b.downloaded("spur-export.csv"))

	b.click(`[data-filter="change"] a`)
	b.expectCount(".commit a", 2)
	b.click(".result .path")
	b.expectSays(".file", "clean")

	push(b.t, c, "past/plain", "c1", public, contract.File{Path: "a", Content: "clean\n"})
	b.open(search("bygone type:diff org:past"))
	b.expectSays(".notice", "1 repository wasn't searched")
	b.open(search("bygone type:diff repo:past/plain"))
	b.expectSays(".notice", "No history was searched")

	b.do(chromedp.EmulateViewport(360, 740))
	b.open(search("bygone type:diff"))
	b.expectCount(".result", 2)
	b.expect("document.documentElement.scrollWidth <= innerWidth", "true")
	b.screenshot("history-phone")
	b.click(".history")
	b.expect("q.value", "bygone")
}

//go:build integration

package web_test

import (
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func watchesOnThePage(b *tab, c *harness.Cluster) {
	const repo = "watched/lib"
	head := ""
	commit := func(id, text string) {
		harness.PushSearchable(b.t, c.Admin, contract.Push{Repo: repo, Commit: id, Base: &head, Full: true, FastForward: head != ""})
		_, err := c.Admin.PushHistory(b.t.Context(), contract.HistoryPush{Repo: repo, Commit: id, Base: head, Wait: true, Commits: []contract.Commit{{
			ID: id, Parent: head, Date: time.Date(2025, time.March, 1, 0, 0, 0, 0, time.UTC), Patches: []contract.File{{Path: "a.txt", Content: "@@ -0,0 +1 @@\n+" + text + "\n"}},
		}}})
		require.NoError(b.t, err)
		head = id
	}
	require.NoError(b.t, c.Admin.PutRepo(b.t.Context(), repo, contract.Settings{Readers: []string{"user:wanda"}}))
	require.NoError(b.t, c.Admin.PatchRepo(b.t.Context(), repo, contract.Patch{"history": "readers", "web_url": "https://git.example.com/a/b/blob/{commit}/{path}#L{line}"}))
	commit("c0", "lurking before")

	const query = "lurking org:watched"
	b.open(search(query))
	b.click("button.watch")
	b.expectSays(".filters .notice", "signed in")
	b.open(search("symbol:lurking") + "#token=" + newToken(b, c, "wanda"))
	b.expectTexts(".user", "wanda")
	b.click("button.watch")
	b.expectSays(".filters .notice", "needs whole files")

	for range 2 { // The second click finds the first's watch.
		b.open(search(query))
		b.click("button.watch")
		b.expectTexts(".watched h2 code", query)
		b.expectSays(".watched .events", "No events yet")
	}
	for i := range 4 {
		commit(fmt.Sprint("c", i+1), "lurking "+markup)
	}
	b.expectTexts(".watched .commit a", "c4", "c3", "c2", "c1")
	b.click(`nav a[href="/watches"]`)
	b.expectTexts(".watched .commit a", "c4", "c3", "c2")
	b.expectCount(".watched", 1)
	b.expectSays(".watched .line", "lurking "+markup)
	b.expect(`document.querySelector(".commit a").href`, "https://git.example.com/a/b/commit/c4")
	b.fitsAPhone("watches")
	b.click(".watched .events > p a")
	b.expectTexts(".watched .commit a", "c4", "c3", "c2", "c1")

	watch := &contract.Watch{Feed: b.eval(`document.querySelector(".feed input").value`)}
	feed, err := c.Admin.Feed(b.t.Context(), watch)
	require.NoError(b.t, err)
	require.Contains(b.t, feed, "https://git.example.com/a/b/commit/c4")

	harness.PushSearchable(b.t, c.Admin, contract.Push{Repo: repo, Commit: "rewritten", Full: true})
	b.reload()
	b.expectSays(".watched .notice", "Some histories are left out")
	b.expectCount(".result", 0)
	b.click(".watched .delete")
	b.expectSays(".watched .notice", "The watch is deleted")
	b.reload()
	b.expectSays(".watches .notice", "You have no such watch")
	_, err = c.Admin.Feed(b.t.Context(), watch)
	require.Equal(b.t, 404, contract.StatusOf(err))
}

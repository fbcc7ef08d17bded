//go:build integration

package web_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/knownbug"
)

func TestALinesFirstAdditionHasACardOfItsOwn(t *testing.T) {
	chromium(t)
	knownbug.Expect(t, "the page folds a line's first addition under a later one that is the same", "the oldest card is not the first addition")
	const repo, added = "past/app", "@@ -0,0 +1 @@\n+returning\n"
	c := harness.Up(t, "--shards", "1", "--nodes", "1", "--replicas", "1")
	push(t, c, repo, "c3", public, contract.File{Path: "a", Content: "returning\n"})
	require.NoError(t, c.Admin.PatchRepo(t.Context(), repo, contract.Patch{"history": "public"}))
	commit := func(id, parent string, month time.Month, patch string) contract.Commit {
		return contract.Commit{ID: id, Parent: parent, Date: time.Date(2025, month, 1, 12, 0, 0, 0, time.UTC), Patches: []contract.File{{Path: "a", Content: patch}}}
	}
	_, err := c.Admin.PushHistory(t.Context(), contract.HistoryPush{Repo: repo, Commit: "c3", Wait: true, Commits: []contract.Commit{
		commit("c1", "", time.February, added), commit("c2", "c1", time.March, "@@ -1 +0,0 @@\n-returning\n"), commit("c3", "c2", time.May, added),
	}})
	require.NoError(t, err)
	b := newTab(t, c.URL)
	b.open(search("returning type:diff"))
	b.expectSays("h1", "3 patches")
	require.Equal(t, "2025-02-01", b.eval(`document.querySelector(".result:last-child > header time").textContent`), "the oldest card is not the first addition")
}

//go:build integration

package web_test

import (
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// TestViewsAfterAPush has links and clicks that are followed once their repository has moved on.
func TestViewsAfterAPush(t *testing.T) {
	t.Parallel()
	chromium(t)
	c := harness.Up(t, "--shards", "2", "--nodes", "1", "--replicas", "1")
	for name, test := range map[string]func(*tab, *harness.Cluster){
		"Ctrl-click tells of a newer commit":     ctrlClickAfterExpiry,
		"so does a click whose uses fail":        failingUsesAfterExpiry,
		"so does Back to a link with no commit":  backAfterExpiry,
		"a branch that has become the default":   branchBecomesTheDefault,
		"a definition's link keeps its line":     definitionKeepsItsLine,
		"a folder's files are of its own commit": folderKeepsItsCommit,
	} {
		t.Run(name, func(t *testing.T) { test(newTab(t, c.URL), c) })
	}
}

// openAndMoveMain opens the shop's main.go. A push then moves the function that it calls, and the snapshot expires.
func openAndMoveMain(b *tab, c *harness.Cluster, repo string) {
	push(b.t, c, repo, "first", public, shop...)
	b.open("/file?path=cmd/main.go&repo=" + repo)
	b.expectTexts(".commit", "first")
	push(b.t, c, repo, "second", public, shop[0], shop[1], contract.File{Path: "cli/moved.go", Content: "package cli\nfunc Main() {}\n"})
	b.expireSnapshotsLike(b.eval("history.state.snapshot"))
}

func ctrlClickAfterExpiry(b *tab, c *harness.Cluster) {
	openAndMoveMain(b, c, "moved/ctrl")
	b.clickWord(106, "Main", chromedp.ButtonModifiers(kb.ModifierCtrl))
	b.expectTexts(".followed :is(strong, h4)", "These are of a newer commit", "cli/moved.go", "This file")
}

func failingUsesAfterExpiry(b *tab, c *harness.Cluster) {
	b.throughProxy(func(response *http.Response) error {
		if isCall(response, http.MethodPost, "search") {
			return refuse(response, api.CodeUnavailable, "Try again shortly.")
		}
		return nil
	})
	openAndMoveMain(b, c, "moved/uses")
	b.clickWord(106, "Main")
	b.expectTexts(".followed :is(strong, h4)", "These are of a newer commit", "cli/moved.go", "Spur is unavailable")
}

func backAfterExpiry(b *tab, c *harness.Cluster) {
	push(b.t, c, "moved/back", "first", public, contract.File{Path: "a.txt", Content: "old\n"})
	b.open("/file?repo=moved/back&path=a.txt")
	b.expectTexts(".commit", "first")
	b.click(".brand")
	b.expectCount(".home", 1)
	push(b.t, c, "moved/back", "second", public, contract.File{Path: "a.txt", Content: "new\n"})
	b.expireSnapshots()
	b.eval("history.back()")
	b.expectTexts(".commit, .bar .notice strong", "second", "This is a newer commit than the link's")
}

func branchBecomesTheDefault(b *tab, c *harness.Cluster) {
	const repo, branch = "moved/default", "moved/default:refs/heads/dev"
	file := contract.File{Path: "src/a.txt", Content: "one\ntwo\n"}
	push(b.t, c, repo, "trunk", public)
	pushRef(b.t, c, branch, "topic", file)
	_, err := c.Admin.Push(b.t.Context(), contract.Push{Repo: repo, Branch: "dev", Commit: "topic", Full: true, Wait: true, Files: []contract.File{file}})
	require.NoError(b.t, err)
	_, err = c.Admin.JSON(b.t.Context(), http.MethodDelete, "/api/v1/repos/"+branch, nil)
	require.NoError(b.t, err)

	b.open("/file?path=src/a.txt&commit=topic&repo=" + branch + "#L2")
	b.expectTexts(".selected code", "two")
	b.open("/tree?path=src&repo=" + branch)
	b.expectTexts(".tree a", "a.txt")
	b.open("/tree?path=src&repo=" + repo + ":refs/tags/dev")
	b.expectTexts(".notice strong", "Not found")
}

func definitionKeepsItsLine(b *tab, c *harness.Cluster) {
	push(b.t, c, "moved/line", "first", public, shop...)
	b.open("/file?path=cmd/main.go&repo=moved/line")
	b.clickWord(106, "Main")
	b.click(".definitions .stop")
	b.expectTexts(".selected code", "func Main() {}")
	push(b.t, c, "moved/line", "second", public, shop[:3]...)
	// A link whose snapshot has expired is read as one that has none.
	b.navigate(b.eval(`location.href.replace(/&snapshot=[^#]*/, "")`))
	b.expectTexts(".commit, .selected code", "second", "func Main() {}")
}

func folderKeepsItsCommit(b *tab, c *harness.Cluster) {
	push(b.t, c, "moved/folder", "first", public, contract.File{Path: "old.txt", Content: "text\n"})
	b.open("/tree?repo=moved/folder")
	b.expectTexts(".tree a", "old.txt")
	push(b.t, c, "moved/folder", "second", public, contract.File{Path: "new.txt", Content: "text\n"})
	b.click(".tree a")
	b.expectTexts(".commit, .file code", "first", "text")
}

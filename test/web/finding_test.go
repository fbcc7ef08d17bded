//go:build integration

package web_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestFindingFilesAndRepositories(t *testing.T) {
	t.Parallel()
	chromium(t)
	c := harness.Up(t, "--shards", "2", "--nodes", "1", "--replicas", "1")
	var files []contract.File
	for _, path := range []string{
		"a/very/deep/folder/route.go", "router.go", "route/notes.txt", "pay/ReverseProxy.java",
		"one/__init__.py", "two/__init__.py", "d\xE9r/r\xE9sum.txt", "odd (1)+" + markup,
	} {
		files = append(files, contract.File{Path: path, Content: "one\ntwo\n"})
	}
	push(t, c, "web/gin", "c1", public, files...)
	// More files than a page or a folder's list holds have the wanted name inside a shorter path.
	crowd := []contract.File{{Path: "the/one/that/is/wanted/util.c", Content: "wanted\n"}}
	for i := range 6000 {
		crowd = append(crowd, contract.File{Path: fmt.Sprintf("util%d.c", i), Content: fmt.Sprintln(i % 300)})
	}
	push(t, c, "web/mono", "c1", public, crowd...)
	push(t, c, "web/ginger", "c1", contract.Settings{Readers: []string{"user:ada"}}, files[0])

	for name, test := range map[string]func(*tab, *harness.Cluster){
		"t finds a file":                    findsAFile,
		"it keeps the ref and the snapshot": finderKeepsTheCommit,
		"it says what it lacks":             finderSaysWhatItLacks,
		"repo: completes":                   completesRepo,
		"with only what may be read":        completesOnlyReadable,
	} {
		t.Run(name, func(t *testing.T) { test(newTab(t, c.URL), c) })
	}
}

// pushRef pushes a branch or a tag, which has no settings of its own.
func pushRef(t *testing.T, c *harness.Cluster, name, commit string, files ...contract.File) {
	_, err := c.Admin.Push(t.Context(), contract.Push{Repo: name, Commit: commit, Full: true, Wait: true, Files: files})
	require.NoError(t, err)
}

// retype replaces the text of a box.
func (b *tab) retype(selector, keys string) {
	b.t.Helper()
	b.expectCount(selector, 1)
	b.eval(fmt.Sprintf("document.querySelector(%q).select()", selector))
	b.typeInto(selector, keys)
}

// found selects the finder's files once they are those of all that has been typed.
const found = "#finder ul:not([aria-busy]) a"

func findsAFile(b *tab, _ *harness.Cluster) {
	b.open("/tree?repo=web/gin")
	b.expectCount(".tree", 1)
	b.shortcut("t")
	b.press("ROUTE")
	b.expectTexts(found, "a/very/deep/folder/route.go", "router.go", "route/notes.txt")
	b.fitsAPhone("finder")
	for typed, want := range map[string][]string{
		"deep route":    {"a/very/deep/folder/route.go"},
		"./router.go":   {"router.go"},
		"/route/":       {"route/notes.txt"},
		"pay/*.java":    {"pay/ReverseProxy.java"},
		"rvprx":         {"pay/ReverseProxy.java"},
		"twoinit":       {"two/__init__.py"},
		`(1)+<img "doc`: {"odd (1)+" + markup},
	} {
		b.retype("#finder input", typed)
		b.expectTexts(found, want...)
	}
	b.retype("#finder input", "qqq")
	b.expectTexts("#finder ul:not([aria-busy]) + .note", "No file has that in its path.")

	b.retype("#finder input", "sum.txt:2\r")
	b.expectTexts(".crumbs b", "r\uFFFDsum.txt")
	b.expectTexts(".selected code", "two")

	b.open("/tree?repo=web/mono&path=the")
	b.click(".tool.find")
	b.press("util")
	b.expectCount(found, 20)
	b.expectSays("#finder .note", "More files match")
	b.press(kb.ArrowDown + "\r")
	b.expectTexts(".file code", "wanted")
}

func finderKeepsTheCommit(b *tab, c *harness.Cluster) {
	const branch = "web/gin:refs/heads/dev"
	pushRef(b.t, c, branch, "old", contract.File{Path: "a.txt", Content: "a\n"}, contract.File{Path: "router.go", Content: "as it was\n"})
	b.open("/file?path=a.txt&repo=" + branch)
	b.expectTexts(".file code", "a")
	pushRef(b.t, c, branch, "new", contract.File{Path: "a.txt", Content: "a\n"})
	b.shortcut("t")
	b.press("router\r")
	b.expectTexts(".file code", "as it was")
	b.expectTexts(".picker > button, .commit", "dev", "old")
}

func finderSaysWhatItLacks(b *tab, _ *harness.Cluster) {
	var refused, partial atomic.Bool
	refused.Store(true)
	b.throughProxy(func(response *http.Response) error {
		switch {
		case isCall(response, http.MethodPost, "search") && refused.Load():
			return refuse(response, api.CodeUnavailable, "Try again shortly.")
		case isCall(response, http.MethodPost, "search") && partial.Load():
			return loseAShard(response)
		}
		return nil
	})
	const note = "#finder ul:not([aria-busy]) + .note"
	b.open("/tree?repo=web/gin")
	b.click(".tool.find")
	b.press("qqq")
	b.expectTexts(note+" strong", "Spur is unavailable")
	refused.Store(false)
	partial.Store(true)
	b.click("#finder .notice button")
	b.expectTexts(note+" strong", "1 of 2 shards didn't answer")
	require.NotContains(b.t, b.eval(textsOf(note)), "No file")
}

// offered selects the completions once they are those of all that has been typed.
const offered = "#completions:not([aria-busy]) li"

func completesRepo(b *tab, _ *harness.Cluster) {
	b.open("/")
	b.expectCount(".home", 1)
	b.press("wanted repo:WE")
	b.expectTexts(offered, "web/gin", "web/mono")
	b.press(kb.ArrowDown + kb.ArrowDown)
	b.expect(`document.getElementById(q.getAttribute("aria-activedescendant")).textContent`, "web/mono")
	b.fitsAPhone("completion")
	b.shortcut("Enter")
	b.expect("q.value + location.search", "wanted repo:web/mono ")

	b.retype("#q", "(-repo: x)"+strings.Repeat(kb.ArrowLeft, 3)+"gi")
	b.expectTexts(offered, "web/gin")
	b.press("\t")
	b.expect("q.value", "(-repo:web/gin x)")

	b.retype("#q", "repo:")
	b.expectTexts(offered, "web/gin", "web/mono")
	b.click("#completion-0")
	b.expect("q.value", "repo:web/gin ")

	b.retype("#q", `"a repo:we`)
	b.expectCount("#completions[hidden]:not([aria-busy])", 1)

	b.retype("#q", "repo:web/m")
	b.expectTexts(offered, "web/mono")
	b.press("\r")
	b.expect(`new URLSearchParams(location.search).get("q")`, "repo:web/m")
	b.expectCount("#completions[hidden]", 1)
}

func completesOnlyReadable(b *tab, c *harness.Cluster) {
	token, err := c.Admin.NewToken(b.t.Context(), "ada", 3600)
	require.NoError(b.t, err)
	b.open("/repos#token=" + token)
	b.expectCount(".tree", 1)
	b.typeInto("#q", "repo:gin")
	b.expectTexts(offered, "web/gin", "web/ginger")

	require.NoError(b.t, c.Admin.PatchRepo(b.t.Context(), "web/ginger", contract.Patch{"readers": []string{}}))
	b.retype("#q", "repo:gin")
	b.expectTexts(offered, "web/gin")
}

//go:build integration

package web_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
)

const oddTag = `@shop/core@2.0#<b>&"+%41`

func TestBranchesAndTags(t *testing.T) {
	t.Parallel()
	chromium(t)
	c := harness.Up(t, "--shards", "2", "--nodes", "1", "--replicas", "1")
	repo := pushtest.Init(t, filepath.Join(t.TempDir(), "acme/api"))
	old := repo.Commit(pushtest.Files{"pay/charge.go": "package pay\n\nfunc Charge() {\n\tbuggy(1)\n\tbuggy(2)\n\tbuggy(3)\n\tbuggy(4)\n}\n"})
	for minor := 1; minor <= 12; minor++ {
		repo.Git("tag", fmt.Sprint("v1.", minor))
	}
	repo.Git("tag", oddTag)
	repo.Git("branch", "v2.0")
	repo.Commit(pushtest.Files{"pay/charge.go": "package pay\n\nfunc Charge() { fixed() }\n", "new/notes": "2.0\n"})
	repo.Git("tag", "v2.0")
	pushed := harness.Run(t, c.AdminToken, "push", "--server", c.URL, "--public", "--wait", "--branch=*", "--tag=*", repo.Path)
	require.Zero(t, pushed.ExitCode, pushed.Stderr)
	require.NoError(t, c.Admin.PatchRepo(t.Context(), "acme/api", contract.Patch{"web_url": "https://git.example.com/{commit}/{path}#L{line}"}))

	for name, test := range map[string]func(*tab){
		"a result lists its refs": resultListsItsRefs,
		"refs are counted":        refsAreCounted,
		"the picker":              picksARef,
		"links keep an odd name":  func(b *tab) { linksKeepTheRef(b, old) },
	} {
		t.Run(name, func(t *testing.T) { test(newTab(t, c.URL)) })
	}
}

// fitsAPhone takes screenshots as the view is, and then narrow and dark. It leaves the view as it was.
func (b *tab) fitsAPhone(name string) {
	b.screenshot(name)
	b.do(chromedp.EmulateViewport(360, 740))
	b.eval(`document.documentElement.dataset.theme = "dark"`)
	b.expect("document.documentElement.scrollWidth <= innerWidth", "true")
	b.screenshot(name + "-phone")
	b.eval(`document.documentElement.dataset.theme = ""`)
	b.do(chromedp.EmulateViewport(1280, 800))
}

func resultListsItsRefs(b *tab) {
	b.open(search("Charge ref:*"))
	b.expectSays("h1", "16 files in 1 repository")
	b.expectTexts(".result h2 .repo", "acme/api", "acme/api")
	b.expectSays(".result h2 .refs", "default branchv2.0")
	b.click(".also summary")
	b.click(".also button.more")
	b.expectSays(".also summary", "Also in 10 other places")
	b.expectCount(".also li", 1)
	b.expectCount(".refs a", 16)
	b.eval(`document.querySelector(".filters details").open = false`) // As a phone has them.
	b.fitsAPhone("refs-results")

	b.open(search("buggy ref:v1.*"))
	b.expectCount("mark", 3)
	b.click(".result > button.more")
	b.expectCount("mark", 4)

	b.open(search("Charge"))
	b.expectCount(".result", 1)
	b.expectCount(".refs", 0)
	b.typeInto(`[data-filter="ref"] input`, "v9*\r")
	b.expect("q.value", "Charge ref:v9*")
	b.expectSays(".notice", "v9*")
}

func refsAreCounted(b *tab) {
	b.open(search("buggy ref:{v2.0,v1.1*}"))
	b.expectTexts(`[data-filter="ref"] .ref`, "v2.0", "v2.0", "v1.12", "v1.11", "v1.10", "v1.1")
	b.expectTexts(`[data-filter="ref"] small`, "1", "0", "1", "1", "1", "1")
	b.click(`[data-filter="ref"] [title="refs/heads/v2.0"]`)
	b.expectTexts(".refs a", "v2.0")

	b.open(search("buggy ref:refs/tags/v2.0"))
	b.expectTexts(`[data-filter="ref"] small`, "0")
}

func picksARef(b *tab) {
	b.open("/tree?repo=acme/api&path=new")
	b.expectTexts(".tree a", "notes")
	b.shortcut("w")
	b.press("v1.1\r")
	b.expectTexts(".picker > button", "v1.1")
	b.expectSays(".notice", "Not found")
	b.click(".crumbs a")
	b.expectTexts(".tree a", "pay")
	b.expect("q.value", "repo:acme/api ref:refs/tags/v1.1 ")
	b.click(".tree a.folder")
	b.click(".tree a.file")
	b.expectSays("article.file", "buggy")

	b.click(".picker > button")
	b.expectTexts("#refs [aria-current]", "v1.1")
	b.fitsAPhone("refs-picker")
	b.press(kb.Escape)
	b.expectCount(".picker > button:focus", 1)
	b.fitsAPhone("refs-file")

	b.shortcut("w")
	b.press("v2")
	b.expectTexts("#refs li", "v2.0", "v2.0")
	b.press(kb.ArrowDown + kb.ArrowDown + "\r")
	b.expectSays("article.file", "fixed")
	b.expect("document.title", "charge.go · acme/api at v2.0 · Spur")

	b.shortcut("w")
	b.press("main\r")
	b.expect("q.value", "repo:acme/api ")
}

func linksKeepTheRef(b *tab, commit string) {
	b.open(search("buggy ref:@shop/*"))
	b.expectTexts(".refs a", oddTag)
	b.click(".result > button.more")
	b.expectCount("mark", 4)
	b.click(".refs a")
	b.expectTexts(".picker > button", oddTag)
	b.reload()
	b.expectTexts(".picker > button", oddTag)
	b.expect(`document.querySelector(".host")?.href`, "https://git.example.com/"+commit+"/pay/charge.go#L4")
	b.typeInto("#q", kb.End+"Charge\r")
	b.expectTexts(".refs a", oddTag)
}

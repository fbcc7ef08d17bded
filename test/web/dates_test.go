//go:build integration

package web_test

import (
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func datesAndBlame(b *tab, c *harness.Cluster) {
	on := func(day int) time.Time { return time.Date(2025, time.March, day, 23, 30, 0, 0, time.UTC) }
	push(b.t, c, "dated/app", "c1", public,
		contract.File{Path: "defines.go", Content: "package a\n\nfunc Aging() {}\n", Date: on(1)},
		contract.File{Path: "new.txt", Content: "preAging\n", Date: on(9)},
		contract.File{Path: "copy.txt", Content: "preAging\n", Date: on(5)},
		contract.File{Path: "undated.go", Content: "// Aging\n"})
	require.NoError(b.t, c.Admin.PatchRepo(b.t.Context(), "dated/app", contract.Patch{"web_url": "https://git.example.com/a/b/blob/{commit}/{path}?plain=1#L{line}"}))
	const paths, pressed, blame = ".result h2 .path", `document.querySelector(".newest")?.ariaPressed`, `document.querySelector(".blame")?.href`

	b.open(search("Aging"))
	b.expectTexts(paths, "defines.go", "undated.go", "copy.txt")
	b.expect(pressed, "false")
	b.click(".newest")
	b.expect("q.value", "Aging sort:updated")
	b.expectTexts(paths, "new.txt", "defines.go", "undated.go")
	b.expectTexts(".result time", "2025-03-09", "2025-03-05", "2025-03-01")
	b.expect(pressed, "true")
	b.screenshot("newest-first")
	b.click(".newest")
	b.expect("q.value", "Aging")
	b.expectTexts(paths, "defines.go", "undated.go", "copy.txt")

	b.expect(blame, "https://git.example.com/a/b/blame/c1/defines.go#L3")
	b.click(".result .stop")
	b.expectCount(".file", 1)
	b.click(`[data-line="1"] a`)
	b.expect(blame, "https://git.example.com/a/b/blame/c1/defines.go#L1")
	const forms = `import("/assets/dates.js").then((m) => ["/-/blob/{commit}/{path}?plain=1#L", "/src/commit/{commit}/{path}?display=source#L",
		"/src/{commit}/{path}#lines-", "/+/{commit}/{path}#", "/browse/{path}?at={commit}#"]
		.map((form) => m.blameURL("https://h" + form + "{line}", {commit: "c", bytes: "a"}, 2, 4).slice("https://h".length)))`
	require.Equal(b.t, "/-/blame/c/a#L2-4,/blame/commit/c/a#L2-L4,/annotate/c/a#lines-2:4,/+blame/c/a#2-4,", b.eval(forms))
	const azure = `import("/assets/dates.js").then((m) => [2, 0].map((line) =>
		m.blameURL("https://h?path=/{path}&_a=contents&line={line}&lineEnd={line}&lineStartColumn=1", {commit: "c", bytes: "a"}, line, 4)))`
	require.Equal(b.t, "https://h?path=/a&_a=blame&line=2&lineEnd=4&lineStartColumn=1,https://h?path=/a&_a=blame", b.eval(azure))

	b.do(chromedp.EmulateViewport(360, 740))
	b.open(search("Aging after:2025-03-02 before:2025-03-09"))
	b.expectTexts(paths, "copy.txt")
	b.expect("document.documentElement.scrollWidth <= innerWidth", "true")
	b.screenshot("dates-phone")
}

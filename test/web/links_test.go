package web_test

import (
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func linksAndRepositories(b *tab, c *harness.Cluster) {
	const link, href = "https://git.example.com/acme/hosted/blob/c1/a%20b.go", `document.querySelector(".host")?.href`
	push(b.t, c, "hosted/app", "c1", contract.Settings{Public: true}, contract.File{Path: "a b.go", Content: "// Hosted\n// Hosted\n// Hosted\nfunc Hosted() {}\n"})
	require.NoError(b.t, c.Admin.PatchRepo(b.t.Context(), "hosted/app", contract.Patch{"web_url": "https://git.example.com/acme/hosted/blob/{commit}/{path}#L{line}"}))

	b.allowDownloads()
	b.open(search("Hosted"))
	b.expect(href, link+"#L4")
	b.screenshot("host")
	b.click("button.csv")
	require.Contains(b.t, b.downloaded("spur-export.csv"), ",c1,"+link+"#L2\n")
	b.do(chromedp.EmulateViewport(360, 740))
	b.screenshot("host-phone")
	b.click(".result .stop")
	b.expectCount(".file", 1)
	b.expect(href, link+"#L4")
	b.click(`[data-line="2"] a`)
	b.expect(href, link+"#L2")
	b.screenshot("host-file-phone")

	b.click(`nav a[href="/repos"]`)
	b.expectSays(".tree", "acme/api")
	require.NotContains(b.t, b.eval(textsOf(".tree a")), "secret")
	b.screenshot("repos-phone")
	b.typeInto("#owner", "hosted\r")
	b.expectTexts(".tree a", "hosted/app")
	b.click(".tree a")
	b.expectTexts(".tree a", "a b.go")
}

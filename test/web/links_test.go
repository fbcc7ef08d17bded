//go:build integration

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
	b.eval(`location.hash = "#L2-L4"`)
	b.expect(href, link+"#L2-L4")
	const ranges = `import("/assets/links.js").then((m) => ["/-/blob/{path}#L", "/{path}#lines-", "/{path}#", "/{path}#n"]
		.map((form) => m.hostURL("https://h" + form + "{line}", {bytes: "a"}, 2, 4).split("#")[1]))`
	require.Equal(b.t, "L2-4,lines-2:4,2-4,n2", b.eval(ranges))

	push(b.t, c, "hosted/app", "c2", contract.Settings{Public: true}, contract.File{Path: "a b.go", Content: "\x00"})
	b.open("/file?repo=hosted/app&path=a+b.go")
	b.expectSays(".notice", "binary")
	b.expect(href, "https://git.example.com/acme/hosted/blob/c2/a%20b.go")

	b.click(`nav a[href="/repos"]`)
	b.expectSays(".tree", "acme/api")
	require.NotContains(b.t, b.eval(textsOf(".tree a")), "secret")
	b.screenshot("repos-phone")
	b.typeInto("#owner", "hosted\r")
	b.expectTexts(".tree a", "hosted/app")
	b.click(".tree a")
	b.expectTexts(".tree a", "a b.go")
}

func boxFollowsRepository(b *tab, _ *harness.Cluster) {
	b.open("/tree?repo=acme/api")
	b.expect("q.value", "repo:acme/api ")
	b.click(`nav a[href="/repos"]`)
	b.click(`.tree a[href*="acme/odd"]`)
	b.expect("q.value", "repo:acme/odd ")

	b.open(search("greeting (repo:acme/API OR repo:acme/odd)"))
	b.click(".result .repo")
	b.expectCount(".tree", 1)
	b.expect("q.value", "greeting (repo:acme/API OR repo:acme/odd)")
}

//go:build integration

package web_test

import (
	"fmt"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func filtersKeepTheQuery(b *tab, _ *harness.Cluster) {
	const phrase = `("return  0" OR zz)`
	b.open(search(phrase + " lang:c"))
	b.click(".chip")
	b.expect("q.value", phrase)
	b.expectTexts(".result h2 .path", "two.c")
	b.click("#case")
	b.expect("q.value", phrase+" case:yes")
	b.expectCount(`#case[aria-pressed="true"]`, 1)
	b.click("#case")
	b.expect("q.value", phrase)
	b.eval("history.back()")
	b.expect("q.value", phrase+" case:yes")

	b.open(search("/proc"))
	b.typeInto(`[data-filter="path"] input`, "pkg/\r")
	b.expectTexts(".chip", "path:pkg/")
	b.expectTexts("mark", "/proc")
}

func secondFilter(b *tab, _ *harness.Cluster) {
	b.open(search("greeting lang:python"))
	b.expectCount(".result", 1)
	b.expectTexts(`[data-filter="repo"] small`, "1")
	b.typeInto(`[data-filter="lang"] input`, "go\r")
	b.expectTexts(".chip", "lang:python", "lang:go")
	b.expectCount(".result", 2)
	b.screenshot("either")
	b.click(".chip")
	b.expect("q.value", "greeting lang:go")

	b.open(search("return repo:acme/copy"))
	b.typeInto(`[data-filter="repo"] input`, "acme/odd\r")
	b.expectCount(".result", 3)

	b.open(search("numbered"))
	b.expectTexts(`[data-filter="repo"] small`, "45")
	b.expectSays(".filters", "Counts with + cover only the 30 files shown")
}

func otherChoicesStay(b *tab, _ *harness.Cluster) {
	b.open(search("greeting lang:golang repo:ACME/api"))
	b.expectTexts(`[data-filter="lang"] li span`, "Go", "Python")
	b.expectTexts(`[data-filter="repo"] li span`, "acme/api")
	b.screenshot("scoped")
	b.click(".others")
	b.expectTexts(`[data-filter="repo"] li span`, "acme/api", "acme/copy")
	b.expectTexts(".filters [aria-current] span", "Go", "acme/api")
	b.screenshot("chosen")

	b.typeInto(`[data-filter="lang"] input`, "Go\r")
	b.expect(`document.querySelector('[data-filter="lang"] input').value`, "")
	b.expectTexts(".chip", "lang:golang", "repo:ACME/api")
	b.click(`.filters a[title="lang:Python"]`)
	b.expectCount(".result", 2)
	b.click(`.filters a[title="Remove lang:golang"][aria-current]`)
	b.expect("q.value", "greeting lang:Python repo:ACME/api")

	b.open(search("parseError"))
	b.click(`.filters a[title="repo:acme/copy"]`)
	b.expectTexts(".filters [aria-current] span", "acme/copy")
	b.expectTexts(`[data-filter="repo"] li span`, "acme/api", "acme/copy")
}

func filtersFindWhatTheySay(b *tab, c *harness.Cluster) {
	var files []contract.File
	for i, path := range []string{
		"my dir/a.json", "x/my dir/tsconfig.json", "x/\nmy dir/tsconfig.json", "Src/a.ts", "src/b.tsx", "src/c.tsx", "{a,b}/d.ts", "a/e.ts",
	} {
		files = append(files, contract.File{Path: path, Content: fmt.Sprintln("sieved", i)})
	}
	push(b.t, c, "odd/folders", "c1", public, files...)
	for facet, numbers := range map[string][]string{"lang": {"5", "3", "2", "2"}, "path": {"2", "2", "1", "1", "1", "1"}} {
		for i, number := range numbers {
			b.open(search("sieved"))
			b.expectTexts(fmt.Sprintf(`[data-filter=%q] small`, facet), numbers...)
			b.click(fmt.Sprintf(`[data-filter=%q] li:nth-child(%d) a`, facet, i+1))
			b.expectCount(".chip", 1)
			b.expect(`document.querySelectorAll(".result").length`, number)
		}
	}
	b.screenshot("folder-filter")
}

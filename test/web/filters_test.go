package web_test

import "github.com/spur-search/spur/test/harness"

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

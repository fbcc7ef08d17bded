//go:build integration

package web_test

import (
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/test/harness"
)

func totalsAndCSV(b *tab, _ *harness.Cluster) {
	b.allowDownloads()
	b.open(search("numbered OR identical OR parseError"))
	b.expectSays("h1", "92 files in 3 repositories")
	b.expectTexts(`[data-filter="repo"] small`, "90", "1", "1")
	b.expectTexts(`[data-filter="lang"] small`, "90", "2")
	b.screenshot("totals")
	b.click("button.csv")
	rows := b.downloaded("spur-export.csv")
	require.True(b.t, strings.HasPrefix(rows, "\uFEFFrepo,path,line,text,commit,url\n"))
	require.Equal(b.t, 93, strings.Count(rows, "\n"))
	require.Contains(b.t, rows, "acme/copy,old/server.go,5,\"\treturn parseError(\"\"greeting\"\")\",c1,")

	const formula = `{"repo": "o/r", "path": "=a", "commit": "1e5", "lines": [{"number": 2, "text": " @b"}]}\n` +
		`{"repo": "o/a", "path": "x\\n=1", "commit": "c", "lines": [{"number": 1, "text": "f();=1+1;\\t\\"@x"}]}\n`
	converted := b.eval(`import("/assets/csv.js").then((m) => m.toCSV(new Blob(['` + formula + `']), new AbortController().signal)).then((csv) => csv.sheet.text())`)
	require.Contains(b.t, converted, "\no/a,x\\x0a=1,1,\"f();'=1+1;\t'\"\"@x\",c,\no/r,'=a,2,' @b,'1e5,\n")

	b.do(chromedp.EmulateViewport(360, 740))
	b.expect("document.documentElement.scrollWidth <= innerWidth", "true")
	b.screenshot("totals-phone")
}

func totalsComeBack(b *tab, _ *harness.Cluster) {
	var stalled atomic.Bool
	var refusals atomic.Int32
	b.throughProxy(func(response *http.Response) error {
		if !isCall(response, http.MethodPost, "count") {
			return nil
		}
		if stalled.Load() {
			<-response.Request.Context().Done()
		} else if refusals.Add(-1) >= 0 {
			return refuse(response, api.CodeRateLimited, "Try again in a second.")
		}
		return nil
	})
	const total = "45 files in 1 repository"
	stalled.Store(true)
	b.open(search("numbered"))
	b.click(".result .stop")
	b.expectCount(".file", 1)
	stalled.Store(false)
	b.eval("history.back()")
	b.expectSays("h1", total)

	b.click("footer button")
	b.expectCount(".result", 45)
	refusals.Store(2)
	b.eval(`document.querySelector("h1").remove()`)
	b.reload()
	b.expectSays("h1", total)
}

func linesAreCounted(b *tab, _ *harness.Cluster) {
	b.open(search("greeting"))
	b.expectSays("h1", "5 matching lines")
	b.click(".count-lines")
	b.expectSays(".export", "5 matching lines")
	b.expectSays(".export table", "acme/copy")

	b.open(search("echo OR numbered"))
	b.click(".count-lines")
	b.expectSays(".export", "70 matching lines in 46 files")
	b.screenshot("lines-counted")
}

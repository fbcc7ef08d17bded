//go:build integration

package web_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/chromedp/chromedp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// openSuggesting opens a search whose answer gets a sure suggestion. It has a proxy of its own,
// so a search that an earlier page still has under way can't take the suggestion.
func (b *tab) openSuggesting(query, suggestion, fallback string) {
	var answered atomic.Bool
	b.throughProxy(func(response *http.Response) error {
		if !isCall(response, http.MethodPost, "search") || answered.Swap(true) {
			return nil
		}
		var page api.SearchResponse
		if err := json.NewDecoder(response.Body).Decode(&page); err != nil {
			return err
		}
		page.Hint = "This looks like a qualified name."
		page.Suggestion, page.SuggestionFallback, page.SuggestionSure = suggestion, fallback, true
		return replaceJSON(response, page)
	})
	b.open(search(query))
}

func sureSuggestion(b *tab, _ *harness.Cluster) {
	b.openSuggesting("parseError", "symbol:greeting", "")
	b.expectTexts(".suggested > h2 code", "symbol:greeting")
	b.expectTexts(".suggested h2 .path", "tools/greet.py")
	b.expectTexts(".typed h2 .path", "cmd/server.go")
	b.expectSays("h1", "2 files in 2 repositoriesfor the query as typed")
	b.expectCount(".notice", 0)
	b.screenshot("suggested")

	b.do(chromedp.EmulateViewport(360, 740))
	b.openSuggesting("Cart.nowhere", "numbered", "")
	b.expectCount(".suggested .result", 3)
	b.expectSays("h1", "0 files")
	b.expect("document.documentElement.scrollWidth <= innerWidth", "true")
	b.screenshot("suggested-phone")
	b.click(".suggested .all")
	b.expectCount(".typed .result", 30)
	b.click(".from a")
	b.expect("q.value", "Cart.nowhere")
	b.expectSays("h1", "0 files")

	b.openSuggesting("parseError", "loose", "symbol:greeting")
	b.expectTexts(".suggested > h2 code", "symbol:greeting")
	b.expectTexts(".suggested h2 .path", "tools/greet.py")

	b.openSuggesting("parseError", "nowhere", "")
	b.expectTexts(".suggestion a", "nowhere")
	b.expectCount(".suggested", 0)
}

func broadQueryWaits(b *tab, _ *harness.Cluster) {
	var refused atomic.Bool
	b.throughProxy(func(response *http.Response) error {
		if isCall(response, http.MethodPost, "search") && !refused.Swap(true) {
			return refuse(response, api.CodeTooBroad, "Or wait for it, with timeout_ms 10000.")
		}
		return nil
	})
	b.open("/")
	b.expectCount(".home", 1)
	b.eval(`(window.timeouts = [], window.fetch = new Proxy(fetch, { apply(target, self, [url, options]) {
		if (url.includes("/search")) timeouts.push(JSON.parse(options.body).timeout_ms);
		return target(url, options);
	} }))`)
	b.press("numbered\r")
	b.click("footer button")
	b.expectCount(".result", 45)
	b.expect("timeouts", "3000,10000,10000")
}

func messageShowsItsLine(b *tab, c *harness.Cluster) {
	text := strings.Repeat("a turnip\n", 20) + "throw(\"turnip cannot be peeled\")\n"
	push(b.t, c, "garden/shed", "first", contract.Settings{Public: true}, contract.File{Path: "a.txt", Content: text})
	b.open(search("turnip cannot be peeled"))
	b.expectSays(".typed .result", "turnip cannot be peeled")
	b.expect(`document.querySelector(".typed .stop").hash`, "#L21")
}

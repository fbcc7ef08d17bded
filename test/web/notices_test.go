//go:build integration

package web_test

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/test/harness"
)

func exportFails(b *tab, _ *harness.Cluster) {
	const line = `{"repo": "acme/many", "path": "n1.c", "lines": []}` + "\n"
	var fault atomic.Value
	b.throughProxy(func(response *http.Response) error {
		if response.Request.URL.Path != "/api/v1/export" {
			return nil
		}
		switch fault.Load() {
		case "refused":
			return refuse(response, api.CodeRateLimited, "Wait a minute.")
		case "no closing line":
			replaceBody(response, strings.NewReader(line))
		case "half a line":
			replaceBody(response, strings.NewReader(line+`{"done": true, "fi`))
		case "broken connection":
			replaceBody(response, io.MultiReader(strings.NewReader(line), iotest.ErrReader(io.ErrUnexpectedEOF)))
		case "error at the end":
			replaceBody(response, strings.NewReader(line+`{"error": {"code": "unavailable", "message": "it broke", "hint": "Wait an hour."}}`+"\n"))
		}
		return nil
	})
	b.allowDownloads()
	for name, says := range map[string]string{
		"refused": "Wait a minute.", "no closing line": "cut off", "half a line": "cut off", "broken connection": "Check your connection", "error at the end": "Wait an hour.",
	} {
		fault.Store(name)
		b.open(search("numbered"))
		b.click("a[download]")
		b.expectTexts(".export .error strong", "The export failed, and nothing was saved")
		b.expectSays(".export", says)
		require.Empty(b.t, harness.Files(b.downloads), name)
	}
	fault.Store("none")
	b.click(".export button")
	require.Equal(b.t, 46, strings.Count(b.downloaded("spur-export.jsonl"), "\n"))
}

func refusalOffersExport(b *tab, _ *harness.Cluster) {
	b.throughProxy(func(response *http.Response) error {
		if isCall(response, http.MethodPost, "search") {
			return refuse(response, api.CodeTooBroad, "To get every match, use export.")
		}
		return nil
	})
	b.allowDownloads()
	b.open(search("numbered lang:c"))
	b.expectTexts(".chip", "lang:c")
	b.click(".notice.error a[download]")
	require.Equal(b.t, 46, strings.Count(b.downloaded("spur-export.jsonl"), "\n"))
	b.screenshot("too-broad")
}

func newReasons(b *tab, c *harness.Cluster) {
	var additions atomic.Pointer[map[string]any]
	b.throughProxy(func(response *http.Response) error {
		added := additions.Load()
		wanted := isCall(response, http.MethodPost, "search") || isCall(response, http.MethodGet, "status")
		if !wanted || added == nil {
			return nil
		}
		var answer map[string]any
		if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
			return err
		}
		target := answer
		if refusal, ok := answer["error"].(map[string]any); ok {
			target = refusal
		}
		for name, value := range *added {
			target[name] = value
		}
		return replaceJSON(response, answer)
	})

	additions.Store(&map[string]any{"partial_reasons": []string{"damaged"}, "damaged": []string{"corp/bank/web", "acme/old"}})
	b.open(search("greeting"))
	b.expectSays(".notice.warning", "corp/bank/web, acme/old")
	b.expectTexts("footer", "That's all that could be searched.")
	b.screenshot("damaged")

	additions.Store(&map[string]any{
		"stale": api.Stale{Repos: 2, Behind: []api.Behind{{Repo: "acme/old", Seconds: 3 * 86400}}},
	})
	b.open(search("greeting"))
	b.expectSays(".notice.warning", "acme/old (3 days), and 1 other")

	additions.Store(&map[string]any{"partial_reasons": []string{"solar_flare"}})
	b.open(search("nowhere"))
	b.expectSays(".notice.warning", "solar_flare")
	b.expectTexts(".empty h2", "No matches in what could be searched")

	for _, query := range []string{"nowhere", "/(/"} {
		additions.Store(&map[string]any{"suggestion": `"return  0" lang:c`})
		b.open(search(query))
		b.expectTexts(".suggestion a", `"return  0" lang:c`)
		b.screenshot("suggestion")
		additions.Store(nil)
		b.click(".suggestion a")
		b.expectTexts(".result h2 .path", "two.c")
	}

	additions.Store(&map[string]any{
		"damaged_repos": 3, "damaged": []string{"corp/bank/web"},
		"syncs": []api.Sync{{Name: "ours", Source: "urls.txt", Failing: []api.SyncFailure{{Repo: "acme/old", Error: "<b>401</b>"}}}},
	})
	b.open("/status#token=" + c.AdminToken)
	b.expectSays(".notice.warning", "corp/bank/web, and 2 others")
	b.expectSays(".status", "acme/old: <b>401</b>")

	additions.Store(&map[string]any{"lease": api.Lease{Host: "https://git.example", TTLSeconds: 3600}})
	b.open("/status")
	b.expectSays(".notice.warning", "The lease on permissions has ended")
}

func realSuggestion(b *tab, _ *harness.Cluster) {
	b.open(search("greeting repo:acme/api repo:acme/copy"))
	b.click(".suggestion a")
	b.expectTexts(".chip", "repo:acme/api", "repo:acme/copy")
	b.expectCount(".result", 2)
}

func slowServer(b *tab, _ *harness.Cluster) {
	var mended atomic.Bool
	b.throughProxy(func(response *http.Response) error {
		if isCall(response, http.MethodPost, "search") && !mended.Load() {
			<-response.Request.Context().Done()
		}
		return nil
	})
	b.open(search("greeting"))
	b.expectSays(".notice", "answer")
	b.screenshot("slow")
	mended.Store(true)
	b.click(".notice button")
	b.expectCount(".result", 2)
	b.expectCount(".notice", 0)
}

//go:build integration

package web_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

var public = contract.Settings{Public: true}

// series makes the files numbered from first to last. A # in the path or the content stands for the number.
func series(first, last int, path, content string) (files []contract.File) {
	for i := first; i <= last; i++ {
		number := fmt.Sprintf("%02d", i)
		files = append(files, contract.File{Path: strings.ReplaceAll(path, "#", number), Content: strings.ReplaceAll(content, "#", number)})
	}
	return files
}

// expireSnapshots has every snapshot that the page names from now on refused. An epoch that the log hasn't reached gets the same refusal as an old one.
func (b *tab) expireSnapshots() { b.expireSnapshotsLike(`\w+-\d+`) }

// expireSnapshotsLike does that for those that match a regex.
func (b *tab) expireSnapshotsLike(pattern string) {
	b.eval(`window.fetch = new Proxy(fetch, { apply(target, self, [url, options]) {
		const expire = (text) => text?.replace(/(snapshot(?:=|":")(?=` + pattern + `\b)\w+-)\d+/, (_, start) => start + "99999999");
		return target(expire(url), { ...options, body: expire(options.body) });
	} })`)
}

func placesAreOfOneCommit(b *tab, c *harness.Cluster) {
	const content = "const throttled = 1\n"
	push(b.t, c, "moving/places", "old", public, series(1, 14, "svc#/limit.go", content)...)
	b.open(search("throttled"))
	b.click(".also summary")
	push(b.t, c, "moving/places", "new", public, append(series(3, 20, "svc#/limit.go", content), series(1, 1, "src/f#.go", content)...)...)
	b.click(".also button")
	var want []string
	for _, file := range series(1, 14, "svc#/limit.go", "") {
		want = append(want, file.Path)
	}
	b.expectTexts(".result .path", want...)
	b.expectCount(`.result .path[href*="commit=old"]`, 14)
	b.screenshot("places")

	b.open(search("content:throttled"))
	b.expectSays("h1", "19 files")
	b.expireSnapshots()
	b.click(".also summary")
	b.click(".also button")
	b.expectTexts(".also .notice strong", "These results have expired")
}

func numbersAreOfTheList(b *tab, c *harness.Cluster) {
	var stalled atomic.Bool
	b.throughProxy(func(response *http.Response) error {
		if isCall(response, http.MethodPost, "count") && stalled.Load() {
			<-response.Request.Context().Done()
		}
		return nil
	})
	b.allowDownloads()
	const content = "tallied #\ntallied\ntallied\ntallied\n"
	push(b.t, c, "moving/numbers", "old", public, series(1, 60, "f#.txt", content)...)
	stalled.Store(true)
	b.open(search("tallied"))
	b.expectCount(".result", 30)
	push(b.t, c, "moving/numbers", "new", public, series(21, 60, "f#.txt", content)...)
	b.click(".count-lines")
	b.expectTexts(".export strong", "240 matching lines in 60 files")
	b.click("a[download]")
	require.Equal(b.t, 60, strings.Count(b.downloaded("spur-export.jsonl"), `"commit":"old"`))

	b.click(".result .stop")
	b.expectCount(".file", 1)
	stalled.Store(false)
	b.eval("history.back()")
	b.expectSays("h1", "60 files in 1 repository")
	b.click("footer button")
	b.expectCount(".result", 60)
	b.click(`.result:has([href*="f01.txt"]) button.more`)
	b.expectCount(".opened .hit", 4)

	b.expireSnapshots()
	b.click(".count-lines")
	b.expectTexts(".export strong", "160 matching lines in 40 files", "This is of the newest commits")
	b.screenshot("count-expired")
	b.click(`.result:has([href*="f30.txt"]) button.more`)
	b.expectCount(".opened .hit", 8)
	b.click(`.result:has([href*="f02.txt"]) button.more`)
	b.expectSays(".result", "This file has changed")
}

func backOffersNewerResults(b *tab, c *harness.Cluster) {
	const query = "revisited repo:moving/back"
	push(b.t, c, "moving/back", "old", public, series(1, 1, "f#.txt", "revisited #\n")...)
	b.open(search(query))
	b.expectCount(".result", 1)
	atSnapshot := "/api/v1/search?" + url.Values{"q": {query}, "snapshot": {b.eval("history.state.snapshot")}, "session": {"none"}}.Encode()
	b.click(".result .stop")
	b.expectCount(".file", 1)
	push(b.t, c, "moving/back", "new", public, series(1, 2, "f#.txt", "revisited #\n")...)
	lags := func() bool {
		return b.eval(fmt.Sprintf("fetch(%q).then((r) => r.json()).then((page) => String(page.lag?.repos))", atSnapshot)) == "1"
	}
	require.Eventually(b.t, lags, harness.Patience, time.Second/2, "the snapshot never lags")

	b.eval("history.back()")
	b.expectTexts(".notice strong", "Newer results exist")
	b.expectCount(".result", 1)
	b.screenshot("newer-results")
	b.click(".notice button")
	b.expectCount(".result", 2)
	b.expectCount(".notice", 0)
}

func suggestionIsOfOneCommit(b *tab, c *harness.Cluster) {
	source := contract.File{Path: "basket.py", Content: "class Basket:\n    def weight(self):\n        pass\n# Basket.weight\n"}
	push(b.t, c, "moving/suggested", "old", public, source)
	var pushed atomic.Bool
	b.throughProxy(func(response *http.Response) (err error) {
		if isCall(response, http.MethodPost, "search") && !pushed.Swap(true) {
			_, err = c.Admin.Push(b.t.Context(), contract.Push{Repo: "moving/suggested", Commit: "new", Full: true, Wait: true, Files: []contract.File{source}})
		}
		return err
	})
	b.open(search("Basket.weight"))
	b.expectCount(`.suggested .path[href*="commit=old"]`, 1)
	b.expectCount(`.typed .path[href*="commit=old"]`, 1)
}

// holdExports keeps the end of every export from the page until release is called.
func (b *tab) holdExports() (release func(), cancelled *atomic.Int32) {
	released := make(chan struct{})
	cancelled = new(atomic.Int32)
	b.throughProxy(func(response *http.Response) error {
		if !isCall(response, http.MethodGet, "export") {
			return nil
		}
		body, err := io.ReadAll(response.Body)
		rest, end := io.Pipe()
		replaceBody(response, io.MultiReader(bytes.NewReader(body), rest))
		response.ContentLength = -1
		go func() {
			defer end.Close()
			select {
			case <-released:
			case <-response.Request.Context().Done():
				cancelled.Add(1)
			}
		}()
		return err
	})
	return func() { close(released) }, cancelled
}

func (b *tab) expectCancelled(cancelled *atomic.Int32) {
	b.t.Helper()
	require.Eventually(b.t, func() bool { return cancelled.Load() == 1 }, harness.Patience, harness.Patience/1000, "the export goes on")
}

func numbersStayWithTheirQuery(b *tab, _ *harness.Cluster) {
	release, cancelled := b.holdExports()
	b.allowDownloads()
	searchFor := func(query string, results int) {
		b.shortcut("/")
		b.press(query + "\r")
		b.expectCount(".result", results)
	}
	b.open(search("numbered"))
	b.click(".count-lines")
	b.expectSays(".export", "so far")
	searchFor("echo", 1)
	b.expectCancelled(cancelled)
	b.expectCount(".notice", 0)

	b.click("a[download]")
	b.expectSays(".export", "so far")
	searchFor("greeting", 2)
	release()
	b.expectSays("#outcome", "The export of echoThe export is saved")
	b.screenshot("earlier-export")
	require.Contains(b.t, b.downloaded("spur-export.jsonl"), "long.txt")
}

func rawIsTheTextShown(b *tab, c *harness.Cluster) {
	commit := func(id, text string) {
		push(b.t, c, "moving/raw", id, public, contract.File{Path: "a.txt", Content: text}, contract.File{Path: "id", Content: id})
	}
	commit("first", "as shown\n")
	b.open("/tree?repo=moving/raw")
	b.click(".tree a")
	b.expectTexts(".file code", "as shown")
	raw := b.eval(`document.querySelector(".file > header > a").href`)
	expired := regexp.MustCompile(`(snapshot=\w+-)\d+`).ReplaceAllString(raw, "${1}99999999")
	read := func(url string) string { return b.eval(fmt.Sprintf("fetch(%q).then((r) => r.text())", url)) }

	commit("second", "as shown\n")
	require.Equal(b.t, "as shown\n", read(expired))
	commit("third", "newer\n")
	require.Equal(b.t, "as shown\n", read(raw))
	var refusal api.ErrorResponse
	require.NoError(b.t, json.Unmarshal([]byte(read(expired)), &refusal))
	require.Contains(b.t, refusal.Error.Message, "has changed")
}

func linesOfAnyName(b *tab, c *harness.Cluster) {
	var files []contract.File
	for i, path := range []string{"two\nlines.txt", "end\n", "return\r\n.txt", "a b/path:c/", "caf\xE9.txt", "cafe\u0301 (1).txt"} {
		files = append(files, contract.File{Path: strings.TrimSuffix(path, "/"), Content: strings.Repeat(fmt.Sprintln("oddly", i), 5)})
	}
	push(b.t, c, "odd/names", "c1", public, files...)
	b.open(search("oddly"))
	for i := range files {
		b.click(".result:not(.opened) button.more")
		b.expectCount(".opened .hit", 5*(i+1))
	}
}

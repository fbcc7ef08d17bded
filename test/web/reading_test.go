//go:build integration

package web_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

const (
	focusedStop = `[...document.querySelectorAll(".stop")].indexOf(document.activeElement)`
	// inSight is a function that says whether nothing covers the top of an element.
	inSight = `((e) => { const r = e.getClientRects()[0]; return e.contains(document.elementFromPoint(r.left + 3, r.top + 3)); })`
)

func (b *tab) expectInSight(selector string) {
	b.t.Helper()
	b.expect(fmt.Sprintf("%s(document.querySelector(%q))", inSight, selector), "true")
}

func placeIsKept(b *tab, _ *harness.Cluster) {
	var broken atomic.Bool
	b.throughProxy(func(response *http.Response) error {
		if isCall(response, http.MethodPost, "search") && broken.Load() {
			return refuse(response, api.CodeUnavailable, "Try again shortly.")
		}
		return nil
	})
	b.open(search("numbered"))
	b.click("footer button")
	b.expectCount(".result", 45)
	b.eval(`document.querySelector(".result:nth-child(35)").scrollIntoView()`)
	const offset = `Math.round(document.querySelector(".result:nth-child(35)")?.getBoundingClientRect().top / 4)`
	place := b.eval(offset)
	b.reload()
	b.expect(offset, place)

	broken.Store(true)
	b.reload()
	b.expectCount(".notice.error", 1)
	broken.Store(false)
	b.click(".notice.error button")
	b.expect(offset, place)

	b.shortcut("/")
	b.press("some typing")
	b.expect("q.value", "some typing")
	b.expect(offset, place)

	b.open("/file?repo=acme/api&path=long.txt#L10")
	b.expectTexts(".selected .number", "10")
	b.eval("scrollTo(0, 9000)")
	b.click(".crumbs a")
	b.expectCount(".tree", 1)
	b.eval("history.back()")
	b.expect("scrollY", "9000")
}

func keysKeepTheirPlace(b *tab, _ *harness.Cluster) {
	b.open(search("echo OR numbered"))
	b.click("footer button")
	b.expectCount(".result", 46)
	b.expect(focusedStop, "30")
	b.press("jj\r")
	b.expectCount(".file", 1)
	b.eval("history.back()")
	b.expect(focusedStop, "32")
	b.press("k")
	b.expect(focusedStop, "31")

	b.click(".result button.more")
	b.expectCount(".result button.more", 0)
	opened := b.eval(`[...document.querySelectorAll(".stop")].findIndex((stop) => stop.textContent === "long.txt")`)
	b.expect(focusedStop, opened)
	b.do(chromedp.EmulateViewport(1280, 400))
	b.press("j")
	b.expectInSight(":focus")
	b.press("k")
	b.expectInSight(":focus")

	b.open("/tree?repo=acme/many")
	b.expectCount(".stop", 90)
	for _, keys := range []string{"jjjjjjjjjjjjjjjjjjjjjjjjj", "kkkkkkkkkkkkkkk"} {
		b.press(keys)
		b.expectInSight(":focus")
	}
	b.press("\r")
	b.expectCount(".file .line", 1)
	b.eval("history.back()")
	b.expect(focusedStop, "9")
	for range 3 {
		_, err := chromedp.Call(b.ctx, input.DispatchKeyEvent, input.DispatchKeyEventParams{Type: "keyDown", Key: "Tab", WindowsVirtualKeyCode: 9, Modifiers: 8})
		require.NoError(b.t, err)
		b.expectInSight(":focus")
	}
	b.expect(focusedStop, "6")

	b.open(search("greeting"))
	b.expectCount(".result", 2)
	b.press("f\r")
	b.expectCount(".chip", 1)
}

func choosingLines(b *tab, c *harness.Cluster) {
	b.open("/file?repo=acme/api&path=long.txt")
	b.expectCount(".file", 1)
	b.shortcut("l")
	b.press("4999-5002\r")
	b.expectTexts(".selected .number", "4999", "5000", "5001", "5002")
	b.expect("location.hash", "#L4999-L5002")
	b.expectInSight(".selected .number")
	b.screenshot("range")
	for typed, hash := range map[string]string{"6,100": "#L6100", "L9 – 7": "#L7-L9", "7,020-9,000": "#L7020-L7025"} {
		b.eval("lines.select()")
		b.typeInto("#lines", typed+"\r")
		b.expect("location.hash", hash)
	}
	b.eval("lines.select()")
	b.typeInto("#lines", "100,200\r")
	b.expect("lines.validationMessage", "This file has 7,025 lines.")

	b.open("/file?repo=acme/secret&path=key.txt#L1-L2")
	b.click(".notice a")
	b.expectCount("#token", 1)
	b.reload()
	b.typeInto("#token", c.AdminToken+"\r")
	b.expectTexts(".selected code", "classified")
	b.expect("location.hash", "#L1-L2")
}

func clickLeadsToMatch(b *tab, _ *harness.Cluster) {
	b.open(search("greeting lang:go"))
	b.click(`[data-line="5"] mark`)
	b.expectTexts(".selected .number", "5")
	b.eval("history.back()")
	b.click(".also summary")
	b.click(".also a")
	b.expectTexts(".crumbs a", "acme/copy", "old")
	b.expectTexts(".selected .number", "3")

	b.allowDownloads()
	b.open(search("faraway"))
	b.expectCount(".cut.truncated", 1)
	b.click("button.csv")
	require.Regexp(b.t, ",…é+farawayy+…,", b.downloaded("spur-export.csv"))
	b.click(".result .stop")
	b.expectTexts(".file mark", "faraway")
	b.expectInSight(".file mark")
	b.screenshot("wide")

	b.open("/file?repo=acme/odd&path=latest")
	b.expectSays(".notice", "symbolic link")
}

func doubleClicks(b *tab, _ *harness.Cluster) {
	b.open(search("greeting lang:go"))
	b.click(".chip")
	b.expect("q.value", "greeting")
	b.expectCount(".chip", 0)
	entries := b.eval("history.length")
	b.secondClick(`[data-filter="is"] a`)
	require.Equal(b.t, entries, b.eval("history.length"))

	// Timers wait for the test, so that the second click is in time on any machine.
	b.eval(`(() => {
		let last = 1e6;
		window.timers = new Map();
		window.setTimeout = (run) => (timers.set(++last, run), last);
		window.clearTimeout = (id) => timers.delete(id);
	})()`)
	const word = `[data-line="5"] mark`
	b.click(word)
	b.secondClick(word)
	b.eval("[...timers.values()].forEach((run) => run())")
	require.Equal(b.t, entries, b.eval("history.length"))
	require.Equal(b.t, "greeting", b.eval("getSelection()"))
}

func (b *tab) tap(selector string) {
	b.t.Helper()
	var x, y float64
	_, err := fmt.Sscan(b.eval(fmt.Sprintf(`((r) => (r.x + r.width / 2) + " " + (r.y + r.height / 2))(document.querySelector(%q).getBoundingClientRect())`, selector)), &x, &y)
	require.NoError(b.t, err)
	for _, event := range []input.DispatchTouchEventParams{
		{Type: "touchStart", TouchPoints: []*input.TouchPoint{{X: x, Y: y}}}, {Type: "touchEnd", TouchPoints: []*input.TouchPoint{}},
	} {
		_, err = chromedp.Call(b.ctx, input.DispatchTouchEvent, event)
		require.NoError(b.t, err)
	}
}

func phoneBearings(b *tab, _ *harness.Cluster) {
	b.do(chromedp.EmulateViewport(360, 740, chromedp.EmulateMobile, chromedp.EmulateTouch))
	b.open(search("greeting lang:go -is:fork"))
	b.expectInSight(".chip")
	b.screenshot("phone-chips")

	b.open("/file?repo=acme/api&path=long.txt#L300")
	b.expectInSight(".selected .number")
	b.expectInSight(".crumbs a")
	b.tap(`[data-line="304"] .number`)
	b.expect("location.hash", "#L304")
	b.tap(`[data-line="300"] .number`)
	b.expect("location.hash", "#L300-L304")
	b.expect("document.documentElement.scrollWidth", "360")
	b.screenshot("phone-range")
}

func longNames(b *tab, c *harness.Cluster) {
	const longName = "corp/bank/retail-payments-platform/settlement-and-reconciliation/web"
	public := contract.Settings{Public: true}
	push(b.t, c, longName, "c1", public, contract.File{Path: "src/ledger.go", Content: "package deeply\n"})
	push(b.t, c, "corp/bank", "c1", public, contract.File{Path: "ledger.go", Content: "package deeply // not so\n"})
	b.open(search("deeply org:corp"))
	b.expectCount(".result", 2)
	b.screenshot("long-names")
	b.click(`.filters a[title="repo:` + longName + `"]`)
	b.expectTexts(".result .repo", longName)

	b.do(chromedp.EmulateViewport(360, 740, chromedp.EmulateMobile))
	b.expect("document.documentElement.scrollWidth", "360")
	b.screenshot("phone-long-result")
	b.click(".result .stop")
	b.expectTexts(".crumbs :is(a, b)", longName, "src", "ledger.go")
	b.expect("document.documentElement.scrollWidth", "360")
	b.screenshot("phone-long-file")
	b.click(".crumbs a")
	b.expectTexts(".tree a", "src")
	b.reload()
	b.expect("q.value", "repo:"+longName+" ")
}

func legibleNumbers(b *tab, _ *harness.Cluster) {
	// WCAG's contrast ratio of a context line's number against its card.
	const contrast = `(() => {
		const style = getComputedStyle(document.querySelector(".line:not(.hit) .number"));
		const channels = (colour) => colour.match(/\d+/g).map(Number);
		const back = channels(getComputedStyle(document.querySelector(".card")).backgroundColor);
		const front = channels(style.color).map((c, i) => c * style.opacity + back[i] * (1 - style.opacity));
		const linear = (c) => (c <= 10 ? c / 255 / 12.92 : ((c / 255 + 0.055) / 1.055) ** 2.4);
		const light = ([r, g, b]) => 0.2126 * linear(r) + 0.7152 * linear(g) + 0.0722 * linear(b) + 0.05;
		return Math.max(light(front), light(back)) / Math.min(light(front), light(back));
	})()`
	b.open(search("greeting"))
	b.expectCount(".result", 2)
	b.expect(contrast+" >= 4.5", "true")
	b.click("#theme")
	b.expect(contrast+" >= 4.5", "true")
	b.screenshot("dark")
}

func reloadReturnsToLines(b *tab, _ *harness.Cluster) {
	// It is out of the window, or absent, unless the place has been found again.
	reloadAt := func(line string) {
		b.t.Helper()
		row := fmt.Sprintf(`document.querySelector('[data-line="%s"]')`, line)
		b.eval(row + ".scrollIntoView()")
		place := b.eval("Math.round(" + row + ".getBoundingClientRect().top)")
		b.reload()
		b.expect("Math.round("+row+"?.getBoundingClientRect().top)", place)
	}
	b.do(chromedp.EmulateViewport(1280, 300))
	b.open(search("echo"))
	b.click(".result button.more")
	b.expectCount(".hit", 25)
	reloadAt("7012")

	b.open("/file?repo=acme/api&path=long.txt#L4999-L5002")
	b.click(`[data-line="5003"] .number`)
	b.expect("location.hash", "#L5003")
	reloadAt("4000")
	b.expectTexts(".selected .number", "5003")
}

func oldLinkMarksNothing(b *tab, c *harness.Cluster) {
	b.throughProxy(degrade)
	public, filler := contract.Settings{Public: true}, strings.Repeat("filler\n", 300)
	same := contract.File{Path: "same.txt", Content: filler + "steady\n"}
	push(b.t, c, "old/links", "first", public, same, contract.File{Path: "a.txt", Content: filler + "drifting\n" + filler})
	linkTo := func(query string) string {
		b.open(search(query))
		b.expectCount(".result", 1)
		return b.eval(`document.querySelector(".result .stop").getAttribute("href")`)
	}
	changed, unchanged := linkTo("drifting"), linkTo("steady")
	push(b.t, c, "old/links", "second", public, same, contract.File{Path: "a.txt", Content: "new\n" + filler + "drifting\n" + filler})
	require.NoError(b.t, c.Admin.PatchRepo(b.t.Context(), "old/links", contract.Patch{"web_url": "https://git.example.com/{commit}/{path}#L{line}"}))

	b.open(unchanged)
	b.expectTexts(".selected code", "steady")
	b.expectCount(".notice", 0)

	b.open(changed)
	b.expectInSight(`[data-line="301"] .number`)
	b.expectInSight(".notice strong")
	b.expectCount(".selected", 0)
	b.expect(`document.querySelector(".notice a").href`, "https://git.example.com/first/a.txt#L301")
	b.screenshot("old-link")
	b.click(`[data-line="302"] .number`)
	b.expectCount(".notice", 0)
	b.reload()
	b.expectTexts(".selected code", "drifting")
	b.expect(`new URLSearchParams(location.search).get("commit")`, "second")
}

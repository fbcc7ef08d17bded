package web_test

import (
	"fmt"
	"net/http"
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
	b.do(chromedp.Reload())
	b.expect(offset, place)

	broken.Store(true)
	b.do(chromedp.Reload())
	b.expectCount(".notice.error", 1)
	broken.Store(false)
	b.click(".notice.error button")
	b.expect(offset, place)

	b.shortcut("/")
	b.press("some typing")
	b.expect("q.value", "some typing")
	b.expect(offset, place)

	// A file isn't kept for Back, but the place in it is.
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

	b.open("/file?repo=acme/secret&path=key.txt#L1-L2")
	b.click(".notice a")
	b.expectCount("#token", 1)
	b.do(chromedp.Reload())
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

	b.open(search("faraway"))
	b.click(".result .stop")
	b.expectTexts(".file mark", "faraway")
	b.expectInSight(".file mark")
	b.screenshot("wide")

	b.open("/file?repo=acme/odd&path=latest")
	b.expectSays(".notice", "symbolic link")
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
	b.do(chromedp.Reload())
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

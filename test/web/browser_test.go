//go:build integration

// Package web_test drives the web page in a real Chromium, against a real `spur up`.
package web_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"unicode"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/tier"
)

func chromium(t *testing.T) string {
	return tier.Program(t, "chromium", "chromium-browser", "google-chrome")
}

// browserTemp returns a folder for what a killed browser leaves behind. It holds a socket, for which t.TempDir's path may be too long.
func browserTemp(t *testing.T) string {
	dir, err := os.MkdirTemp("", "spur-web-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(dir)) })
	return dir
}

// tab is a browser with a fresh profile.
type tab struct {
	t    *testing.T
	ctx  context.Context
	site string
	quit func()
	// downloads is set by allowDownloads.
	downloads string
}

// newTab fails the test if the page throws, or if the browser reports a breach of its policy.
func newTab(t *testing.T, site string, more ...chromedp.ExecAllocatorOption) *tab {
	// The sandbox needs privileges that containers lack. The browser can reach only loopback.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromium(t)), chromedp.NoSandbox,
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"), chromedp.Env("TMPDIR="+browserTemp(t)))
	ctx, stopAllocator := chromedp.NewExecAllocator(context.Background(), append(options, more...)...)
	ctx, stop := chromedp.NewContext(ctx)
	messages := chromedp.Console(ctx)
	var reader sync.WaitGroup
	reader.Go(func() {
		for message, err := range messages {
			if err != nil {
				return
			}
			if strings.Contains(message.URL, giteaLoginPath) || strings.Contains(message.URL, giteaScriptsPath) {
				continue // These aren't Spur's. The browser has advice for that page, and the scripts complain of a busy machine.
			}
			// The browser logs every refusal from the API, which some tests ask for.
			if !strings.HasPrefix(message.Text, "Failed to load resource") || !strings.Contains(message.URL, "/api/") {
				t.Errorf("the browser's console says: %v", message)
			}
		}
	})
	b := &tab{t: t, ctx: ctx, site: site, quit: sync.OnceFunc(func() { stop(); stopAllocator(); reader.Wait() })}
	t.Cleanup(b.quit)
	b.do(chromedp.EmulateViewport(1280, 800))
	return b
}

func (b *tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, harness.Patience)
	defer cancel()
	require.NoError(b.t, chromedp.Do(ctx, steps...))
}

func (b *tab) open(path string) { b.t.Helper(); b.navigate(b.site + path) }

// navigate asks the page itself whether it has loaded. chromedp.Navigate guesses that from events,
// and on a busy machine it can return too early, or never.
func (b *tab) navigate(url string) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, harness.Patience)
	defer cancel()
	result, err := chromedp.Call(ctx, page.Navigate, page.NavigateParams{URL: url})
	require.NoError(b.t, err, url)
	require.Empty(b.t, result.ErrorText, url)
	b.expect("document.readyState", "complete")
}

// reload asks the page too, for the same reason.
func (b *tab) reload() {
	b.t.Helper()
	b.eval("window.beforeReload = true")
	_, err := chromedp.Call(b.ctx, page.Reload, page.ReloadParams{})
	require.NoError(b.t, err)
	b.expect("!window.beforeReload && document.readyState", "complete")
}

// aim is a function that brings a selector's element into view, and returns its centre. It keeps the next click
// from any other element. window.missed stays true until this one has had it.
const aim = `((selector) => {
	const element = document.querySelector(selector);
	element.scrollIntoViewIfNeeded();
	const box = element.getClientRects()[0];
	window.aiming?.abort();
	window.aiming = new AbortController();
	window.missed = true;
	addEventListener("click", (event) => {
		aiming.abort();
		window.missed = !event.target.closest(selector);
		if (!missed) return;
		event.preventDefault();
		event.stopImmediatePropagation();
	}, { capture: true, signal: aiming.signal });
	return [box.x + box.width / 2, box.y + box.height / 2];
})`

// click uses the mouse. It aims again if the page has redrawn or moved the element before the button came up.
func (b *tab) click(selector string) {
	b.t.Helper()
	harness.Eventually(b.t, "a click on "+selector, func(context.Context) error {
		centre, err := chromedp.Run(b.ctx, chromedp.Evaluate[[2]float64](fmt.Sprintf("%s(%q)", aim, selector)))
		if err != nil {
			return err
		}
		b.do(chromedp.MouseClickXY(centre[0], centre[1]))
		// This fails if the click has led to another document.
		missed, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("window.missed === true"))
		if missed {
			return errors.New("it didn't reach the element")
		}
		return nil
	})
}

func (b *tab) press(keys string) { b.t.Helper(); b.do(chromedp.KeyEvent(keys)) }

// shortcut presses a key as a keyboard does. press sends the character separately, so it
// would be typed even though the page prevents that.
func (b *tab) shortcut(key string) {
	b.t.Helper()
	text := strings.ReplaceAll(key, "Enter", "\r")
	_, err := chromedp.Call(b.ctx, input.DispatchKeyEvent, input.DispatchKeyEventParams{Type: "keyDown", Key: key, Text: text})
	require.NoError(b.t, err)
}

func (b *tab) typeInto(selector, keys string) {
	b.t.Helper()
	b.expect(fmt.Sprintf(`((field) => (field.focus(), field === document.activeElement))(document.querySelector(%q))`, selector), "true")
	b.press(keys)
}

func (b *tab) eval(script string) string {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("(async () => String(await ("+script+")))()", chromedp.EvalAwaitPromise))
	require.NoError(b.t, err, script)
	return value
}

// await waits until a script's value, as a string, passes a check.
func (b *tab) await(script, want string, passes func(got, want string) bool) {
	b.t.Helper()
	harness.Eventually(b.t, script, func(context.Context) error {
		got, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+script+")"))
		if err == nil && !passes(got, want) {
			err = fmt.Errorf("got %q, want %q", got, want)
		}
		return err
	})
}

func (b *tab) expect(script, want string) {
	b.t.Helper()
	b.await(script, want, func(got, want string) bool { return got == want })
}

func textsOf(selector string) string {
	return fmt.Sprintf(`[...document.querySelectorAll(%q)].map((e) => e.textContent).join("|")`, selector)
}

// expectTexts waits until a selector's elements have exactly these texts.
func (b *tab) expectTexts(selector string, want ...string) {
	b.t.Helper()
	b.expect(textsOf(selector), strings.Join(want, "|"))
}

// expectSays waits until some element of a selector holds a phrase.
func (b *tab) expectSays(selector, phrase string) {
	b.t.Helper()
	b.await(textsOf(selector), phrase, holdsPhrase)
}

// holdsPhrase doesn't take the end of a number for the number: "30 files" doesn't hold "0 files".
func holdsPhrase(text, phrase string) bool {
	if strings.IndexFunc(phrase, unicode.IsDigit) != 0 {
		return strings.Contains(text, phrase)
	}
	return regexp.MustCompile(`(^|\D)` + regexp.QuoteMeta(phrase)).MatchString(text)
}

func (b *tab) expectCount(selector string, want int) {
	b.t.Helper()
	b.expect(fmt.Sprintf(`document.querySelectorAll(%q).length`, selector), fmt.Sprint(want))
}

// screenshot saves the window in the folder that SPUR_TEST_SCREENSHOTS names, if it is set.
func (b *tab) screenshot(name string) {
	b.t.Helper()
	if dir := os.Getenv("SPUR_TEST_SCREENSHOTS"); dir != "" {
		image, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(dir, name+".png"), image, 0o644))
	}
}

// sibling opens another tab of the same browser.
func (b *tab) sibling() *tab {
	ctx, stop := chromedp.NewContext(b.ctx)
	quit := sync.OnceFunc(stop)
	b.t.Cleanup(quit)
	require.NoError(b.t, chromedp.Do(ctx))
	return &tab{t: b.t, ctx: ctx, site: b.site, quit: quit}
}

// allowDownloads has the browser save files in b.downloads.
func (b *tab) allowDownloads() {
	b.t.Helper()
	b.downloads = b.t.TempDir()
	_, err := chromedp.Call(b.ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: b.downloads})
	require.NoError(b.t, err)
}

// downloaded waits for a file. The browser gives it its name once it is whole.
func (b *tab) downloaded(name string) string {
	b.t.Helper()
	var content []byte
	harness.Eventually(b.t, "the download of "+name, func(context.Context) (err error) {
		content, err = os.ReadFile(filepath.Join(b.downloads, name))
		if err == nil && len(content) == 0 {
			return errors.New("it is empty")
		}
		return err
	})
	return string(content)
}

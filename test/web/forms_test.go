//go:build integration

package web_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
)

// secondClick is the second half of a double click, which lands on whatever is there by then.
func (b *tab) secondClick(selector string) {
	b.t.Helper()
	centre, err := chromedp.Run(b.ctx, chromedp.Evaluate[[2]float64](fmt.Sprintf("%s(%q)", aim, selector)))
	require.NoError(b.t, err)
	b.do(chromedp.MouseClickXY(centre[0], centre[1], chromedp.ClickCount(2)))
	b.expect("window.missed", "false")
}

// watchWrites counts the page's writes in window.writes. While window.offline is set, they don't reach the server.
func (b *tab) watchWrites() {
	b.eval(`(window.writes = 0, window.fetch = new Proxy(fetch, { apply(target, self, [url, options]) {
		if (options.method !== "GET") window.writes++;
		return window.offline ? Promise.reject(new TypeError("offline")) : target(url, options);
	} }))`)
}

const tokenLabels = ".tokens td:first-child"

// openTokens signs in, and makes tokens on their page.
func openTokens(t *testing.T, labels ...string) (*harness.Cluster, *tab) {
	c, b := startWithMock(t)
	b.open("/tokens")
	b.click(".provider")
	for i, label := range labels {
		b.retype("#days", fmt.Sprint(i+1)) // The list is in the order of expiry.
		b.typeInto("#label", label+"\r")
		b.expectTexts(tokenLabels, labels[:i+1]...)
	}
	b.watchWrites()
	return c, b
}

func TestADoubleClickRevokesOneToken(t *testing.T) {
	t.Parallel()
	_, b := openTokens(t, "first", "second")
	b.click(".tokens td button")
	b.expectTexts(tokenLabels, "second")
	b.secondClick(".tokens td button")
	require.Equal(t, "1", b.eval("writes"))
}

func TestTryAgainRepeatsARevocation(t *testing.T) {
	t.Parallel()
	c, b := openTokens(t, "stolen")
	token := b.eval(textsOf(".new-token"))
	b.eval("window.offline = true")
	b.click(".tokens td button")
	b.expectSays(".notice.error", "The server didn't answer")
	b.eval("window.offline = false")
	b.click(".notice.error button")
	b.expectSays(".tokens", "You have no tokens")
	require.Contains(t, harness.Run(t, token, "search", "--server", c.URL, "classified").Stderr, "unknown or has expired")
}

func TestANewTokensSecretOutlastsFurtherClicks(t *testing.T) {
	t.Parallel()
	_, b := openTokens(t, "laptop")
	secret := b.eval(textsOf(".new-token"))
	b.secondClick(".tokens form button")
	b.typeInto("#label", "\r")
	require.Equal(t, secret, b.eval(textsOf(".new-token")))
	require.Equal(t, "0", b.eval("writes"))
}

func TestTheFormSignsInOnce(t *testing.T) {
	t.Parallel()
	c, b := startWithMock(t)
	var signIns atomic.Int32
	pressed := make(chan struct{})
	b.throughProxy(func(response *http.Response) error {
		if isCall(response, http.MethodPost, "session") {
			signIns.Add(1)
			select {
			case <-pressed:
			case <-t.Context().Done():
			}
		}
		return nil
	})
	b.open("/signin")
	b.typeInto("#token", newToken(b, c, "bob"))
	b.watchWrites()
	b.press("\r\r")
	b.click(".signin > button:last-child")
	require.Equal(t, "1", b.eval("writes"))
	close(pressed)
	b.expectTexts(".user", "bob")
	require.EqualValues(t, 1, signIns.Load())
}

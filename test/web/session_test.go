//go:build integration

package web_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// signInAndSearch ends with a private result on the page, and returns the token.
func signInAndSearch(b *tab, c *harness.Cluster) string {
	token := newToken(b, c, "ada")
	b.searchAs(token)
	return token
}

// dropCookie ends the session without a word to the page.
func (b *tab) dropCookie() { b.eval(`fetch("/api/v1/session", {method: "DELETE"})`) }

func (b *tab) expectSignedOut() {
	b.t.Helper()
	b.expectSays(".notice", "You are signed out")
	b.expectTexts("#account a", "Sign in")
	b.expectTexts(".empty h2", "No matches in public repositories")
	b.expectCount(".result", 0)
}

func signOutElsewhere(b *tab, c *harness.Cluster) {
	signInAndSearch(b, c)
	other := b.sibling()
	other.open("/")
	other.click("#account button")
	other.expectLeft()
	b.expectLeft()

	other.open("/signin#token=" + c.AdminToken)
	b.expectTexts(".user", "admin")
	b.expect("q.value + location.search", "")
	b.typeInto("#q", "classified\r")
	b.expectTexts("mark", "classified")
	b.expectCount(".notice", 0)
}

// expectLeft checks that nothing remains of a user who signed out.
func (b *tab) expectLeft() {
	b.t.Helper()
	b.expectCount(".home", 1)
	b.expectCount(".result", 0)
	b.expectTexts("#account a", "Sign in")
	b.expectTexts(".notice strong", "You are signed out")
	b.expect("q.value + location.search + document.title", "Spur")
}

func signOutLeavesNoName(b *tab, c *harness.Cluster) {
	signInAndSearch(b, c)
	b.click(".result .repo")
	b.expectTexts(".tree a", "key.txt")
	b.click(".tree a")
	b.expectCount(".file", 1)
	b.click("#account button")
	b.expectLeft()
	b.screenshot("left")
	for range 2 {
		b.eval(`new Promise((done) => { addEventListener("popstate", done); history.back(); })`)
		b.expectLeft()
	}
}

// The browser keeps the first document whole, and its check of the session ends before it has loaded again.
func backToAKeptPageShowsNoQuery(b *tab, c *harness.Cluster) {
	var slow atomic.Bool
	b.throughProxy(func(response *http.Response) error {
		if slow.Load() && response.Request.URL.Path == "/" {
			time.Sleep(time.Second)
		}
		return nil
	})
	signInAndSearch(b, c)
	b.eval("window.kept = true")
	b.open("/repos")
	b.click("#account button")
	b.expectLeft()
	slow.Store(true)
	b.eval("history.back()")
	b.expect(`!window.kept && navigation.currentEntry.index === navigation.entries().length - 2`, "true")
	b.expectTexts("#account a", "Sign in")
	require.Empty(b.t, b.eval("q.value + location.search"))
}

func nextUserSeesNoName(b *tab, c *harness.Cluster) {
	signInAndSearch(b, c)
	b.open("/tree?repo=acme/secret")
	b.expect("q.value", "repo:acme/secret ")
	b.dropCookie()
	b.click(".tree a")
	b.expectSays(".notice", "You are signed out")
	b.expect("q.value", "")

	token := newToken(b, c, "bob")
	b.click("#account a")
	b.typeInto("#token", token+"\r")
	b.expectTexts(".user", "bob")
	b.expect("q.value + location.search", "")
	b.eval("history.back()")
	b.expect("navigation.currentEntry.index === navigation.entries().length - 2", "true")
	b.expectCount(".home", 1)
	b.expect("q.value + location.search", "")
}

func revoke(b *tab, c *harness.Cluster, token string) {
	_, err := c.Admin.JSON(b.t.Context(), http.MethodDelete, "/api/v1/tokens", api.Token{Token: token})
	require.NoError(b.t, err)
}

func tokenEnds(b *tab, c *harness.Cluster) {
	revoke(b, c, signInAndSearch(b, c))
	b.typeInto("#q", "\r")
	b.expectSignedOut()
	b.screenshot("signed-out")

	b.open("/signin")
	revoke(b, c, signInAndSearch(b, c))
	b.reload()
	b.expectSignedOut()
}

func exportAfterSignOut(b *tab, c *harness.Cluster) {
	signInAndSearch(b, c)
	b.allowDownloads()
	b.dropCookie()
	require.Equal(b.t, "401", b.eval(`fetch(document.querySelector("a[download]").href).then((r) => r.status)`))
	b.click("a[download]")
	b.expectSignedOut()
	require.Empty(b.t, harness.Files(b.downloads))
}

func backAfterSignOut(b *tab, c *harness.Cluster) {
	signInAndSearch(b, c)
	b.click(".result .stop")
	b.expectCount(".file", 1)
	b.dropCookie()
	b.eval("history.back()")
	b.expectSignedOut()

	// Leaving for another document lets the browser keep this one whole.
	b.open("/signin")
	signInAndSearch(b, c)
	b.eval(`addEventListener("pageshow", () => localStorage.setItem("restored", document.querySelectorAll(".result").length))`)
	b.open("/signin")
	b.dropCookie()
	b.eval("history.back()")
	b.expectSays(".empty", "Only public repositories were searched")
	b.expect(`localStorage.getItem("restored") ?? 0`, "0")
}

func signOutFails(b *tab, c *harness.Cluster) {
	var mended atomic.Bool
	b.throughProxy(func(response *http.Response) error {
		if isCall(response, http.MethodDelete, "session") && !mended.Load() {
			return refuse(response, api.CodeUnavailable, "Try again shortly.")
		}
		return nil
	})
	signInAndSearch(b, c)
	b.click("#account button")
	b.expectSays(".notice.error", "You are still signed in")
	b.expectTexts(".user", "ada")
	mended.Store(true)
	b.click(".notice.error button")
	b.expectTexts("#account a", "Sign in")
}

func sessionUnknown(b *tab, c *harness.Cluster) {
	var broken atomic.Bool
	b.throughProxy(func(response *http.Response) error {
		if isCall(response, http.MethodGet, "session") && broken.Load() {
			return refuse(response, api.CodeUnavailable, "Try again shortly.")
		}
		return nil
	})
	signInAndSearch(b, c)
	broken.Store(true)
	b.reload()
	b.expectTexts(".notice.error strong", "Spur is unavailable")
	b.expectCount("#account a", 0)
	broken.Store(false)
	b.click(".notice.error button")
	b.expectTexts(".user", "ada")
	b.expectTexts("mark", "classified")
}

func signOutEndsExport(b *tab, c *harness.Cluster) {
	_, cancelled := b.holdExports()
	b.allowDownloads()
	signInAndSearch(b, c)
	b.click("button.csv")
	b.expectSays(".export", "so far")
	other := b.sibling()
	other.open("/")
	other.click("#account button")
	b.expectCancelled(cancelled)
	b.expectLeft()
	require.Empty(b.t, harness.Files(b.downloads))
}

func revocationEndsExport(b *tab, c *harness.Cluster) {
	release, _ := b.holdExports()
	b.allowDownloads()
	token := signInAndSearch(b, c)
	b.click("a[download]")
	b.expectSays(".export", "so far")
	revoke(b, c, token)
	release()
	b.expectSignedOut()
	require.Empty(b.t, harness.Files(b.downloads))
}

func tokenEndsInEveryTab(b *tab, c *harness.Cluster) {
	token := signInAndSearch(b, c)
	other := b.sibling()
	other.open(search("classified"))
	other.expectTexts("mark", "classified")
	revoke(b, c, token)
	other.typeInto("#q", "\r")
	other.expectSignedOut()
	b.expectSignedOut()
}

func backAfterAccessEnds(b *tab, c *harness.Cluster) {
	push(b.t, c, "acme/lent", "c1", contract.Settings{Readers: []string{"user:ada"}}, contract.File{Path: "a.txt", Content: "borrowed\n"})
	signInAndSearch(b, c)
	b.open(search("borrowed"))
	b.click(".result .stop")
	b.expectCount(".file", 1)
	require.NoError(b.t, c.Admin.PutRepo(b.t.Context(), "acme/lent", contract.Settings{}))
	b.eval("history.back()")
	b.expectTexts(".empty h2", "No matches")
}

func otherPortGetsNoSession(b *tab, c *harness.Cluster) {
	b.throughProxy(nil) // Both are then on 127.0.0.1.
	cookies := make(chan string, 1)
	other := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/api/todos" {
			cookies <- r.Header.Get("Cookie")
		}
	}))
	defer other.Close()
	signInAndSearch(b, c)
	b.click(".result .stop")
	b.expectCount(".file", 1)
	require.Equal(b.t, "classified\n", b.eval(`fetch(document.querySelector(".file > header > a").href).then((r) => r.text())`))
	b.navigate(other.URL)
	b.eval(`fetch("/api/todos")`)
	b.expect("localStorage.length", "0")
	_, err := c.Admin.As("").Do(b.t.Context(), http.MethodGet, "/api/v1/file?repo=acme/secret&path=key.txt", nil, http.Header{"Cookie": {<-cookies}})
	require.ErrorContains(b.t, err, "a cookie alone")
}

func linkSignsInOnce(b *tab, c *harness.Cluster) {
	link := "#token=" + auth.LinkCode(c.AdminToken, time.Now())
	b.open("/" + link)
	b.expectTexts(".user", "admin")
	b.open(search("classified") + link)
	b.expectTexts("mark", "classified")
	b.click("#account button")
	b.expectLeft()
	b.open("/repos" + link)
	b.expectSays(".notice.error", "This link has been used")
	b.expectTexts("#account a", "Sign in")
	b.screenshot("used-link")

	signInAndSearch(b, c)
	b.open("/repos" + link)
	b.expectTexts(".notice.error strong", "This link didn't sign you in")
	b.expectTexts(".user", "ada")
}

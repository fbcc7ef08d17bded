//go:build integration

package web_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/test/harness"
)

// TestNothingPrivateOutlastsASession has the ways in which a user leaves, or loses their sign-in, with a page or its history still open.
func TestNothingPrivateOutlastsASession(t *testing.T) {
	t.Parallel()
	c, first := startWithMock(t)
	first.quit()
	for name, test := range map[string]func(*tab, *harness.Cluster){
		"a link that led to a sign-in":         linkBeforeSignIn,
		"that link, for the next user":         linkBeforeAnothersSignIn,
		"a query, once the next user is gone":  queryAfterTheNextUsersTokenEnds,
		"an idle tab whose token ends":         idleTabLosesItsToken,
		"a sign-out that a tab fails to check": signOutWithFailingCheck,
		"a session that can't be checked":      uncheckedSessionCanLeave,
	} {
		t.Run(name, func(t *testing.T) { test(newTab(t, c.URL), c) })
	}
}

// returnToEntry goes back to an entry of this site's history, and waits until its view is shown.
func (b *tab) returnToEntry(index string) {
	b.t.Helper()
	b.eval(fmt.Sprintf("history.go(%s - navigation.currentEntry.index)", index))
	b.expect(`document.querySelector("#view:not([aria-busy]) > *") && navigation.currentEntry.index`, index)
}

// openPrivateLink follows a link as a visitor, and goes on to the form. It returns the index of the link's entry.
func (b *tab) openPrivateLink() string {
	b.open(search("classified repo:acme/secret"))
	b.expectCount(".empty", 1)
	entry := b.eval("navigation.currentEntry.index")
	b.click(`#account a[href="/signin"]`)
	return entry
}

func linkBeforeSignIn(b *tab, _ *harness.Cluster) {
	entry := b.openPrivateLink()
	b.click(".provider")
	b.expectTexts("mark", "classified")
	b.click("#account button")
	b.expectLeft()
	b.returnToEntry(entry)
	b.expectLeft()
}

func newToken(b *tab, c *harness.Cluster, user string) string {
	token, err := c.Admin.NewToken(b.t.Context(), user, 3600)
	require.NoError(b.t, err)
	return token
}

func linkBeforeAnothersSignIn(b *tab, c *harness.Cluster) {
	entry := b.openPrivateLink()
	b.typeInto("#token", newToken(b, c, "host:17")+"\r")
	b.expectTexts("mark", "classified")
	b.open("/repos#token=" + newToken(b, c, "bob"))
	b.expectTexts(".user", "bob")
	b.returnToEntry(entry)
	b.expectCount(".home", 1)
	b.expect("q.value + location.search", "")
}

func (b *tab) searchAs(token string) {
	b.open(search("classified") + "#token=" + token)
	b.expectTexts("mark", "classified")
}

func queryAfterTheNextUsersTokenEnds(b *tab, c *harness.Cluster) {
	b.searchAs(newToken(b, c, "host:17"))
	b.open(search("classified repo:acme/secret"))
	b.expectTexts("mark", "classified")
	entry := b.eval("navigation.currentEntry.index")
	token := newToken(b, c, "bob")
	b.open("/repos#token=" + token)
	b.expectTexts(".user", "bob")
	revoke(b, c, token)
	b.open("/signin")
	b.expectCount("#token", 1)
	b.expectCount(".user", 0)
	b.returnToEntry(entry)
	b.expectCount(".home", 1)
	b.expect("q.value + location.search", "")
}

func idleTabLosesItsToken(b *tab, c *harness.Cluster) {
	token := newToken(b, c, "host:17")
	b.searchAs(token)
	revoke(b, c, token)
	b.expectSignedOut()
}

// failSessionChecks returns a switch. While it is on, the server can't say whose a session is, as after the end of the lease on permissions.
func (b *tab) failSessionChecks(ofVisitorsToo bool) *atomic.Bool {
	var failing atomic.Bool
	b.throughProxy(func(response *http.Response) error {
		isVisitor := response.Request.URL.Query().Get("session") == "none"
		if isCall(response, http.MethodGet, "session") && failing.Load() && (ofVisitorsToo || !isVisitor) {
			return refuse(response, api.CodeUnavailable, "Try again shortly.")
		}
		return nil
	})
	return &failing
}

func signOutWithFailingCheck(b *tab, c *harness.Cluster) {
	failing := b.failSessionChecks(true)
	b.searchAs(newToken(b, c, "host:17"))
	other := b.sibling()
	other.open("/")
	other.expectCount(".user", 1)
	failing.Store(true)
	other.click("#account button")
	b.expectTexts(".notice.error strong", "Spur is unavailable")
	b.expectCount(".result", 0)
	b.expect("q.value", "")
}

func uncheckedSessionCanLeave(b *tab, c *harness.Cluster) {
	failing := b.failSessionChecks(false)
	b.searchAs(newToken(b, c, "host:17"))
	failing.Store(true)
	b.open("/signin")
	b.expectCount("#token", 1)
	b.open(search("classified"))
	b.expectTexts(".notice.error strong", "Spur is unavailable")
	b.click("#account button")
	b.expectLeft()
}

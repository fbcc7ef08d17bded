package gateway

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/wire"
)

func TestARequestIsAnsweredOnlyForTheSessionThatItNames(t *testing.T) {
	c := start(t)
	token := c.token("u1")
	sessions := [][]string{c.signIn(token), c.signIn(c.token("u2")), c.signIn(root)}
	for i, named := range sessions {
		cookie, id := named[:2], named[3]
		require.NotContains(t, token, id)
		line := "GET export?q=abc&session=" + id
		c.refused(api.CodeUnauthenticated, "", line, "")
		require.Equal(t, api.Session{}, as[api.Session](c, c.ok("", "GET session?session=none", "", cookie...)))
		for j, sent := range sessions {
			if i == j {
				c.ok("", line, "", sent[:2]...)
				continue
			}
			require.Empty(t, c.refused(api.CodeUnauthenticated, "", line, "", sent[:2]...).Cookies(), "the other session stays")
		}
	}
}

func TestACookieAloneReadsNothing(t *testing.T) {
	c := start(t)
	for _, token := range []string{c.token("u1"), root} {
		session := c.signIn(token)
		require.NotContains(t, session[1], session[3])
		for _, line := range []string{"GET session", "GET search?q=abc", "GET file?repo=o/r&path=a", "GET readable", "GET status"} {
			refusal := c.refused(api.CodeUnauthenticated, "", line, "", session[:2]...)
			require.Empty(t, refusal.Header.Get("Spur-Session"))
		}
		relocked := strings.Replace(session[1], auth.LockOf(session[3]), auth.LockOf("mine"), 1)
		c.refused(api.CodeUnauthenticated, "", "GET session?session=mine", "", "Cookie", relocked)
		c.ok("", "GET search?q=abc", "", session...)
	}
}

// A page on a sibling host or port has the browser send the cookie, and can tell a 200 from an error.
func TestASiblingOriginLearnsNothingOfWhatExists(t *testing.T) {
	c := start(t)
	c.ok(root, "PUT repos/o/private", `{"readers": ["user:u1"]}`)
	session := c.signIn(c.token("u1"))
	c.ok("", "GET repos/o/private", "", session...)
	sibling := []string{session[0], session[1], "Sec-Fetch-Site", "same-site"}
	for _, name := range []string{"o/private", "o/absent"} {
		c.refused(api.CodeUnauthenticated, "", "GET repos/"+name, "", sibling...)
		c.refused(api.CodeUnauthenticated, "", "GET repos/"+name+"?session=guess", "", sibling...)
		c.refused(api.CodeNotFound, "", "GET repos/"+name+"?session=none", "", sibling...)
	}
}

func TestALinkOnlySignsInAndOnlyOnce(t *testing.T) {
	c := start(t)
	code := auth.LinkCode(root, time.Now())
	require.NotContains(t, code, root)
	c.refused(api.CodeUnauthenticated, code, "GET search?q=abc", "")
	session := c.signIn(code)
	require.Equal(t, api.Session{Admin: true}, as[api.Session](c, c.ok("", "GET session", "", session...)))
	c.ok("", "DELETE session", "", session...)

	expired := auth.LinkCode(root, time.Now().Add(-time.Hour))
	prolonged := strings.Replace(expired, "spurlink_", "spurlink_9", 1)
	for _, refused := range []string{code, code + ".", expired, prolonged, auth.LinkCode("another", time.Now()), "spurlink_"} {
		c.refused(api.CodeUnauthenticated, "", "POST session", `{"token": "`+refused+`"}`)
	}
	c.signIn(auth.LinkCode(root, time.Now()))
	require.Empty(t, as[api.TokenList](c, c.ok(root, "GET tokens", "")).Tokens)
}

// meetingCatalog holds the admin's new sessions until all that are expected have come.
type meetingCatalog struct {
	Catalog
	expected *sync.WaitGroup
}

func (m meetingCatalog) Submit(ctx context.Context, cmd *wire.Command) (*wire.Result, error) {
	if admin := auth.HashToken(root); string(cmd.GetAddToken().GetParent()) == string(admin[:]) {
		m.expected.Done()
		m.expected.Wait()
	}
	return m.Catalog.Submit(ctx, cmd)
}

func TestOfUsesOfALinkAtOneInstantExactlyOneSignsIn(t *testing.T) {
	const uses = 4
	var expected, using sync.WaitGroup
	expected.Add(uses)
	c := start(t, func(cfg *Config) { cfg.Catalog = meetingCatalog{cfg.Catalog, &expected} })
	body := `{"token": "` + auth.LinkCode(root, time.Now()) + `"}`
	statuses := make([]int, uses)
	for i := range statuses {
		using.Go(func() { statuses[i] = c.call("", "POST session", body).StatusCode })
	}
	using.Wait()
	require.ElementsMatch(t, []int{http.StatusOK, http.StatusUnauthorized, http.StatusUnauthorized, http.StatusUnauthorized}, statuses)
	c.refused(api.CodeUnauthenticated, "", "POST session", body)
}

func TestACopyOfACookieEndsWithItsSession(t *testing.T) {
	c := start(t)
	for _, token := range []string{c.token("u1"), root} {
		ended, replaced, other := c.signIn(token), c.signIn(token), c.signIn(token)
		require.NotContains(t, ended[1], token)
		value := strings.TrimPrefix(ended[1], auth.CookieName+"=")
		c.refused(api.CodeUnauthenticated, value, "GET session", "")
		c.refused(api.CodeUnauthenticated, "", "POST session", `{"token": "`+value+`"}`)

		c.ok("", "DELETE session", "", ended...)
		c.ok("", "DELETE session", "", ended...)
		c.ok("", "POST session", `{"token": "`+token+`"}`, replaced...)
		for _, line := range []string{"GET session", "GET search?q=abc", "GET readable", "GET status"} {
			c.refused(api.CodeUnauthenticated, "", line, "", ended...)
			c.refused(api.CodeUnauthenticated, "", line, "", replaced...)
		}
		c.ok("", "GET search?q=abc", "", other...)
		c.ok(token, "GET search?q=abc", "")
	}
	require.Len(t, as[api.TokenList](c, c.ok(root, "GET tokens", "")).Tokens, 1, "sessions aren't listed")
}

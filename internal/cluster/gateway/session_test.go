package gateway

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestARequestIsAnsweredOnlyForTheSessionThatItNames(t *testing.T) {
	c := start(t)
	token := c.token("u1")
	sessions := [][]string{nil, c.signIn(token), c.signIn(c.token("u2")), c.signIn(root)}
	for i, named := range sessions {
		id := c.ok("", "GET session", "", named...).Header.Get("Spur-Session")
		require.NotEmpty(t, id)
		require.NotContains(t, token, id)
		for j, sent := range sessions {
			line := "GET export?q=abc&session=" + id
			if i == j {
				c.ok("", line, "", sent...)
				continue
			}
			require.Empty(t, c.refused(api.CodeUnauthenticated, "", line, "", sent...).Cookies(), "the other session stays")
		}
	}
}

func TestACopyOfACookieEndsWithItsSession(t *testing.T) {
	c := start(t)
	for _, token := range []string{c.token("u1"), root} {
		ended, replaced, other := c.signIn(token), c.signIn(token), c.signIn(token)
		require.NotContains(t, ended[1], token)
		value := strings.TrimPrefix(ended[1], cookieName+"=")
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

package gateway

import (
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

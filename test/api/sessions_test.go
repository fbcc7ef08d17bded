//go:build integration

package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// session is what a sign-in gives.
type session struct {
	id      string
	cookies []*http.Cookie
}

// askSession calls /api/v1/session.
func askSession(t *testing.T, method, gateway, body string, as *session) (status int, set *session) {
	req, err := http.NewRequestWithContext(t.Context(), method, gateway+"/api/v1/session?session="+as.id, strings.NewReader(body))
	require.NoError(t, err)
	for _, cookie := range as.cookies {
		req.AddCookie(cookie)
	}
	resp, err := http.DefaultClient.Do(req)
	require.NoError(t, err)
	require.NoError(t, resp.Body.Close())
	return resp.StatusCode, &session{resp.Header.Get("Spur-Session"), resp.Cookies()}
}

func TestASessionEndsEverywhereAndForGood(t *testing.T) {
	t.Parallel()
	flags := []string{"--shards", "1", "--nodes", "1", "--replicas", "1", "--gateways", "2"}
	cluster := harness.Up(t, flags...)
	token, err := cluster.Admin.NewToken(t.Context(), "ann", 3600)
	require.NoError(t, err)
	signIn := func(token string) *session {
		status, set := askSession(t, http.MethodPost, cluster.URL, `{"token": "`+token+`"}`, &session{})
		require.Equal(t, http.StatusOK, status)
		return set
	}
	want := map[*session]int{}
	for _, token := range []string{token, cluster.AdminToken} {
		kept, ended := signIn(token), signIn(token)
		status, _ := askSession(t, http.MethodDelete, cluster.URL, "", ended)
		require.Equal(t, http.StatusOK, status)
		want[kept], want[ended] = http.StatusOK, http.StatusUnauthorized
	}
	check := func() {
		for _, gateway := range cluster.Processes("gateway") {
			harness.Eventually(t, gateway.Name, (&contract.Client{URL: gateway.URL}).Ready)
			for kept, wanted := range want {
				status, _ := askSession(t, http.MethodGet, gateway.URL, "", kept)
				require.Equal(t, wanted, status, gateway.Name)
			}
		}
	}
	check()
	cluster.Crash()
	cluster.Start(flags...)
	check()
}

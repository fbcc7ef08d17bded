package gateway

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func TestAUserMakesAndEndsTheirOwnTokensAndNoOthers(t *testing.T) {
	c, _ := startWithProvider(t, auth.GitHub)
	c.ok(root, "PUT repos/o/r", `{"readers": ["user:host:17"]}`)
	session, anothers := c.signInAtProvider(), c.token("u2")
	pushing := as[api.Token](c, c.ok(root, "POST tokens", `{"user": "host:17", "push": ["o"]}`)).Token
	token := as[api.Token](c, c.ok("", "POST me/tokens", `{"label": "laptop", "days": 90}`, session...)).Token
	c.ok(token, "GET repos/o/r", "")
	c.refused(api.CodeForbidden, token, "PATCH repos/o/r", `{}`)

	listed := as[api.TokenList](c, c.ok("", "GET me/tokens", "", session...)).Tokens
	require.Len(t, listed, 1)
	require.Equal(t, "laptop", listed[0].Label)
	require.WithinDuration(t, time.Now().Add(90*24*time.Hour), listed[0].Expires, time.Hour)

	for _, foreign := range []string{anothers, pushing} {
		require.Zero(t, as[api.Revocation](c, c.ok("", "DELETE me/tokens", `{"token": "`+foreign+`"}`, session...)).Ended)
		c.refused(api.CodeForbidden, token, "DELETE me/tokens", `{"token": "`+foreign+`"}`)
		c.refused(api.CodeUnauthenticated, "", "DELETE me/tokens", `{"token": "`+foreign+`"}`)
		c.ok(foreign, "GET session", "")
	}
	c.refused(api.CodeInvalidRequest, "", "DELETE me/tokens", `{"user": "u2"}`, session...)
	c.ok("", "DELETE me/tokens", `{"id": "`+listed[0].ID+`"}`, session...)
	c.refused(api.CodeUnauthenticated, token, "GET session", "")
	c.ok(anothers, "DELETE me/tokens", `{"token": "`+anothers+`"}`)
	c.refused(api.CodeUnauthenticated, anothers, "GET session", "")
}

func TestOnlyASignInAtTheProviderMakesATokenAndNotForLong(t *testing.T) {
	c, _ := startWithProvider(t, auth.GitHub)
	const line, body = "POST me/tokens", `{"label": "l"}`
	session, token := c.signInAtProvider(), c.token("host:17")
	c.refused(api.CodeUnauthenticated, "", line, body)
	c.refused(api.CodeUnauthenticated, "", line, body, session[:2]...)
	c.refused(api.CodeForbidden, "", line, body, append(session, "Sec-Fetch-Site", "same-site")...)
	c.refused(api.CodeForbidden, token, line, body)
	c.refused(api.CodeForbidden, root, "GET me/tokens", "")
	byToken := c.signIn(token)
	c.refused(api.CodeForbidden, "", line, body, byToken...)
	_, providersPart, _ := strings.Cut(session[1], ".")
	byToken[1] += "." + providersPart
	c.refused(api.CodeUnauthenticated, "", line, body, byToken...)
	for _, wrong := range []string{`{}`, `{"label": "a\u001b"}`, `{"label": "l", "days": 91}`, `{"label": "l", "days": -1}`, `{"label": "l", "user": "u2"}`, `{"label": "l", "push": ["o"]}`} {
		c.refused(api.CodeInvalidRequest, "", line, wrong, session...)
	}
}

func TestAUserHasOnlySoManyTokens(t *testing.T) {
	tier.Integration(t)
	c, _ := startWithProvider(t, auth.GitHub)
	session := c.signInAtProvider()
	c.token("host:17")
	for range limits.OwnTokens - 2 {
		c.ok("", "POST me/tokens", `{"label": "l"}`, session...)
	}
	var racers sync.WaitGroup
	for range 20 {
		racers.Go(func() { c.call("", "POST me/tokens", `{"label": "l"}`, session...) })
	}
	racers.Wait()
	require.Len(t, as[api.TokenList](c, c.ok("", "GET me/tokens", "", session...)).Tokens, limits.OwnTokens)
	c.refused(api.CodeTooLarge, "", "POST me/tokens", `{"label": "l"}`, session...)
}

func TestACodeHostsTokenIsToldHowToGetSpurs(t *testing.T) {
	c, _ := startWithProvider(t, auth.GitHub)
	plain := c.anotherGateway(func(cfg *Config) { cfg.Provider = nil })
	for _, token := range []string{"ghp_abc", "github_pat_abc", "glpat-abc.01.xyz", strings.Repeat("0f", 20)} {
		for _, refusal := range []reply{c.refused(api.CodeUnauthenticated, token, "GET search?q=abc", ""), c.refused(api.CodeUnauthenticated, "", "POST session", `{"token": "`+token+`"}`)} {
			require.Contains(t, string(refusal.body), publicURL+"/tokens")
			require.NotContains(t, string(refusal.body), token)
		}
		require.Contains(t, string(plain.call(token, "GET session", "").body), "spur token create")
	}
	require.NotContains(t, string(c.call("spur_wrong", "GET session", "").body), "looks like")
}

// sessionsFirst is a catalog whose first page of tokens is all taken up by sessions.
type sessionsFirst struct{ Catalog }

func (s sessionsFirst) ListTokens(ctx context.Context, req *wire.ListTokensRequest) (*wire.ListTokensResponse, error) {
	if len(req.After) == 0 {
		return &wire.ListTokensResponse{Next: make([]byte, len(auth.TokenHash{}))}, nil
	}
	return s.Catalog.ListTokens(ctx, req)
}

func TestAUsersSessionsHideNoneOfTheirTokens(t *testing.T) {
	c, _ := startWithProvider(t, auth.GitHub)
	c = c.anotherGateway(func(cfg *Config) { cfg.Catalog = sessionsFirst{cfg.Catalog} })
	session, token := c.signInAtProvider(), c.token("host:17")
	require.Len(t, as[api.TokenList](c, c.ok("", "GET me/tokens", "", session...)).Tokens, 1)
	c.ok("", "DELETE me/tokens", `{"token": "`+token+`"}`, session...)
	c.refused(api.CodeUnauthenticated, token, "GET session", "")
}

func TestATokenEndsItselfWhileItsUserIsOffTheRoster(t *testing.T) {
	c, _ := startWithProvider(t, auth.GitHub)
	token := c.token("host:17")
	c.ok(root, "PATCH teams/host/accounts", `{"remove": ["host:17"]}`)
	c.ok(token, "DELETE me/tokens", `{"token": "`+token+`"}`)
	c.refused(api.CodeUnauthenticated, token, "DELETE me/tokens", `{"token": "`+token+`"}`)
	c.ok(root, "PATCH teams/host/accounts", `{"add": ["host:17"]}`)
	c.refused(api.CodeUnauthenticated, token, "GET session", "")
}

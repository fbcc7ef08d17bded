package gateway

import (
	"crypto/rand"
	"crypto/rsa"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/auth/authtest"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/test/tier"
)

const publicURL = "https://spur.example"

// withProvider has a gateway sign users in at a host.
func withProvider(t *testing.T, kind string, host *authtest.Host, secret string) func(*Config) {
	return func(cfg *Config) {
		var err error
		settings := auth.ProviderConfig{Kind: kind, URL: host.URL, ClientID: authtest.ClientID, PublicURL: publicURL}
		cfg.Provider, err = auth.NewProvider(settings, func() string { return secret }, rpc.NewSigner("the cluster's secret"), cfg.Log)
		require.NoError(t, err)
	}
}

// startWithProvider returns a cluster that has the host's user on its roster. It fails the test if a secret is logged.
func startWithProvider(t *testing.T, kind string, changes ...func(*Config)) (*cluster, *authtest.Host) {
	host := authtest.NewHost(t, kind, publicURL)
	c := start(t, append(changes, withProvider(t, kind, host, authtest.ClientSecret))...)
	c.ok(root, "PUT teams/host/accounts", `{"members": ["host:17", "host:oidc:17"]}`)
	t.Cleanup(func() {
		for _, secret := range []string{authtest.ClientSecret, authtest.AccessPrefix, "eyJ"} {
			require.NotContains(t, c.logs.String(), secret)
		}
	})
	return c, host
}

// visitProvider begins a sign-in, and returns what the page would post on its return.
func (c *cluster) visitProvider() api.SignInRequest {
	return c.follow(as[api.SignInStart](c, c.ok("", "POST session/start", "")))
}

func (c *cluster) follow(begun api.SignInStart) api.SignInRequest {
	req, err := http.NewRequestWithContext(c.Context(), http.MethodGet, begun.URL, nil)
	require.NoError(c, err)
	resp, err := http.DefaultTransport.RoundTrip(req)
	require.NoError(c, err)
	defer resp.Body.Close()
	back, err := resp.Location()
	require.NoError(c, err)
	return api.SignInRequest{Code: back.Query().Get("code"), State: back.Query().Get("state"), Pending: begun.Pending}
}

func jsonOf(v any) string {
	text, _ := json.Marshal(v)
	return string(text)
}

func (c *cluster) signInAtProvider() []string { return c.signInWith(jsonOf(c.visitProvider())) }

func (c *cluster) refusedSignIn(code string, req api.SignInRequest) string {
	c.Helper()
	refusal := c.refused(code, "", "POST session", jsonOf(req))
	require.Empty(c, refusal.Cookies())
	return string(refusal.body)
}

func TestASignInBegunOnOneGatewayEndsOnAnother(t *testing.T) {
	for kind, user := range map[string]string{auth.GitHub: "host:17", auth.GitLab: "host:17", auth.OIDC: "host:oidc:17"} {
		t.Run(kind, func(t *testing.T) {
			c, host := startWithProvider(t, kind)
			c.ok(root, "PUT repos/o/r", `{"readers": ["user:`+user+`"]}`)
			c.ok(root, "PUT repos/o/by-name", `{"readers": ["user:ada", "user:17", "user:boss@example.com", "user:host:ada"]}`)
			other := c.anotherGateway(withProvider(t, kind, host, authtest.ClientSecret))
			cookie := other.ok("", "POST session", jsonOf(c.visitProvider())).Cookies()[0]
			require.Equal(t, []any{true, 12 * 3600}, []any{cookie.Secure, cookie.MaxAge})
			session := other.signInWith(jsonOf(c.visitProvider()))

			host.Requests.Store(0)
			got := as[api.Session](c, c.ok("", "GET session", "", session...))
			require.Equal(t, []string{user, "ada"}, []string{got.User, got.Name})
			c.ok("", "GET search?q=abc", "", session...)
			c.ok("", "GET repos/o/r", "", session...)
			c.refused(api.CodeNotFound, "", "GET repos/o/by-name", "", session...)
			require.Zero(t, host.Requests.Load())

			elsewhere := c.anotherGateway(withProvider(t, kind, authtest.NewHost(t, kind, publicURL), authtest.ClientSecret))
			elsewhere.refused(api.CodeUnauthenticated, "", "GET session", "", session...)
		})
	}
}

func TestAKeyOfAnUnknownCurveStopsNoSignIn(t *testing.T) {
	c, host := startWithProvider(t, auth.OIDC)
	host.OtherKeys = []map[string]any{{"kty": "EC", "kid": "odd", "crv": "secp256k1", "x": "AQAB", "y": "AQAB"}}
	c.ok("", "GET session", "", c.signInAtProvider()...)
}

func TestNoCodeOrStateSignsInTwice(t *testing.T) {
	tier.Integration(t)
	for _, kind := range []string{auth.GitHub, auth.GitLab} {
		c, _ := startWithProvider(t, kind)
		begun := as[api.SignInStart](c, c.ok("", "POST session/start", ""))
		used := c.follow(begun)
		c.signInWith(jsonOf(used))
		c.refusedSignIn(api.CodeUnauthenticated, used)
		c.refusedSignIn(api.CodeUnauthenticated, c.follow(begun))

		victims := c.visitProvider()
		for _, spoil := range []func(*api.SignInRequest){
			func(own *api.SignInRequest) { own.Code = used.Code },
			func(own *api.SignInRequest) { own.Code = victims.Code },
			func(own *api.SignInRequest) { own.State = victims.State },
			func(own *api.SignInRequest) { own.State = "" },
			func(own *api.SignInRequest) { own.Pending = "" },
			func(own *api.SignInRequest) {
				own.Pending = strings.Split(own.Pending, ".")[0] + "." + strings.Split(victims.Pending, ".")[1]
			},
		} {
			own := c.visitProvider()
			spoil(&own)
			c.refusedSignIn(api.CodeUnauthenticated, own)
		}
	}
}

func TestAnotherTabsNonceSignsNoOneInAndAsksForANewSignIn(t *testing.T) {
	tier.Integration(t)
	c, host := startWithProvider(t, auth.Gitea)
	for claim, beginsAgain := range map[string]bool{"nonce": true, "aud": false} {
		host.Claims = fields{claim: "another"}
		answer := c.call("", "POST session", jsonOf(c.visitProvider()))
		require.Equal(t, http.StatusUnauthorized, answer.StatusCode)
		require.Equal(t, beginsAgain, strings.Contains(string(answer.body), `"begin_again":true`))
	}
}

func TestAnIdentityTokenForAnotherPurposeSignsNoOneIn(t *testing.T) {
	c, host := startWithProvider(t, auth.GitLab)
	for _, claims := range []fields{
		{"aud": "wiki"}, {"aud": []string{"wiki", authtest.ClientID}, "azp": "wiki"}, {"iss": host.URL + "/other"}, {"nonce": "another"}, {"nonce": nil},
		{"exp": time.Now().Add(-time.Hour).Unix()}, {"sub": ""}, {"sub": "oidc:17"},
	} {
		host.Claims = claims
		require.Contains(t, c.refusedSignIn(api.CodeUnauthenticated, c.visitProvider()), "didn't prove", claims)
	}
	host.Claims = nil
	c.signInAtProvider()
	var err error
	host.Key, err = rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	c.refusedSignIn(api.CodeUnauthenticated, c.visitProvider())
}

func TestNothingTurnsASignInToAnotherSite(t *testing.T) {
	c, host := startWithProvider(t, auth.GitHub)
	foreign := authtest.NewHost(t, auth.GitHub, publicURL)
	begun := as[api.SignInStart](c, c.ok("", "POST session/start", "", "Host", "other.localhost", "X-Forwarded-Host", "other.example"))
	address, err := url.Parse(begun.URL)
	require.NoError(t, err)
	require.Equal(t, publicURL+"/signin/callback", address.Query().Get("redirect_uri"))
	c.refused(api.CodeForbidden, "", "POST session/start", "", "Sec-Fetch-Site", "cross-site")
	req := c.follow(begun)
	c.refused(api.CodeForbidden, "", "POST session", jsonOf(req), "Sec-Fetch-Site", "cross-site")

	host.Instead = func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, foreign.URL+r.URL.Path, http.StatusTemporaryRedirect)
	}
	c.refusedSignIn(api.CodeUnauthenticated, req)
	require.Zero(t, foreign.Requests.Load())
}

func TestAProvidersTroubleIsToldWithoutItsSecrets(t *testing.T) {
	for _, kind := range []string{auth.GitHub, auth.OIDC} {
		c, host := startWithProvider(t, kind)
		session, req := c.signInAtProvider(), c.visitProvider()
		misconfigured := c.anotherGateway(withProvider(t, kind, host, "wrong"))
		require.Contains(t, misconfigured.refusedSignIn(api.CodeUnauthenticated, c.visitProvider()), "--client-secret-file")

		for status, code := range map[int]string{http.StatusBadRequest: api.CodeUnauthenticated, http.StatusBadGateway: api.CodeUnavailable} {
			host.Instead = func(w http.ResponseWriter, r *http.Request) {
				sent, _ := io.ReadAll(r.Body)
				w.Header().Set("Content-Type", "application/json")
				w.WriteHeader(status)
				fmt.Fprintf(w, `{"error": %[1]q, "error_description": %[1]q}`, string(sent)+authtest.ClientSecret)
			}
			told := c.refusedSignIn(code, req) + c.logs.String()
			require.NotContains(t, told, authtest.ClientSecret)
			require.NotContains(t, told, req.Code)
			require.Contains(t, told, fmt.Sprint("status=", status))
		}
		c.ok("", "GET search?q=abc", "", session...)
		host.Instead = nil
		c.signInWith(jsonOf(req))
	}
}

func TestOnlyThoseOnTheRosterGetIn(t *testing.T) {
	c, host := startWithProvider(t, auth.GitLab)
	settings := auth.JWTConfig{KeysURL: host.URL + "/oauth/discovery/keys", Issuer: host.URL, Audience: authtest.ClientID, UserClaim: "sub"}
	verifier, err := auth.NewJWTVerifier(t.Context(), settings, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	c.ok(root, "PUT repos/o/r", `{"readers": ["user:*"]}`)
	c.push("c1", `{"path": "a", "content": "abc 1"}`, `{"path": "b", "content": "abc 2"}`)
	c = c.anotherGateway(func(cfg *Config) { cfg.JWT = verifier })
	session, signedOut, token := c.signInAtProvider(), c.signInAtProvider(), c.token("host:17")
	require.Equal(t, "host:17", as[api.Session](c, c.ok(host.IdentityToken(""), "GET session", "")).User)
	cursor := as[api.SearchResponse](c, c.ok(token, "GET search?q=abc&limit=1", "")).Cursor

	c.ok(root, "PATCH teams/host/accounts", `{"remove": ["host:17"]}`)
	for _, line := range []string{"GET session", "GET search?q=abc&limit=1&cursor=" + cursor, "GET count?q=abc", "GET export?q=abc",
		"GET file?repo=o/r&path=a", "GET tree?repo=o/r", "GET readable", "GET repos/o/r"} {
		c.refused(api.CodeUnauthenticated, "", line, "", session...)
		c.refused(api.CodeUnauthenticated, token, line, "")
		c.refused(api.CodeUnauthenticated, host.IdentityToken(""), line, "")
	}
	require.Contains(t, c.refusedSignIn(api.CodeUnauthenticated, c.visitProvider()), "host:17")
	c.refusedSignIn(api.CodeUnauthenticated, api.SignInRequest{Token: host.IdentityToken("")})
	c.ok(c.token("local"), "GET repos/o/r", "")

	c.ok("", "DELETE session", "", signedOut...)
	c.ok(root, "PATCH teams/host/accounts", `{"add": ["host:17"]}`)
	c.ok(token, "GET repos/o/r", "")
	c.refused(api.CodeUnauthenticated, "", "GET session", "", signedOut...)
	c.refused(api.CodeUnauthenticated, "", "GET session", "", session...)
	session = c.signInAtProvider()
	c.ok("", "GET session", "", session...)
	c.ok(root, "DELETE tokens", `{"user": "host:17"}`)
	c.refused(api.CodeUnauthenticated, "", "GET session", "", session...)
}

func TestRequireSignInLeavesAnonymousCallersOnlyTheWayIn(t *testing.T) {
	c := start(t, func(cfg *Config) { cfg.RequireSignIn = true })
	c.ok(root, "PUT repos/o/r", `{"public": true}`)
	for _, route := range new(Server).routes() {
		if route.who != open && route.pattern != "GET /api/v1/session" {
			line := strings.NewReplacer("{name...}", "o/r", "{name}", "m0").Replace(route.pattern)
			c.refused(api.CodeUnauthenticated, "", line, "")
			c.refused(api.CodeUnauthenticated, "", line+"?session=none", "")
		}
	}
	c.refused(api.CodeUnauthenticated, "", "POST /mcp", toolCallOf(1, `{"query": "abc"}`))
	for _, line := range []string{"GET /healthz", "GET /readyz", "GET /", "GET /assets/main.js"} {
		c.ok("", line, "")
	}
	require.Equal(t, api.Session{SignInRequired: true}, as[api.Session](c, c.ok("", "GET session", "")))
	c.ok("", "GET repos/o/r", "", c.signIn(c.token("u1"))...)
	c.refused(api.CodeNotFound, "", "POST session/start", "")
	c.refused(api.CodeNotFound, "", "POST session", `{"code": "c", "state": "s", "pending": "p"}`)
}

func TestTheAuditLogSaysWhereEachSignInCameFrom(t *testing.T) {
	c := startAudited(t, withProvider(t, auth.GitHub, authtest.NewHost(t, auth.GitHub, publicURL), authtest.ClientSecret))
	requireRecorded := func(status int, body string) {
		got := c.entryOf(c.call("", "POST session", body))
		require.Equal(t, []any{status, "host:17", "127.0.0.1"}, []any{got.Status, got.User, got.Address})
	}
	requireRecorded(http.StatusUnauthorized, jsonOf(c.visitProvider()))
	c.ok(root, "PUT teams/host/accounts", `{"members": ["host:17"]}`)
	requireRecorded(http.StatusOK, jsonOf(c.visitProvider()))
	requireRecorded(http.StatusOK, jsonOf(api.SignInRequest{Token: c.token("host:17")}))
}
